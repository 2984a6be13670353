"""P4: one order of versions, and no going back."""

from collections.abc import Iterator

from headwater_lab.records.lines import Line
from headwater_lab.records.record import Record, only


def one_digest_per_version(record: Record) -> Iterator[str]:
    first: dict[int, tuple[str, Line]] = {}
    for who, line in record.sightings:
        earlier, seen = first.setdefault(line["version"], (who, line))
        if line["digest"] != seen["digest"]:
            yield (
                f"version {line['version']} was {seen['digest']} for {earlier}, and "
                f"{line['digest']} for {who} at {record.at(line['t'])}"
            )


def sites_never_go_back(record: Record) -> Iterator[str]:
    """Across restarts too, unless the lab took the site's checkpoint away or a script has none."""
    forgetful = record.scenario.model.kind == "script"
    for site, lines in record.sites.items():
        lost = [line for line in only(record.actions, "disk_lost") if line["name"] == site.name]
        lost += only(lines, "start") if forgetful else []
        newest = 0
        for line in sorted(only(lines, "join", "model") + lost, key=lambda line: line["t"]):
            if line["event"] in ("disk_lost", "start"):
                newest = 0
            elif line["version"] < newest:
                yield (
                    f"{site.name} was given version {line['version']} at "
                    f"{record.at(line['t'])}, after version {newest}"
                )
            else:
                newest = line["version"]
