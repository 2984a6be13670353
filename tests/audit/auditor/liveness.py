"""P5 to P8. What was reachable comes from the audit's own probes, not from a list of faults."""

from collections import defaultdict
from itertools import pairwise

from record import region_of

# The promises name no times. These are the audit's, for a period of one or two seconds.
ROUND_WITHIN_S = 10
VERSION_WITHIN_S = 20
REJOIN_WITHIN_S = 45
BUDGET_SPAN_S = 5


class World:
    """What held throughout a range of whole seconds."""

    def __init__(self, record):
        self.record = record
        self.regions = range(len(record.plan["regions"]))
        self.beats, self.statuses, self.steps = defaultdict(list), defaultdict(list), set()
        for life in record.hubs:
            for line in life.events["beat"]:
                self.beats[life.region, int(line["t"])].append({**line, "life": life})
        for life in record.readers:
            for line in life.events["status"]:
                self.statuses[life.region, int(line["t"])].append(line)
        for life in record.sites:
            self.steps.update((life.region, int(line["t"])) for line in life.events["step"])
        self.end = max((second for _, second in self.steps), default=0)

    def runs(self, hub, seconds):
        each = [self.beats[hub, second] for second in seconds]
        beats = [beat for some in each for beat in some]
        sound = all(beat["running"] and beat["room"] for beat in beats)
        return all(each) and sound and len({beat["life"] for beat in beats}) == 1

    def hears(self, hub, peer, seconds):
        return all(peer in beat["hears"] for second in seconds for beat in self.beats[hub, second])

    def serves(self, hub, seconds):
        return self.runs(hub, seconds) and self.hears(hub, hub, seconds)

    def works(self, region, seconds):
        return self.serves(region, seconds) and all((region, at) in self.steps for at in seconds)

    def says(self, hub, key, seconds):
        lines = [line for second in seconds for line in self.statuses[hub, second]]
        return bool(lines) and all(line[key] for line in lines)

    def circles(self, seconds):
        """For each running hub, those that it reaches both ways."""
        running = [hub for hub in self.regions if self.runs(hub, seconds)]
        for hub in running:
            yield (
                hub,
                {hub}
                | {
                    peer
                    for peer in running
                    if self.hears(hub, peer, seconds) and self.hears(peer, hub, seconds)
                },
            )

    def able(self, seconds):
        """The working regions beside a replica that reaches a majority of recovered ones."""
        voters = {hub for hub in self.record.replicas if self.says(hub, "voting", seconds)}
        return {
            region
            for hub, circle in self.circles(seconds)
            if hub in voters and len(circle & voters) >= self.record.majority
            for region in circle
            if self.works(region, seconds) and self.says(region, "recovered", seconds)
        }

    def whole(self, seconds):
        return any(len(circle) == len(self.regions) for _, circle in self.circles(seconds))

    def waits(self, times, owed):
        """For each gap in `times`, its longest range of seconds for which `owed` holds."""
        for before, after in pairwise([self.record.began, *sorted(times), self.end]):
            first = int(before) + 1
            longest = range(first, first)
            for end in range(first + 1, int(after) + 1):
                while first < end and not owed(range(first, end)):
                    first += 1
                longest = max(longest, range(first, end), key=len)
            yield longest


def overdue(world, count, what, times, owed, limit_s):
    key = f"longest wait for {what[0]}, s"
    for wait in world.waits(times, owed):
        count[key] = max(count[key], len(wait))
        if len(wait) > limit_s:
            yield f"{what[1]} waited {len(wait)} s for {what[0]}, from {world.record.when(wait[0])}"


def between(first_s, last_s):
    return range(int(first_s), int(last_s) + 1)


def evicts(record, count):
    world, silence_s = World(record), record.plan["silence_s"]
    for life in record.sites:
        pauses = list(zip(life.events["paused"], life.events["resumed"], strict=False))
        for paused, resumed in pauses:
            yield from removed_in_time(world, count, life, paused["t"], resumed["t"])
        steps = life.events["step"]
        for second in between(steps[0]["t"] + 1, steps[-1]["t"] - 1) if steps else ():
            recent = between(second - 2 * silence_s, second + 1)
            if any(one["t"] < recent.stop and recent.start < other["t"] for one, other in pauses):
                continue
            states = [line["sites"].get(life.name) for line in world.statuses[life.region, second]]
            if "removed" in states and world.serves(life.region, recent):
                yield f"{life.name} was running, but removed at {record.when(second)}"


def removed_in_time(world, count, life, paused_s, resumed_s):
    due_s = paused_s + world.record.plan["silence_s"]
    if resumed_s < due_s or not world.serves(life.region, between(paused_s - 1, resumed_s)):
        return
    count["silences"] += 1
    for second in between(paused_s, resumed_s):
        for line in world.statuses[life.region, second]:
            after_s = line["t"] - line["waited"] - paused_s
            if line["t"] < resumed_s and line["sites"].get(life.name) in ("training", "slow"):
                key = "longest stay of a silent site, s"
                count[key] = max(count[key], round(after_s, 2))
                if paused_s + after_s > due_s:
                    yield f"{life.name} was a member {after_s:.2f} s after it fell silent"


def made_times(record, region=None):
    """When each version with work in it, of one region or of any, was first seen."""
    return [
        record.first_seen[judged.version]
        for delta, judged in record.judged.items()
        if judged.verdict == "applied"
        and judged.version in record.first_seen
        and region in (None, region_of(delta))
    ]


def rejoins(record, count):
    world = World(record)
    for region in world.regions:
        yield from region_goes_on(world, count, region)


def region_goes_on(world, count, region):
    record, name = world.record, f"r{region}"
    rounds = [
        line["t"]
        for life in record.sites
        for line in life.events["model"]
        if life.region == region and line["members"]
    ]
    key = "voting" if region in record.replicas else "recovered"
    recovered = [
        line["t"]
        for life in record.readers
        for line in life.events["status"]
        if life.region == region and line[key]
    ]
    for what, times, owed, limit_s in [
        ("a round", rounds, lambda at: world.works(region, at), ROUND_WITHIN_S),
        (
            "its recovery",
            recovered,
            lambda at: world.serves(region, at) and world.whole(at),
            REJOIN_WITHIN_S,
        ),
        (
            "its work to be applied",
            made_times(record, region),
            lambda at: region in world.able(at),
            REJOIN_WITHIN_S,
        ),
    ]:
        yield from overdue(world, count, (what, name), times, owed, limit_s)


def advances(record, count):
    world = World(record)
    what = ("a version", "a reachable majority")
    yield from overdue(world, count, what, made_times(record), world.able, VERSION_WITHIN_S)


def within_budget(record, count):
    for life in record.hubs:
        budget = record.plan["regions"][life.region]["budget_mbit_s"] * 1e6 / 8
        beats = life.events["beat"]
        for index, first in enumerate(beats):
            began = first["t"] - first["took"]
            last = next(
                (beat for beat in beats[index:] if beat["t"] - began >= BUDGET_SPAN_S), None
            )
            for way in ("sent", "received") if last else ():
                used = (last[way] - first[way]) / (budget * (last["t"] - began))
                key = f"most of a budget {way}"
                count[key] = max(count[key], round(used, 3))
                if used > 1:
                    yield f"r{life.region} {way} {used:.3f} of its budget from {record.when(began)}"
