"""What the emulator's counters say about each region's link."""

import bisect
from collections import Counter

from headwater_lab.records.record import Record
from headwater_lab.scenarios.scenario import Region

WINDOW_S = 5.0


def budget_shares(record: Record, region: Region, counter: str) -> list[tuple[float, float]]:
    """At each sample, the bytes offered over the last 5 s as a share of the budget."""
    times = [sample["t"] for sample in record.wan]
    counts = [sample["regions"][region.index][counter] for sample in record.wan]
    shares = []
    for last, t in enumerate(times):
        first = max(0, bisect.bisect_right(times, t - WINDOW_S) - 1)
        seconds = max(WINDOW_S, t - times[first])
        mbit_s = (counts[last] - counts[first]) * 8e-6 / seconds
        shares.append((t, mbit_s / region.budget_mbit_s))
    return shares


def peak_share(record: Record, region: Region) -> tuple[float, float, str]:
    """The highest share, when its window ended, and its direction."""
    return max(
        (share, t, direction)
        for direction in ("out", "in")
        for t, share in budget_shares(record, region, f"offered_{direction}")
    )


def queue_delay_ms_p99(record: Record, region: Region) -> float:
    packets: Counter[float] = Counter()
    for sample in record.wan:
        for ms, count in sample["regions"][region.index]["queue_hist"].items():
            packets[float(ms)] += count
    above = 0.01 * packets.total()
    for ms in sorted(packets, reverse=True):
        above -= packets[ms]
        if above < 0:
            return ms
    return 0


def totals(record: Record, region: Region) -> dict[str, float | None]:
    if not record.wan:
        return dict.fromkeys(("bytes_out", "bytes_in", "peak_budget_share", "queue_delay_ms_p99"))
    last = record.wan[-1]["regions"][region.index]
    return {
        "bytes_out": last["bytes_out"],
        "bytes_in": last["bytes_in"],
        "peak_budget_share": peak_share(record, region)[0],
        "queue_delay_ms_p99": queue_delay_ms_p99(record, region),
        "dropped_packets": last["dropped"],
    }
