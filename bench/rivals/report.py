"""Reads the times to the target off the runs' curves, and keeps the recorded runs."""

import json
import math
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any

from headwater_lab.reports.figures import time_to
from setting import TARGETS

Run = dict[str, Any]

RESULTS = Path(__file__).with_name("results.json")
MOST_STARVED = 0.01  # Of the sites' time, lost to steps that ended late.


def refusal(run: Run) -> str:
    """Why this run's time says nothing about its system."""
    if run.get("starved_share", 0) > MOST_STARVED:
        return f"it lost {run['starved_share']:.1%} of its time to a starved CPU"
    if run.get("overflowed"):
        return "the emulator fell behind"
    return str(next(iter(run.get("violations", [])), run.get("failed", "")))


def seconds(run: Run) -> float:
    found = time_to(run["loss"], TARGETS[run["condition"]])
    return math.inf if found is None else found


def _cell(run: Run) -> str:
    if refusal(run):
        return "refused"
    return f"{seconds(run):.0f}" if math.isfinite(seconds(run)) else f">{run['duration_s']:.0f}"


def print_table(runs: list[Run]) -> None:
    """The ratio is Headwater's median time at its best rate, over the row's."""
    rows = defaultdict(list)
    for run in runs:
        rows[run["condition"], run["system"], run["settings"]["rate"]].append(run)
        if reason := refusal(run):
            print(f"{run['system']}, {run['condition']}, seed {run['seed']} is refused: {reason}")
    medians = {
        row: median([seconds(run) for run in group if not refusal(run)] or [math.inf])
        for row, group in rows.items()
    }
    print("| Condition | System | Rate | Busy | Ratio | Seconds to the target, by seed |")
    print("|---" * 6 + "|")
    for row, group in sorted(rows.items()):
        ours = [time_s for key, time_s in medians.items() if key[:2] == (row[0], "headwater")]
        ratio = min(ours, default=math.inf) / medians[row]
        cells = [*map(str, row), f"{median(run.get('busy', 1) for run in group):.2f}"]
        cells += [f"{ratio:.2f}" if 0 < ratio < math.inf else "", ", ".join(map(_cell, group))]
        print("|", " | ".join(cells), "|")


def load_results() -> list[Run]:
    return list(json.loads(RESULTS.read_text()))


def save_results(runs: list[Run]) -> None:
    """Sound runs replace all that was recorded for their system and condition."""
    sound = [run for run in runs if not refusal(run)]
    fresh = {(run["system"], run["condition"]) for run in sound}
    kept = [run for run in load_results() if (run["system"], run["condition"]) not in fresh]
    lines = (json.dumps(run, separators=(",", ":")) for run in kept + sound)
    RESULTS.write_text("[\n" + ",\n".join(lines) + "\n]\n")
