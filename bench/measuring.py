"""What the benchmarks share: scenarios of Halvard's shape, and runs side by side."""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from headwater_lab.records.folder import RunFolder
from headwater_lab.records.record import Record, only
from headwater_lab.reports.summary import Report, findings
from headwater_lab.running.process import command_line, last_words
from headwater_lab.scenarios.toml_text import toml_of

__all__ = ["Record", "only"]

Document = dict[str, Any]

ROOT = Path(__file__).resolve().parent.parent
REGIONS = ("virginia", "oregon", "dublin", "frankfurt", "oslo", "tokyo", "singapore", "saopaulo")
HALVARD_MBIT_S_PER_VALUE = 7.7 / 10_000_000
STARVED_BELOW_BUSY = 0.97


def halvard_shape(
    duration_s: float, values: int = 2_000_000, regions: int = 8, sites: int = 1, speed: int = 1
) -> Document:
    """A version takes as many steps as Halvard's. Time passes `speed` times as fast."""
    return {
        "seed": 1,
        "duration_s": duration_s,
        "model": {"kind": "synthetic", "values": values},
        "wan": {
            "mbit_s": round(HALVARD_MBIT_S_PER_VALUE * values * speed, 3),
            "rtt_ms": [80 / speed, 200 / speed],
            "loss_percent": 0.1,
        },
        "hub": {"beat": "fastest"},
        "region": [
            {"name": name, "sites": sites, "step_ms": 400 / speed} for name in REGIONS[:regions]
        ],
    }


@dataclass(frozen=True)
class Run:
    folder: RunFolder
    record: Record
    report: Report

    def period_s(self, start_s: float, end_s: float) -> float:
        """The mean, between these times of the run. A median would hide stalls."""
        times = (t - self.record.begin for t in self.record.work_times)
        return statistics.mean(gaps(t for t in times if start_s <= t <= end_s))


class Bench:
    """Runs scenarios, and remembers whether anything failed."""

    def __init__(self, out: Path, options: Sequence[str], reuse: bool) -> None:
        self._out, self._options, self._reuse = out, options, reuse
        self.failed = False

    def run(self, scenarios: Mapping[str, Document], *options: str) -> dict[str, Run]:
        """All at once."""
        if not self._reuse:
            longest_s = max(scenario["duration_s"] for scenario in scenarios.values())
            print(f"Running {', '.join(scenarios)} for {longest_s:.0f} s.", flush=True)
            labs = [self._start(name, scenario, options) for name, scenario in scenarios.items()]
            try:
                for lab in labs:
                    lab.wait()
            finally:
                for lab in labs:
                    lab.terminate()
                for lab in labs:
                    lab.wait()
        return {name: self._load(name) for name in scenarios}

    def judge(self, figure: str, met: bool) -> None:
        print(f"{'met' if met else 'MISSED'}: {figure}")
        self.failed |= not met

    def _start(
        self, name: str, scenario: Document, options: Sequence[str]
    ) -> subprocess.Popen[bytes]:
        out = self._out / name
        out.mkdir(parents=True, exist_ok=True)
        RunFolder(out).report_json.unlink(missing_ok=True)
        (out / "scenario.toml").write_text(toml_of(scenario))
        command = [sys.executable, "-m", "headwater_lab", "run", f"{out}/scenario.toml"]
        with (out / "lab.log").open("wb") as log:
            # A kernel with autogroups shares the CPU by session.
            return subprocess.Popen(
                command_line([*command, f"--out={out}", *options, *self._options]),
                cwd=ROOT / "lab",
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def _load(self, name: str) -> Run:
        folder = RunFolder(self._out / name)
        if not folder.report_json.exists():
            log = folder.root / "lab.log"
            sys.exit(f"{name} has no report: {last_words(log) if log.exists() else 'never run'}")
        report = json.loads(folder.report_json.read_text())
        for finding in findings(report):
            print(f"{name}: {finding}")
            self.failed = True
        if report["busy"] < STARVED_BELOW_BUSY:
            print(f"{name}: sites were busy for only {report['busy']:.3f} of the time")
        return Run(folder, Record.load(folder), report)


def gaps(times: Iterable[float]) -> list[float]:
    return [later - earlier for earlier, later in itertools.pairwise(times)]


def main(description: str | None, cases: Sequence[Callable[[Bench], None]]) -> int:
    by_name = {case.__name__.replace("_", "-"): case for case in cases}
    parser = argparse.ArgumentParser(
        description=description,
        epilog="\n".join(f"{name:13}{case.__doc__}" for name, case in by_name.items())
        + "\n\nExits with 1 if a target was missed or a promise broken.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("cases", nargs="+", choices=list(by_name), metavar="CASE")
    add("--out", type=Path, default=ROOT / "out/bench", metavar="DIR", help="for the records")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for headwater-lab")
    add("--bin", type=Path, metavar="DIR", help="the built programs, if not build/bin")
    add("--reuse", action="store_true", help="read the records in DIR, and run nothing")
    arguments = parser.parse_args()
    options = [f"--set={override}" for override in arguments.set]
    options += [f"--bin={arguments.bin.absolute()}"] if arguments.bin else []
    bench = Bench(arguments.out.absolute(), options, arguments.reuse)
    for name in arguments.cases:
        by_name[name](bench)
    return int(bench.failed)
