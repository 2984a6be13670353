"""P1, P2 and P4. Each check yields a sentence for each violation, and counts what it judged."""

import signal
from collections import Counter, defaultdict
from itertools import pairwise

import fates
import marks


def durable(record, count):
    for reader in record.readers:
        for entry in reader.events["entry"]:
            kept = record.ledger[entry["index"] - 1]
            if {**entry, "t": 0} != {**kept, "t": 0}:
                yield f"entry {entry['index']} was read in two forms: {entry} and {kept}"
    for parent, entry in pairwise(record.ledger):
        if entry["parent"] != parent["digest"]:
            yield f"entry {entry['index']} doesn't follow the one before it"
    versions = [entry["version"] for entry in record.ledger if entry["version"] is not None]
    count["versions"] = len(versions)
    if versions != list(range(len(versions))):
        yield "the ledger's versions skip or repeat"
    if max(record.digests, default=0) >= len(versions):
        yield f"version {max(record.digests, default=0)} was seen, but no ledger has it"
    stops = defaultdict(list)
    for life in record.disks:
        stops[life.label] += [
            {**line, "region": f"r{life.region}"}
            for line in life.events["disk"]
            if life.region in record.replicas
        ]
    for label, disks in stops.items():
        count["stops of everything"] += 1
        yield from on_a_majority(record, label, disks)


def on_a_majority(record, label, disks):
    stopped = min(disk["stopped"] for disk in disks)
    newest = max((version for t, version, _ in record.sightings if t < stopped), default=0)
    holders = [disk for disk in disks if disk["version"] is not None and disk["version"] >= newest]
    holders = {disk["region"] for disk in holders}
    may_be_lost = 2 if len(record.replicas) >= 5 else 1
    if (
        len(holders) + min(may_be_lost, len(awaiting_repair(record, stopped) - holders))
        < record.majority
    ):
        rebuilt = [disk["version"] for disk in disks]
        yield f"stop {label}: version {newest} was seen, but the disks rebuild {rebuilt}"
    for disk in disks:
        for version, digest in disk["digests"].items():
            if int(version) <= newest and record.digests.get(int(version), digest) != digest:
                yield f"stop {label}: {disk['region']} rebuilds another version {version}"


def awaiting_repair(record, now):
    """The replicas whose disks the audit has spoiled, and that have not voted since."""
    return {
        f"r{life.region}"
        for life in record.machines
        if life.disk in ("old", "empty", "flip") and life.t < now and life.region in record.replicas
        if not any(life.t < t < now for t in record.sound_times(life.region))
    }


def exactly_once(record, count):
    times = Counter(delta for entry in record.ledger for delta, *_ in entry["judgements"])
    yield from (f"{delta} was judged {n} times" for delta, n in times.items() if n > 1)
    count.update(f"deltas {judged.verdict}" for judged in record.judged.values())
    answered = set()
    for reader in record.readers:
        for line in reader.events["verdict"]:
            delta = line["delta"]
            answered.add(delta)
            verdict = record.judged[delta].verdict if delta in record.judged else "refused_closed"
            if line["verdict"] != verdict:
                yield (
                    f"r{reader.region} at {record.when(line['t'])}: {delta} is {verdict}, "
                    f"but was looked up as {line['verdict']}"
                )
        for line in reader.events["values"]:
            if any(line["wild"]):
                yield f"version {line['version']} holds huge or non-finite values"
    named = {line["delta"] for life in record.sites for line in life.events["receipt"]} - {None}
    count["deltas closed by a restart"] = len(named - set(record.judged))
    yield from (f"{delta} has receipts, and no verdict" for delta in sorted(named - answered))
    yield from marks.check(record, count)
    yield from fates.check(record, count)


def ordered(record, count):
    for _, version, digest in record.sightings:
        count["sightings"] += 1
        if digest != record.digests[version]:
            yield f"version {version} has digests {digest} and {record.digests[version]}"
    newest, hashes = {}, {}
    for life in record.sites + record.readers:
        who = life.name if life.kind == "site" else f"the reader of r{life.region}"
        count[f"{life.kind} lives"] += 1
        for line in life.lines:
            if line["event"] in ("model", "newest", "values"):
                key, version = (who, line.get("rank")), line["version"]
                if version < newest.get(key, 0):
                    yield f"{who} in {life.file}: version {version} after {newest[key]}"
                newest[key] = version
        count["models from a sketch"] += sum(
            record.ahead_of_its_hub(life.region, line) for line in life.events["model"]
        )
        for line in life.events["values"]:
            if hashes.setdefault(line["version"], line["hashes"]) != line["hashes"]:
                yield f"version {line['version']} has other bytes at r{life.region}"
        yield from (f"{who}: {line['error']}" for line in life.events["unread"] if line["corrupt"])


def no_crashes(record, count):
    for life in record.machines + record.sites:
        count[f"{life.kind} lives"] += 1
        revoked = life.kind == "site" and life.name in record.revocations
        errors = [line["error"] for line in life.events["failed"]]
        errors += [error for line in life.events["joined"] for error in line["errors"]]
        for error in errors:
            if not (revoked and "was revoked" in error) and not life.events["retired"]:
                yield f"{life.file}: {error}"
        yield from (f"{life.file}: {line['text']}" for line in life.events["stderr"])
        expected = [0, -signal.SIGKILL] + [1, -signal.SIGTERM] * (life.kind == "site")
        for line in life.events["exit"]:
            if line["code"] not in expected:
                yield f"{life.file} ended with {line['code']} at {record.when(line['t'])}"
