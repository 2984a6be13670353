"""Runs the mesh alone through the WAN emulator, and prints what each case achieved."""

import argparse
import bisect
import itertools
import json
import signal
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BUILD = Path(__file__).parents[1] / "build"
NODE = str(BUILD / "bench-bin/mesh_node")
CONNECT_S = 3.0
URGENT = ("nice", "-n", "-10")  # As the lab runs hubs and the emulator.
Lines = list[dict[str, Any]]


@dataclass(frozen=True)
class Case:
    pattern: str = "flood"
    regions: int = 8
    stripes: int = 1
    budget_mbit_s: float = 7.7
    link_factor: float = 1
    loss_percent: float = 0.1
    rtt_ms: tuple[float, float] = (80, 200)
    parcel_bytes: int = 20_000
    mtu: int = 1500
    seconds: float = 30
    warm_up_s: float = 3
    slices_first: bool = False
    fault: str = ""  # Strikes region 1 during the middle third.

    def round_trips_ms(self) -> dict[tuple[int, int], float]:
        pairs = list(itertools.combinations(range(self.regions), 2))
        pairs.sort(key=lambda pair: (pair[0] * 37 + pair[1] * 101) % 53)
        low, high = self.rtt_ms
        return {p: low + (high - low) * i / max(1, len(pairs) - 1) for i, p in enumerate(pairs)}


def gigabit(regions: int, rtt_ms: float) -> Case:
    return Case(
        regions=regions,
        budget_mbit_s=1000,
        rtt_ms=(rtt_ms, rtt_ms),
        parcel_bytes=1_000_000,
        mtu=9000,
        warm_up_s=10,
    )


CASES = {
    "flood": Case(),
    "flood-loss": Case(loss_percent=1),
    "versions": Case("versions", seconds=50),
    "versions-loss": Case("versions", seconds=50, loss_percent=1),
    "versions-small": Case("versions", parcel_bytes=5000),
    "versions-small-slices-first": Case("versions", parcel_bytes=5000, slices_first=True),
    "wide": Case(link_factor=10),
    "wide-versions": Case("versions", link_factor=10, parcel_bytes=10_000),
    "gather": Case("gather"),
    "wide-gather": Case("gather", link_factor=10),
    "lone": Case("lone"),
    "thin": Case(budget_mbit_s=0.5, parcel_bytes=3000, warm_up_s=8),
    "100-mbit-loss": Case(budget_mbit_s=100, loss_percent=1, parcel_bytes=200_000, warm_up_s=6),
    "stripes-4": Case(stripes=4),
    "stripes-4-loss": Case(stripes=4, loss_percent=1),
    "stripes-4-gather": Case("gather", stripes=4, link_factor=10),
    "regions-16": Case(regions=16, parcel_bytes=10_000, warm_up_s=8),
    "regions-32-messages": Case("messages", regions=32, warm_up_s=12),
    "regions-32": Case(regions=32, parcel_bytes=5000, warm_up_s=8),
    **{
        fault: Case(fault=fault, seconds=45)
        for fault in ("halve", "pause", "partition", "one-way", "partial")
    },
    "gigabit-200": gigabit(2, 200),
    "gigabit-400": gigabit(2, 400),
    "gigabit-3-hubs": gigabit(3, 200),
}


@dataclass(frozen=True)
class Record:
    start: float
    wan: Lines
    nodes: list[Lines]
    starved_share: float


class Bench:
    def __init__(self, case: Case, stack: ExitStack) -> None:
        self._case, self._stack = case, stack
        self._folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        emulator = str(BUILD / "bin/headwater-wan")
        self._wan = self._spawn("wan", [emulator, f"--regions={case.regions}", f"--mtu={case.mtu}"])
        while not self._read("wan") and self._wan.poll() is None:
            time.sleep(0.05)
        ready = self._read("wan")[0]
        if not ready["ready"]:
            raise SystemExit(ready["error"])
        for region in range(case.regions):
            self._set_link(region, 1)
        for (a, b), ms in case.round_trips_ms().items():
            self._order(rtt={"a": a, "b": b, "ms": ms})
        node = [NODE, f"--authority={self._folder / 'authority.pem'}"]
        subprocess.run(node, check=True)
        self._start = time.monotonic() + CONNECT_S
        node += [f"--pattern={case.pattern}", f"--parcel-bytes={case.parcel_bytes}"]
        node += [f"--budget-mbit-s={case.budget_mbit_s}", f"--start-s={self._start}"]
        node += ["--slices-first"] * case.slices_first
        self._nodes: list[subprocess.Popen[str]] = []
        for stripe in range(case.stripes):
            place = [f"--stripe={stripe}", f"--stripes={case.stripes}", "--addresses"]
            place += [f"{region['address']}:{7400 + stripe}" for region in ready["regions"]]
            for index, region in enumerate(ready["regions"]):
                command = [*region["enter"], *node, f"--self={index}", *place]
                self._nodes.append(self._spawn(str(len(self._nodes)), command))

    def run(self) -> Record:
        for third in (1, 2, 3):
            time.sleep(self._start + self._case.seconds * third / 3 - time.monotonic())
            self._set_fault(on=third == 1)
        nodes = [self._read(str(region)) for region in range(self._case.regions)]
        starved_s = max(
            int(thread.read_text().split()[1]) / 1e9
            for node in self._nodes
            for thread in Path(f"/proc/{node.pid}/task").glob("*/schedstat")
        )
        return Record(self._start, self._read("wan")[1:], nodes, starved_s / self._case.seconds)

    def _set_fault(self, on: bool) -> None:
        others = [region for region in range(self._case.regions) if region != 1]
        cuts = {
            "partition": [(1, other) for other in others] + [(other, 1) for other in others],
            "one-way": [(1, other) for other in others],
            "partial": [(0, 1), (1, 0)],
        }
        if self._case.fault == "halve":
            self._set_link(1, 0.5 if on else 1)
        elif self._case.fault == "pause":
            self._nodes[1].send_signal(signal.SIGSTOP if on else signal.SIGCONT)
        elif self._case.fault:
            self._order(cuts=cuts[self._case.fault] if on else [])

    def _set_link(self, region: int, share: float) -> None:
        mbit_s = share * self._case.link_factor * self._case.budget_mbit_s
        self._order(
            link={"region": region, "mbit_s": mbit_s, "loss_percent": self._case.loss_percent}
        )

    def _order(self, **order: object) -> None:
        print(json.dumps(order), file=self._wan.stdin, flush=True)

    def _spawn(self, name: str, command: list[str]) -> subprocess.Popen[str]:
        with (self._folder / name).open("w") as out:
            process = subprocess.Popen(
                [*URGENT, *command], stdin=subprocess.PIPE, stdout=out, text=True
            )
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def _read(self, name: str) -> Lines:
        return [json.loads(line) for line in (self._folder / name).read_text().split("\n")[:-1]]


def at(lines: Lines, t: float) -> dict[str, Any]:
    return lines[max(0, bisect.bisect_right(lines, t, key=lambda line: line["t"]) - 1)]


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))]


def payload_share(case: Case, node: Lines, begin: float, end: float) -> float:
    first, last = at(node, begin), at(node, end)
    # Only stripe 0 is read. It also carries the messages, so the others do no worse.
    received = case.stripes * (sum(last["received"]) - sum(first["received"]))
    return float(received * 8e-6 / max(1e-9, last["t"] - first["t"]) / case.budget_mbit_s)


def peak_share(case: Case, wan: Lines, counter: str) -> float:
    def share(last: dict[str, Any]) -> float:
        first = at(wan, last["t"] - 5)
        pairs = zip(first["regions"], last["regions"], strict=True)
        most = max(after[counter] - before[counter] for before, after in pairs)
        return float(most * 8e-6 / max(5, last["t"] - first["t"]) / case.budget_mbit_s)

    return max(map(share, wan))


def queue_ms_p99(wan: Lines, region: int) -> float:
    packets: Counter[float] = Counter()
    for line in wan:
        packets.update({float(ms): n for ms, n in line["regions"][region]["queue_hist"].items()})
    return quantile(list(packets.elements()), 0.99)


def disturbance(record: Record) -> str:
    """How far a busy machine bent the measurement."""
    return (
        f"emulator {max(line['late_ms'] for line in record.wan):.0f} ms late, "
        f"{record.wan[-1]['overflowed']} packets overflowed, "
        f"a hub waited for a core {record.starved_share:.0%} of the time"
    )


def summary(case: Case, record: Record) -> str:
    begin, end = record.start + case.warm_up_s, record.start + case.seconds
    receivers = record.nodes[:1] if case.pattern in ("gather", "lone", "messages") else record.nodes
    payload = statistics.mean(payload_share(case, node, begin, end) for node in receivers)
    trips = case.round_trips_ms()
    delays = [
        (arrived - sent) * 1000 - trips[min(sender, to), max(sender, to)] / 2
        for to, node in enumerate(record.nodes)
        for line in node
        for sender, sent, arrived in line["messages"]
        if sent > begin
    ]
    estimate = case.stripes * min(line["link"] for node in record.nodes for line in node)
    cpu = max(node[-1]["cpu_s"] - node[0]["cpu_s"] for node in record.nodes) / case.seconds
    first, last = at(record.wan, begin), at(record.wan, end)
    wire_bytes = statistics.mean(
        last["regions"][region]["offered_in"] - first["regions"][region]["offered_in"]
        for region in range(len(receivers))
    )
    wire = wire_bytes * 8e-6 / (last["t"] - first["t"]) / case.budget_mbit_s
    return (
        f"payload {payload:.1%} of the budget, wire {wire:.1%}; "
        f"peak wire {peak_share(case, record.wan, 'offered_out'):.1%} out, "
        f"{peak_share(case, record.wan, 'offered_in'):.1%} in; "
        f"queue p99 {max(queue_ms_p99(record.wan, r) for r in range(case.regions)):.0f} ms; "
        f"message delay p50 {quantile(delays, 0.5):.0f}, p99 {quantile(delays, 0.99):.0f} ms; "
        f"lowest estimate {estimate * 8e-6 / case.budget_mbit_s:.0%}; "
        f"CPU {cpu:.1%}\n  disturbed by: {disturbance(record)}"
    )


def version_times(case: Case, record: Record) -> str:
    spans: dict[int, list[float]] = {}
    for line in itertools.chain(*record.nodes):
        for version, began, ended in line["versions"]:
            spans.setdefault(version, []).extend((began, ended))
    times = [max(span) - min(span) for span in spans.values() if len(span) == 2 * case.regions]
    ideal = 64 * (case.regions - 1) * case.parcel_bytes * 8e-6 / case.budget_mbit_s
    return (
        f"a version's transfers take {statistics.median(times):.2f} s (at most {max(times):.2f}), "
        f"against {ideal:.2f} s for the payload alone at line rate"
    )


def timeline(case: Case, record: Record) -> str:
    """For regions 1 and 2, each second: payload in, and the link's estimate, in % of the budget."""
    seconds = [record.start + second for second in range(int(case.seconds))]
    rows = []
    for region in (1, 2):
        node = record.nodes[region]
        payload = (100 * payload_share(case, node, t, t + 1) for t in seconds)
        estimate = (at(node, t + 1)["link"] * 8e-4 / case.budget_mbit_s for t in seconds)
        rows.append(f"payload to {region}: " + " ".join(f"{value:2.0f}" for value in payload))
        rows.append(f"estimate at {region}:" + " ".join(f"{value:2.0f}" for value in estimate))
    heard = [arrived for line in record.nodes[1] for _, _, arrived in line["messages"]]
    gap, until = max((after - before, after) for before, after in itertools.pairwise(heard))
    healed = record.start + case.seconds * 2 / 3
    rows.append(
        f"region 1 heard no message for {gap:.2f} s, until {until - healed:+.2f} s of healing"
    )
    return "\n  ".join(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    for name in parser.parse_args().cases:
        case = CASES[name]
        with ExitStack() as stack:
            record = Bench(case, stack).run()
        lines = [f"{name}: {summary(case, record)}"]
        if case.pattern == "versions":
            lines.append(version_times(case, record))
        if case.fault:
            lines.append(timeline(case, record))
        print("\n  ".join(lines), flush=True)


if __name__ == "__main__":
    main()
