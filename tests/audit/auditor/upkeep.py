"""What the docs promise besides P1 to P8: of spares, stops, drains, restores and revocations."""

import re
from collections import defaultdict

from budget import left_behind
from liveness import REJOIN_WITHIN_S, overdue
from world import between

STOP_WITHIN_S = 70
REMOVED_WITHIN_S = 20
IN_FLIGHT_S = 1
SPREAD_WITHIN_S = 25


def receipts(record, region=None):
    for life in record.sites:
        if region in (None, life.region):
            yield from (line for line in life.events["receipt"] if line["delta"])


def settles(record, count):
    """Once all is whole, each stripe has one holder, and every machine is ready."""
    world, stripes = record.world, list(range(record.plan["stripes"]))
    whole = {second: world.whole(second) for second in world.seconds}
    for region in world.regions:
        lives = [life for life in record.machines if life.region == region]
        ready = {
            (life, int(b["t"])) for life in lives for b in life.events["beat"] if b.get("ready")
        }
        settled, holders = [], {stripe: f"{region}/{stripe}" for stripe in stripes}
        for second in world.seconds:
            hosts = world.running[region, second]
            held = sorted((one, host.name) for host in hosts for one in host.stripes - {-1})
            if [stripe for stripe, _ in held] == stripes:
                count["moves of a stripe"] += len(set(held) - set(holders.items()))
                holders = dict(held)
                settled += [second] * all((host.life, second) in ready for host in hosts)

        def owed(second, region=region):
            due = world.listed(region, second) and not left_behind(record, region, second)
            return whole[second] if due else set()

        what = "one ready machine a stripe"
        yield from overdue(record, count, what, f"r{region}", settled, owed, REJOIN_WITHIN_S)


def stops(record, count):
    """A hub that is asked to stop, or is removed, ends well, and first has its receipts judged."""
    removals = {line["region"]: line["t"] for line in reversed(record.commands["remove"])}
    for life in record.machines:
        ended_s = life.lines[-1]["t"] if life.lines else life.t
        removed = life.t < removals.get(life.region, 0) < ended_s
        asked = life.times("stopping") + [removals.get(life.region)] * removed
        if not asked:
            if life.events["exit"] and life.t < removals.get(life.region, ended_s):
                yield f"{life.file} ended unasked at {record.when(ended_s)}"
            continue
        count["removed machines" if removed else "stops"] += 1
        if ended_s - asked[0] > (REMOVED_WITHIN_S if removed else STOP_WITHIN_S):
            yield f"{life.file} was still running {ended_s - asked[0]:.0f} s after it was to stop"
        if life.events["exit"] and record.world.stays_able(life.region, asked[0] - 6, asked[0] - 3):
            yield from judged_first(record, count, life, asked[0], ended_s)


def judged_first(record, count, life, asked_s, ended_s):
    world = record.world
    seconds = between(asked_s, ended_s)
    if not all(any(world.majorities.get(second, {}).values()) for second in seconds):
        return
    lines = receipts(record, life.region)
    for delta in {line["delta"] for line in lines if asked_s - 3 < line["t"] < ended_s}:
        count["deltas of a stopping hub"] += 1
        if delta not in record.judged:
            yield f"{delta} was lost when {life.file} stopped, at {record.when(asked_s)}"


def drains(record, count):
    for drain in record.commands["drain"]:
        versions = set(map(int, re.findall(r"at rest on version (\d+)", drain["said"])))
        seconds = between(drain["began"], drain["t"])
        if drain["code"]:
            if set.intersection(*map(record.world.whole, seconds)):
                yield f"the drain of {record.when(drain['began'])} failed: {drain['said']}"
            continue
        count["drains"] += 1
        if len(versions) != 1:
            yield f"a drain ended on versions {versions}"
        yield from at_rest(record, drain, max(versions, default=0))


def at_rest(record, drain, version):
    """Until a resume or a hub's start, only a site that leaves gets a receipt."""
    ends = [line["began"] for line in record.commands["resume"]]
    ends += [life.t for life in record.machines]
    end_s = min((t for t in ends if t > drain["t"]), default=float("inf"))
    for life in record.sites:
        leaving_s = min(life.times("retired"), default=float("inf"))
        for line in life.events["receipt"]:
            judged = record.judged.get(line["delta"])
            later = judged and judged.version is not None and judged.version > version
            if later and line["t"] < min(end_s, leaving_s):
                yield f"drained on version {version}, but {line['delta']} is in {judged.version}"


def restores(record, count):
    """P2's marks show what the restored version holds."""
    for line in record.commands["restore"]:
        if not line["code"]:
            count["restores"] += 1
            if int(line["value"]) not in record.restores.values():
                yield f"version {line['value']} was restored, but no entry restores it"
        elif set.intersection(*map(record.world.whole, between(line["began"], line["t"]))):
            yield f"the restore of {record.when(line['began'])} failed: {line['said']}"


def in_force_from(world, command):
    """A hub that the command missed gets the list from the others."""
    if f"r{command['region']}: in force" in command["said"]:
        return command["t"] + IN_FLIGHT_S
    for second in between(command["t"], world.seconds.stop - SPREAD_WITHIN_S - 1):
        if set.intersection(*map(world.whole, between(second, second + SPREAD_WITHIN_S))):
            return second + SPREAD_WITHIN_S
    return None


def revocations(record, count):
    for name, command in record.revocations.items():
        if not (from_s := in_force_from(record.world, command)):
            continue
        count["revocations"] += 1
        for life in (life for life in record.sites if life.name == name):
            count["tries of a revoked site"] += life.t > from_s
            late = [t for t in life.times("model", "receipt") if t > from_s]
            if late and not any(began < from_s < ended for began, ended in life.pauses):
                yield f"{name} was revoked, but was served at {record.when(late[0])}"


def metrics(record, count):
    """The tokens that a head reports are those that the ledger applied."""
    tokens, totals = defaultdict(int), [0]
    for judged in record.judged.values():
        if judged.verdict == "applied":
            tokens[judged.version] += judged.tokens
    for version in range(1, max(tokens, default=0) + 1):
        totals.append(totals[-1] + tokens[version])
    for life in record.machines:
        for beat in life.events["beat"]:
            version, said = beat.get("applied_version"), beat.get("acknowledged_tokens_total")
            if said is not None and version is not None and 0 <= version < len(totals) - 1:
                count["counts of tokens"] += 1
                if said not in totals:
                    yield f"{life.file} reports {said} tokens at version {version}"
