"""Measures the period and the control traffic at 4 to 32 regions, behind the WAN emulator."""

import statistics
import sys
from contextlib import ExitStack
from dataclasses import dataclass, replace

import transport as mesh
from measuring import Bench, Document, Run, gaps, halvard_shape, main, only

COUNTS = (4, 8, 16, 32)
VALUES = 10_000_000
DURATION_S = 75
RAMP_S = 20
SHARDS = 256
MOST_SLOWER = 1.3
LEAST_GAIN = 10
MOST_CONTROL = 0.03


@dataclass(frozen=True)
class Figures:
    period_s: float
    step_bytes: float
    control_out: float  # Shares of the budget, on the worst link.
    control_in: float


def _control_share(run: Run, counter: str) -> float:
    shares = []
    for region, lines in run.record.observers.items():
        samples = [
            line
            for line in only(lines, "control")
            if run.record.begin + RAMP_S <= line["t"] <= run.record.end
        ]
        first, last = samples[0], samples[-1]
        bits_per_s = 8 * (last[counter] - first[counter]) / (last["t"] - first["t"])
        shares.append(bits_per_s / (region.budget_mbit_s * 1e6))
    return float(max(shares))


def _scenario(count: int) -> Document:
    regions = [{"name": f"r{index}", "sites": 1, "step_ms": 400} for index in range(count)]
    return halvard_shape(DURATION_S, VALUES) | {"region": regions}


def _measure(bench: Bench, *counts: int) -> dict[int, Figures]:
    runs = bench.run({f"regions-{count}": _scenario(count) for count in counts})
    return {count: _figures(count, runs[f"regions-{count}"]) for count in counts}


def _figures(count: int, run: Run) -> Figures:
    figures = Figures(
        run.period_s(RAMP_S, DURATION_S),
        statistics.median(
            entry["step_bytes"] for number, entry in run.record.versions.items() if number
        ),
        _control_share(run, "bytes_out"),
        _control_share(run, "bytes_in"),
    )
    peak = max(link["peak_budget_share"] for link in run.report["wan"].values())
    print(
        f"{count} regions: a version every {figures.period_s:.2f} s, "
        f"of {figures.step_bytes / 1e6:.2f} MB; goodput {run.report['goodput']:.3f}; "
        f"control {figures.control_out:.2%} out, {figures.control_in:.2%} in; "
        f"peak {peak:.1%} of the budget; {run.report['hub_cpu_s'] / DURATION_S:.2f} cores a hub",
        flush=True,
    )
    return figures


def _central_period_s(count: int, step_bytes: float) -> float:
    """Only the transfers of a central tier, over the same mesh, links and delays."""
    case = mesh.Case("central", regions=count, parcel_bytes=round(step_bytes / SHARDS))
    line_rate_s = (count - 1) * step_bytes * 8 / (case.budget_mbit_s * 1e6)
    with ExitStack() as stack:
        record = mesh.Bench(replace(case, seconds=2.6 * line_rate_s), stack).run()
    return statistics.mean(
        gap
        for node in record.nodes[1:]
        for gap in gaps(done[2] for line in node for done in line["versions"])
    )


def scale(bench: Bench) -> None:
    """Halvard's vector and links, with one site a region. 32 regions need about 16 free cores."""
    figures = _measure(bench, *COUNTS[:-1]) | _measure(bench, COUNTS[-1])
    most = figures[COUNTS[-1]]
    slower = most.period_s / figures[8].period_s
    bench.judge(f"the period at 32 regions is {slower:.2f}x that at 8", slower <= MOST_SLOWER)
    control = max(most.control_out, most.control_in)
    bench.judge(f"control traffic takes {control:.2%} of the worst link", control < MOST_CONTROL)
    central_s = _central_period_s(COUNTS[-1], most.step_bytes)
    bench.judge(
        f"a central tier needs {central_s:.1f} s, or {central_s / most.period_s:.1f}x as long",
        central_s >= LEAST_GAIN * most.period_s,
    )


if __name__ == "__main__":
    sys.exit(main(__doc__, [scale]))
