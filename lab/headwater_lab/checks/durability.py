"""P1: one ledger, no rollback, and acknowledged versions on a majority of disks."""

import itertools
from collections.abc import Iterator

from headwater_lab.records.lines import Line
from headwater_lab.records.record import Record, only
from headwater_lab.scenarios.scenario import Region


def one_chain(record: Record) -> Iterator[str]:
    first_seen = {entry["index"]: entry for entry in record.ledger}
    for region, lines in record.observers.items():
        for entry in only(lines, "entry"):
            if entry | {"t": 0} != first_seen[entry["index"]] | {"t": 0}:
                yield (
                    f"{region.hub} showed entry {entry['index']} as {entry['digest']} at "
                    f"{record.at(entry['t'])}, which differs from the one seen first"
                )
    for before, entry in itertools.pairwise(record.ledger):
        if (entry["index"], entry["parent"]) != (before["index"] + 1, before["digest"]):
            yield f"ledger entry {entry['index']} is not the child of entry {before['index']}"
    numbers = [entry["version"] for entry in record.ledger if entry["version"] is not None]
    for expected, number in enumerate(numbers):
        if number != expected:
            yield f"the ledger has version {number} where version {expected} belongs"
            return


def never_rolled_back(record: Record) -> Iterator[str]:
    """A hub that restarts may answer from an older version while it catches up."""
    for region, lines in record.observers.items():
        outages = record.history.in_state(region.hub, "down")
        for before, after in itertools.pairwise(only(lines, "version")):
            restarted = any(before["t"] - 1 < end and start < after["t"] for start, end in outages)
            if after["version"] < before["version"] and not restarted:
                yield (
                    f"{region.hub} went back from version {before['version']} to "
                    f"{after['version']} at {record.at(after['t'])}"
                )


def on_a_majority_of_disks(record: Record) -> Iterator[str]:
    """Every hub was killed at one moment, and each replica's disk was then opened alone."""
    newest = record.sightings[-1][1]
    version = newest["version"]
    disks = only(record.actions, "disk")
    voter_sets = record.history.phases[-1].voter_sets
    replicas = set[Region]().union(*voter_sets)
    holders = {r for r in replicas if _hub_holds(r, disks, newest)}
    made_after = record.acknowledged[version - 1] if version else record.begin
    excused = {r for r in replicas if any(t > made_after for t in record.disk_losses(r))}
    if not any(2 * len((holders | excused) & voters) > len(voters) for voters in voter_sets):
        listed = ", ".join(f"{disk['name']} {disk['found'].get('version')}" for disk in disks)
        yield (
            f"version {version} was acknowledged, but only {len(holders)} of {len(replicas)} "
            f"replicas' disks can rebuild it (their newest: {listed})"
        )


def _hub_holds(region: Region, disks: list[Line], seen: Line) -> bool:
    found = [disk["found"] for disk in disks if disk["name"] == region.hub]
    if any(_holds(one, seen) for one in found):
        return True
    return len(found) > 1 and _hold_apart(found, region.stripes, seen["version"])


def _hold_apart(found: list[Line], stripes: int, version: int) -> bool:
    """On separate machines no one can rebuild the whole model. Each stripe must then have a
    checkpoint and every later step, with the digests that a head's ledger names."""
    disks = [disk for one in found for disk in one.get("disks", [])]

    def rebuilds(disk: Line, parts: dict[str, list[str]]) -> bool:
        base = max((v for v in disk["checkpoints"] if v <= version), default=-1)
        return all(
            v in parts and parts[v][disk["stripe"]] in disk["steps"].get(v, [])
            for v in map(str, range(base + 1, version + 1))
        )

    ledgers = [one["parts"] for one in found if str(version) in one.get("parts", {})]
    return any(
        len({disk["stripe"] for disk in disks if rebuilds(disk, parts)}) == stripes
        for parts in ledgers
    )


def _holds(found: Line, seen: Line) -> bool:
    newest = found.get("version")
    if newest is None or newest < seen["version"]:
        return False
    digests = found.get("digests", {}) | {str(newest): found["digest"]}
    return bool(digests.get(str(seen["version"]), seen["digest"]) == seen["digest"])
