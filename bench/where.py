"""Runs one form of the main job, and prints where its time went until the target loss.

The forms are those of `bench/run main-job` that need no scenario of their own. A run needs 32 idle
cores. journal/where-the-time-goes.md explains the rows.
"""

import argparse
import bisect
import contextlib
import itertools
import json
import math
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from headwater_lab.records.folder import RunFolder
from headwater_lab.records.record import Record, first_seen, only
from headwater_lab.scenarios.scenario import Site
from main_job import FORMS, SCENARIOS
from measuring import ROOT

LOOK_EVERY_S = 2.0
KINDS = {"headwater": "Hub machines", "headwater-site": "Sites", "headwater-wan": "The emulator"}


@dataclass
class Look:
    """Sums over all threads of one kind of process."""

    t: float
    processes: int = 0
    ran_s: float = 0
    queued_s: float = 0
    on_disk: int = 0  # Processes with a thread that waits for a disk just now.


@dataclass
class Kernel:
    """What the kernel counts for the processes that descend from one."""

    looks: dict[str, list[Look]] = field(default_factory=lambda: defaultdict(list))

    def look(self, root: int) -> None:
        now = {kind: Look(time.monotonic()) for kind in KINDS}
        waiting = [root]
        while waiting:
            process = Path(f"/proc/{waiting.pop()}")
            with contextlib.suppress(OSError):  # It may end meanwhile.
                look = now.get((process / "comm").read_text().strip(), Look(0))
                look.processes += 1
                states = set()
                for task in (process / "task").iterdir():
                    ran, queued = (task / "schedstat").read_text().split()[:2]
                    look.ran_s += int(ran) / 1e9
                    look.queued_s += int(queued) / 1e9
                    states.add((task / "stat").read_text().rpartition(") ")[2][0])
                    waiting += map(int, (task / "children").read_text().split())
                look.on_disk += "D" in states
        for kind, look in now.items():
            self.looks[kind].append(look)

    def describe(self, kind: str, start: float, end: float) -> str:
        looks = [look for look in self.looks[kind] if start <= look.t <= end]
        first, last = looks[0], looks[-1]
        seconds, each = last.t - first.t, max(1, last.processes)
        ran, queued = (
            (last.ran_s - first.ran_s) / seconds,
            (last.queued_s - first.queued_s) / seconds,
        )
        on_disk = statistics.mean(look.on_disk for look in looks) / each
        return (
            f"{KINDS[kind]}: {ran:.1f} cores in all. Each runs {ran / each:.1%}, its threads queue"
            f" {queued / each:.1%}, for a disk {on_disk:.1%}"
        )


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def print_phase(name: str, record: Record, times: dict[Site, float]) -> None:
    cells = (f"{quantile(times.values(), share) - record.begin:.1f}" for share in (0.5, 0.9, 1))
    last = sorted(times, key=times.__getitem__)[-len(times) // 10 :]
    usual_ms = statistics.median(site.step_ms for site in times)
    slow = sum(site.step_ms > usual_ms for site in last)
    regions = len({site.region for site in last})
    print(f"{name}: {' / '.join(cells)} s. Last {len(last)}: {slow} slow, in {regions} regions")


def print_phases(record: Record, target: int) -> None:
    print("Half / 90% / all of the sites")
    joined = {site: only(lines, "join")[0]["t"] for site, lines in record.sites.items()}
    print_phase("Joined", record, joined)
    trained = {
        update.site: update.steps[-1]["t"]
        for update in record.updates
        if update.steps and (record.applied_in(update.delta) or math.inf) <= target
    }
    print_phase("Last step that counts", record, trained)
    seen = {site: first_seen(only(lines, "model")) for site, lines in record.sites.items()}
    print_phase("Has that version", record, {s: v[target] for s, v in seen.items() if target in v})


def print_requests(record: Record, end: float) -> None:
    waits: dict[str, list[float]] = defaultdict(list)
    for update in record.updates:
        version = record.applied_in(update.delta)
        if not update.sent or version is None or update.sent["t"] > end:
            continue
        sent, answered = update.sent["t"], update.receipts[0]["t"]
        waits["Step to upload"] += [sent - step["t"] for step in update.steps]
        waits["Upload to receipt"].append(answered - sent)
        waits["Receipt to version"].append(record.acknowledged[version] - answered)
    for rounds in record.rounds.values():
        times = [line["t"] for line in rounds if line["t"] <= end]
        waits["Round"] += [b - a for a, b in itertools.pairwise(times)]
    print("Typical / slowest 1%")
    for name, each in waits.items():
        print(f"{name}: {quantile(each, 0.5):.2f} / {quantile(each, 0.99):.2f} s")


def print_sites(record: Record, end: float) -> None:
    trained_s = client_s = whole_s = 0.0
    counts = []
    for lines in record.sites.values():
        steps = [step for step in only(lines, "step") if step["t"] <= end]
        counts.append(len(steps))
        trained_s += sum(step["nominal_s"] for step in steps)
        client_s += sum(step["client_s"] for step in steps)
        whole_s += steps[-1]["t"] - steps[0]["began"]
    print(
        f"Sites' loops: {statistics.median(counts):.0f} steps. Training {trained_s / whole_s:.1%},"
        f" in the client {client_s / whole_s:.1%}, late {1 - (trained_s + client_s) / whole_s:.1%}"
    )


def print_links(record: Record, start: float, end: float) -> None:
    times = [sample["t"] for sample in record.wan]
    first, last = (record.wan[bisect.bisect(times, t) - 1] for t in (start, end))
    shares = [
        (b["bytes_out"] - a["bytes_out"]) * 8e-6 / (last["t"] - first["t"]) / region.budget_mbit_s
        for region, a, b in zip(
            record.scenario.regions, first["regions"], last["regions"], strict=True
        )
    ]
    print(f"WAN links send {min(shares):.0%} to {max(shares):.0%} of the time")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("form", choices=sorted(FORMS.keys() - SCENARIOS.keys()))
    parser.add_argument("--out", type=Path, default=ROOT / "out/where")
    arguments, rest = parser.parse_known_args()
    command = [
        f"{ROOT}/bench/time-to-loss",
        *FORMS[arguments.form],
        f"--out={arguments.out}",
        *rest,
    ]
    kernel = Kernel()
    with subprocess.Popen(command) as lab:
        while lab.poll() is None:
            kernel.look(lab.pid)
            time.sleep(LOOK_EVERY_S)
    folder = RunFolder(arguments.out)
    if lab.returncode:
        return lab.returncode
    report = json.loads(folder.report_json.read_text())
    if report["time_to_target_s"] is None:
        sys.exit("the run didn't reach the target loss")
    record = Record.load(folder)
    end = record.begin + report["time_to_target_s"]
    start = max(only(lines, "join")[0]["t"] for lines in record.sites.values())
    print_phases(record, min(v for v, t in record.acknowledged.items() if t >= end))
    print_requests(record, end)
    print_sites(record, end)
    for kind in KINDS:
        print(kernel.describe(kind, start, end))
    print_links(record, start, end)
    print(f"seconds to the target loss: {report['time_to_target_s']:.1f}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
