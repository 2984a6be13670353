"""P8, from the emulator's counters."""

from collections.abc import Iterator

from headwater_lab.records import links
from headwater_lab.records.record import Record

MOST_QUEUE_DELAY_MS = 1000


def within_budget(record: Record) -> Iterator[str]:
    for region in record.scenario.regions if record.wan else ():
        share, t, direction = links.peak_share(record, region)
        if share > 1:
            yield (
                f"{region.name}'s link was offered {share:.1%} of its budget ({direction}) in the "
                f"{links.WINDOW_S:g} s up to {record.at(t)}"
            )


def queues_bounded(record: Record) -> Iterator[str]:
    for region in record.scenario.regions:
        if (delay_ms := links.queue_delay_ms_p99(record, region)) > MOST_QUEUE_DELAY_MS:
            yield f"packets on {region.name}'s link queued for {delay_ms:.0f} ms at p99"
