"""Times the main job in several forms, taking turns, and prints a table with every run.

A form is one of these, or a commit of this repository, which is built first and runs as `plain`:

  lan       the headline: 400 Gbps inside regions, and a hub's 12 machines at its 12 sites
  one-link  the same, with a hub's machines in one data center
  plain     no limit inside regions, and hubs of one machine
  stripes   no limit inside regions, and hubs of 12 machines
  faults    as plain, while sites die and the leader crashes
  bad-day   as plain, with all of halvard-faults.toml in 100 s, and one hub machine lost for good
  broken    as plain, with one broken site in each region: flipped, random or corrupt gradients
  absent    as plain, without those sites
  thin      as plain, on links a tenth as wide, as for a model ten times as large

Each run needs 32 idle cores.
"""

import argparse
import itertools
import json
import shutil
import statistics
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.reports.summary import Report
from headwater_lab.scenarios.scenario_file import read_toml
from headwater_lab.scenarios.toml_text import toml_of
from measuring import ROOT, Document

STRIPES = "--set=hub.stripes=12"
# 400 Gbps, scaled like the other links.
LAN = ("--set=lan.rtt_ms=5", "--set=lan.mbit_s=308")
FORMS = {
    "lan": ("--stop-at-loss", *LAN, "--set=lan.hub=at-sites", STRIPES),
    "one-link": ("--stop-at-loss", *LAN, "--set=lan.hub=together", STRIPES),
    "plain": ("--stop-at-loss",),
    "stripes": ("--stop-at-loss", STRIPES),
    "faults": ("--stop-at-loss", f"--scenario={ROOT}/scenarios/halvard-faults.toml"),
    "bad-day": ("--stop-at-loss",),
    "broken": ("--stop-at-loss",),
    "absent": ("--stop-at-loss",),
    "thin": ("--stop-at-loss", "--set=wan.mbit_s=0.77"),
}
# Earlier commits can't stop at the target. These lengths take them past it.
DURATION_S = {"2b779bf": 500, "b76baea": 285}


def bad_day() -> Document:
    scenario = read_toml(ROOT / "scenarios/halvard-faults.toml")
    for event in scenario["event"]:
        event |= {key: event[key] / 6 for key in ("at_s", "for_s") if key in event}
    for region in scenario["region"]:
        region["spares"] = 1
    scenario["event"].append({"at_s": 55, "do": "pause", "target": ["stripe:oslo/0"]})
    return scenario


def broken() -> Document:
    scenario = read_toml(ROOT / "scenarios/halvard.toml")
    scenario["event"] = [
        {
            "at_s": 0,
            "do": "break",
            "value": fault,
            "target": [f"site:{region['name']}/{region['sites'] - 1}"],
        }
        for region, fault in zip(scenario["region"], itertools.cycle(("flip", "random", "corrupt")))
    ]
    return scenario


def absent() -> Document:
    scenario = read_toml(ROOT / "scenarios/halvard.toml")
    for region in scenario["region"]:
        region["sites"] -= 1
    return scenario


SCENARIOS = {"bad-day": bad_day, "broken": broken, "absent": absent}


@dataclass(frozen=True)
class Form:
    name: str
    out: Path

    def folder(self, seed: int) -> Path:
        return self.out / f"{self.name}-{seed}"

    @property
    def checkout(self) -> Path:
        return ROOT if self.name in FORMS else self.out / self.name

    def build(self) -> None:
        if not self.checkout.exists():
            tree = subprocess.check_output(["git", "archive", self.name], cwd=ROOT)
            self.checkout.mkdir(parents=True)
            subprocess.run(["tar", "-x"], input=tree, cwd=self.checkout, check=True)
            # The first commit set the target, so it has none itself.
            shutil.copy(ROOT / "scenarios/target.toml", self.checkout / "scenarios")
        subprocess.run(["make", "build"], cwd=self.checkout, stdout=sys.stderr, check=True)

    def run(self, seed: int) -> None:
        options = [*FORMS.get(self.name, ()), f"--set=seed={seed}", f"--out={self.folder(seed)}"]
        if self.name in DURATION_S:
            options.append(f"--set=duration_s={DURATION_S[self.name]}")
        if self.name in SCENARIOS:
            self.out.mkdir(parents=True, exist_ok=True)
            (self.out / f"{self.name}.toml").write_text(toml_of(SCENARIOS[self.name]()))
            options.append(f"--scenario={self.out}/{self.name}.toml")
        command = [f"{self.checkout}/bench/time-to-loss", *options]
        subprocess.run(command, cwd=self.checkout, stdout=sys.stderr, check=False)

    def report(self, seed: int) -> Report:
        file = self.folder(seed) / "report.json"
        if not file.exists():
            sys.exit(f"{self.name} left no report for seed {seed}, in {file.parent}")
        report: Report = json.loads(file.read_text())
        return report


def seconds(report: Report) -> str:
    if report["violations"]:
        return f"broke {report['violations'][0]['promise']}"
    return "none" if report["time_to_target_s"] is None else f"{report['time_to_target_s']:.0f}"


def row(name: str, reports: list[Report]) -> list[str]:
    """Beside each run's time, the worst busy, goodput and use of the budget."""
    peak = max(link["peak_budget_share"] for report in reports for link in report["wan"].values())
    return [
        name,
        " ".join(map(seconds, reports)),
        *(f"{min(report[key] for report in reports):.3f}" for key in ("busy", "goodput")),
        f"{statistics.median(report['period_s']['p50'] for report in reports):.1f}",
        f"{max(report['period_s']['p99'] for report in reports):.1f}",
        f"{peak:.3f}",
    ]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("forms", nargs="+", metavar="FORM")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3], metavar="N")
    parser.add_argument("--out", type=Path, default=ROOT / "out/main-job", metavar="DIR")
    parser.add_argument("--reuse", action="store_true", help="read DIR, and run nothing")
    arguments = parser.parse_args()
    forms = [Form(name, arguments.out.absolute()) for name in arguments.forms]
    if not arguments.reuse:
        for form in forms:
            form.build()
        for seed in arguments.seeds:
            for form in forms:
                form.run(seed)
    reports = {form.name: [form.report(seed) for seed in arguments.seeds] for form in forms}
    rows = [["", "seconds to target", "busy", "goodput", "period", "p99", "of budget"]]
    rows += [row(name, each) for name, each in reports.items()]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for cells in rows:
        print("  ".join(map(str.ljust, cells, widths)).rstrip())
    return int(any(report["violations"] for each in reports.values() for report in each))


if __name__ == "__main__":
    sys.exit(main())
