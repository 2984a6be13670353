"""Which sites the hubs took for broken, by the receipts that those sites got."""

import bisect
from collections.abc import Iterator

from headwater_lab.records.lines import Line
from headwater_lab.records.record import Record, only
from headwater_lab.scenarios.scenario import Site

# Its optimizer must forget the fault first, and then its hub.
VERSIONS_TO_RELEASE = 40


def tells_of_quarantine(receipt: Line) -> bool:
    return "quarantined" in receipt["refusal"]


def _named_at(record: Record, site: Site) -> list[float]:
    return [line["t"] for line in only(record.sites[site], "receipt") if tells_of_quarantine(line)]


def _versions(record: Record, start: float, end: float) -> int:
    return bisect.bisect(record.work_times, end) - bisect.bisect(record.work_times, start)


def sound_sites_keep_their_share(record: Record) -> Iterator[str]:
    for site in record.sites:
        faults = record.history.broken(site)
        for t in _named_at(record, site):
            if not any(
                start < t and _versions(record, end, t) <= VERSIONS_TO_RELEASE
                for start, end in faults
            ):
                yield f"{site.name} was sound, but was in quarantine at {record.at(t)}"
                break


def versions_to_name(record: Record) -> int | None:
    """The most that a broken site went unnamed for. None if one never was, or none broke."""
    waits = []
    for site in record.sites:
        for start, end in record.history.broken(site):
            named = [t for t in _named_at(record, site) if start < t < end]
            if not named:
                return None
            waits.append(_versions(record, start, named[0]))
    return max(waits, default=None)
