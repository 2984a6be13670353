"""Threads that read the kernel's counters while a host runs."""

import os
import threading
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from headwater_lab.hosts.folders import HostFolder
from headwater_lab.hosts.wire import WireMeter
from headwater_lab.records.lines import append_line

WIRE_EVERY_S = 0.1
LOAD_EVERY_S = 1.0
# A reading that took longer has no exact time, so its bytes go with the next one.
SLOWEST_READING_S = 0.02
# On a host where all are slow, one counts if it took this share of the time since the last.
SLOWEST_READING_SHARE = 0.02


@contextmanager
def metering(
    folder: HostFolder, hub_ports: Collection[int], hub_pid: Callable[[], int | None]
) -> Iterator[None]:
    """`hub_ports` is empty on a host without a hub."""
    stop = threading.Event()
    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(_follow_load, folder, hub_pid, stop)]
        if hub_ports:
            jobs.append(pool.submit(_follow_wire, folder, WireMeter(hub_ports), hub_pid, stop))
        try:
            yield
        finally:
            stop.set()
    for job in jobs:
        job.result()


def _follow_wire(
    folder: HostFolder, meter: WireMeter, pid: Callable[[], int | None], stop: threading.Event
) -> None:
    kept_at = time.monotonic()
    while not stop.wait(WIRE_EVERY_S):
        began = time.monotonic()
        meter.read(pid())
        if meter.read_at - began <= max(
            SLOWEST_READING_S, SLOWEST_READING_SHARE * (began - kept_at)
        ):
            kept_at = meter.read_at
            append_line(folder.wan, "wire", t=meter.read_at, **meter.take())


def _follow_load(folder: HostFolder, pid: Callable[[], int | None], stop: threading.Event) -> None:
    while not stop.wait(LOAD_EVERY_S):
        append_line(
            folder.load, "load", **_cpu_ticks(), **_memory_mb(), hub_ticks=_own_ticks(pid())
        )
        _make_durable(folder.record)


def _cpu_ticks() -> dict[str, int]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    return {"cores": os.cpu_count() or 1, "ticks": sum(ticks), "idle_ticks": ticks[3] + ticks[4]}


def _own_ticks(pid: int | None) -> int:
    try:
        stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0
    return int(stat[11]) + int(stat[12])


def _memory_mb() -> dict[str, float]:
    rows = (line.split() for line in Path("/proc/meminfo").read_text().splitlines())
    mb = {row[0]: int(row[1]) * 1024 / 1e6 for row in rows}
    return {"memory_mb": mb["MemTotal:"], "used_mb": mb["MemTotal:"] - mb["MemAvailable:"]}


def _make_durable(record: Path) -> None:
    """The record must outlast a power cut. A sync of everything would save the hub's files too."""
    for file in record.iterdir():
        with file.open("rb") as stream:
            os.fdatasync(stream.fileno())
