"""A backup that was finished starts a run at its version, whatever failed while it was made."""

from collections.abc import Iterator

from headwater_lab.records.record import Record, only


def backups_hold_their_versions(record: Record) -> Iterator[str]:
    digests = {line["version"]: line["digest"] for _, line in record.sightings}
    for backup in only(record.actions, "backup"):
        version = backup["version"]
        name = f"the backup of version {version} from {backup['name']}"
        if "error" in backup:
            yield f"{name} starts no run: {backup['error']}"
            continue
        if backup["digest"] != digests.get(version, backup["digest"]):
            yield f"{name} gives the weights {backup['digest']}, and not {digests[version]}"
        if version in record.versions and backup["tokens"] != (due := _tokens(record, version)):
            yield f"{name} credits {backup['tokens']} tokens, and the ledger had applied {due}"


def _tokens(record: Record, version: int) -> int:
    judgements = (one for v in range(version + 1) for one in record.versions[v]["judgements"])
    return sum(one["tokens"] for one in judgements if one["verdict"] == "applied")
