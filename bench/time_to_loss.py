"""Runs the main job on the programs in build/bin, and prints the seconds to the target loss last.

    bench/time-to-loss [--set KEY=VALUE ...] [--out DIR] [--scenario FILE]

Other options go to `headwater-lab run`. A run that breaks a promise has no time.
"""

import argparse
import json
import sys
from pathlib import Path

from headwater_lab import cli
from headwater_lab.reports import figures, summary
from measuring import ROOT

READ_AT_S = 480


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--out", type=Path, default=ROOT / "out/time-to-loss")
    parser.add_argument("--scenario", default=str(ROOT / "scenarios/halvard.toml"))
    arguments, rest = parser.parse_known_args()
    file = arguments.out / "report.json"
    file.unlink(missing_ok=True)
    code = cli.main(["run", arguments.scenario, "--out", str(arguments.out), *rest])
    if not file.exists():
        return code
    report = json.loads(file.read_text())
    seconds = None if report["violations"] else report["time_to_target_s"]
    print(f"loss at {READ_AT_S} s: {summary.number(figures.loss_at(report['loss'], READ_AT_S), 4)}")
    print("seconds to the target loss:", "none" if seconds is None else f"{seconds:.1f}")
    return code


if __name__ == "__main__":
    sys.exit(main())
