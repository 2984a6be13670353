"""P5 to P7."""

from bisect import bisect
from functools import partial

from budget import left_behind
from plan import machines
from record import region_of
from world import between, lives

# Only P5 names a time. These are the audit's, for a period of one or two seconds.
ROUND_WITHIN_S = 10
VERSION_WITHIN_S = 15
REJOIN_WITHIN_S = 30
UNSETTLED_S = 3  # Lines that are still to come may change the last seconds of a record.
MEMBER = ("training", "slow", "hung")


def overdue(record, count, what, who, times, owed, limit_s):
    key = f"longest wait for {what}, s"
    for wait in record.world.waits(times, owed):
        count[key] = max(count[key], len(wait))
        if len(wait) > limit_s:
            yield f"{who} waited {len(wait)} s for {what}, from {record.when(wait[0])}"


def statuses(record, region, first_s, last_s):
    """Those that were asked for and answered in that time."""
    lines = record.statuses[region]
    some = lines[
        bisect(lines, first_s, key=lambda line: line["t"]) : bisect(
            lines, last_s, key=lambda line: line["t"]
        )
    ]
    return [line for line in some if line["t"] - line["waited"] > first_s]


def evicts(record, count):
    for life in record.sites:
        for paused_s, resumed_s in life.pauses:
            yield from removed_in_time(record, count, life, paused_s, resumed_s)
        yield from kept(record, count, life)


def removed_in_time(record, count, life, paused_s, resumed_s):
    """By the hub's status, and by the members of the rounds that the other sites are told of."""
    due_s = paused_s + record.plan["silence_s"]
    world = record.world
    if resumed_s < due_s + 0.5 or not world.stays(
        world.runs_steadily, life.region, paused_s - 1, due_s
    ):
        return
    count["silences"] += bool(statuses(record, life.region, due_s, resumed_s))
    for line in statuses(record, life.region, paused_s, resumed_s):
        if line["sites"].get(life.name) in MEMBER:
            after_s = line["t"] - line["waited"] - paused_s
            key = "longest stay of a silent site, s"
            count[key] = max(count[key], round(after_s, 2))
            if paused_s + after_s > due_s:
                yield f"{life.name} was a member {after_s:.2f} s after it fell silent"
    for other in record.sites:
        if other.region != life.region or not other.runs(paused_s, resumed_s):
            continue
        # The first to arrive after T may have been made before it.
        rounds = [line for line in other.events["model"] if due_s < line["t"] < resumed_s]
        for line in [line for line in rounds if line.get("rank", 0) == 0][1:]:
            count["rounds during a silence"] += 1
            if life.name in line["members"]:
                yield f"{life.name} was silent, but in the round of {record.when(line['t'])}"


def kept(record, count, life):
    """A site that runs stays a member, however slow or hung its loop is."""
    world, silence_s = record.world, record.plan["silence_s"]
    for second in between(life.span[0], min(life.span[1], record.revoked_s(life) - 1)):
        around = second - 2 * silence_s, second + 2
        if not life.runs(*around) or not world.stays(world.runs_steadily, life.region, *around):
            continue
        hung = any(
            0 < second - line["t"] - silence_s < line["seconds"] - silence_s
            for line in life.events["hung"]
        )
        count[
            "seconds of a hung or slow site"
            if hung or life.step_s > silence_s
            else "seconds of a running site"
        ] += 1
        lines = statuses(record, life.region, second, second + 1)
        if takes_a_restore(record, life, second):
            continue
        if any(line["sites"].get(life.name) == "removed" for line in lines):
            yield f"{life.name} was running, but removed at {record.when(second)}"
        elif dropped(life, second):
            yield f"{life.name} was running, but lost its hub at {record.when(second)}"


def takes_a_restore(record, life, second):
    """A site joins anew to get restored weights. That ends with its first model that has them."""
    models = life.events["model"]
    for restore in record.restores:
        first = bisect(models, restore - 1, key=lambda line: line["version"])
        if 0 < first < len(models) and models[first - 1]["t"] - 1 < second < models[first]["t"]:
            return True
    return False


def dropped(life, second):
    """It dials again too fast for `status` to show it. A hub that restarted has a new nonce."""
    logs = [line["line"] for line in life.events["log"] if int(line["t"]) == second]
    if not any("lost the hub" in line for line in logs):
        return False
    before = [line["hub_nonce"] for line in life.events["model"] if line["t"] < second]
    after = [line["hub_nonce"] for line in life.events["model"] if line["t"] > second + 1]
    return bool(before) and before[-1:] == after[:1]


def made_times(record, region=None):
    """When each version with work in it, of one region or of any, was first seen."""
    return [
        record.first_seen[judged.version]
        for delta, judged in record.judged.items()
        if judged.verdict == "applied"
        and judged.version in record.first_seen
        and region in (None, region_of(delta))
    ]


def while_working(world, owed, region, second):
    return owed(region, second) if world.works(region, second) else set()


def rejoins(record, count):
    world = record.world
    for region in world.regions:
        name = f"r{region}"
        sites = [life for life in record.sites if life.region == region]
        rounds = [line["t"] for life in sites for line in life.events["model"] if line["members"]]
        trains = partial(while_working, world, world.serves, region)
        owed = [second for second in world.seconds if trains(second)]
        count["seconds of rounds owed"] += len(owed)
        count["seconds of them cut off"] += sum(not world.majorities[at][region] for at in owed)
        yield from overdue(record, count, "a round", name, rounds, trains, ROUND_WITHIN_S)
        owed = partial(may_recover, record, region)
        yield from overdue(record, count, "its recovery", name, [], owed, REJOIN_WITHIN_S)
        owed = partial(may_contribute, record, region)
        times = made_times(record, region)
        yield from overdue(
            record, count, "its work to be applied", name, times, owed, REJOIN_WITHIN_S
        )
        for life in sites:
            yield from takes_part(record, count, life)


def starts_behind(record, region, second):
    """A hub that restarts on a thin link must fetch a checkpoint before it can use a sketch."""
    lines = statuses(record, region, second - 1, second + 1)
    return left_behind(record, region, second) and all(line["version"] is None for line in lines)


def may_contribute(record, region, second):
    if starts_behind(record, region, second):
        return set()
    return while_working(record.world, record.world.connected, region, second)


def calm_owed_s(record, region):
    """How much more calm the record needs, before it can show that this region waited too long."""
    owed = record.world.whole, partial(may_contribute, record, region)
    calm_s = min(max(map(len, record.world.waits([], each))) for each in owed)
    return max(0, REJOIN_WITHIN_S + UNSETTLED_S - calm_s)


def may_recover(record, region, second):
    """Either column of the table in docs/internals/agreement.md."""
    world, replicas = record.world, set(record.replicas)
    hubs, counted = world.hubs[second], world.counted[second]
    if region not in hubs or region in counted or left_behind(record, region, second):
        return set()
    near = world.direct(second, region)
    has_spares = len(machines(record.plan["regions"][region])) > record.plan["stripes"]
    by_table = region in replicas and not has_spares
    enough = len(replicas) - record.majority + 1 if by_table else record.majority
    if len(near & counted & replicas) >= enough or all(
        one in near and replicas <= world.direct(second, one) for one in replicas
    ):
        return {lives(hubs[region])}
    return set()


def takes_part(record, count, life):
    """Each site for itself: it is let in, and keeps getting receipts."""
    end_s = min(
        record.revoked_s(life),
        life.lines[-1]["t"] if life.lines else life.t,
        *life.times("retired"),
    )
    if end_s < life.t:
        return

    def owed(second):
        paused = any(began - 1 < second < ended for began, ended in life.pauses)
        hung = any(
            -1 < second - line["t"] < line["seconds"] + life.step_s for line in life.events["hung"]
        )
        due = life.t < second < end_s - 1 and not paused and not hung
        return record.world.connected(life.region, second) if due else set()

    times = life.times("joined", "receipt")
    yield from overdue(
        record, count, "a join or a receipt", life.file, times, owed, REJOIN_WITHIN_S
    )


def advances(record, count):
    world = record.world

    def owed(second):
        each = (while_working(world, world.connected, region, second) for region in world.regions)
        return set().union(*each)

    for second in world.seconds:
        count["seconds"] += 1
        count["seconds of versions owed"] += bool(owed(second))
        count["seconds of them during a fault"] += bool(owed(second) and not world.whole(second))
    times = made_times(record)
    yield from overdue(
        record, count, "a version", "a reachable majority", times, owed, VERSION_WITHIN_S
    )
