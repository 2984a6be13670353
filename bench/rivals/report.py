"""report.py [FOLDER]: prints the comparison's tables and draws its plot.

With a folder of runs, it first replaces results.json by them.
"""

import json
import math
import sys
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from curves import MARKS, Run, by_system, curve, loss_at, target_loss, time_to
from setting import CONDITIONS, ROOT
from systems import SYSTEMS

RESULTS = Path(__file__).with_name("results.json")
PLOT = ROOT / "docs/comparison.svg"
TITLES = {"calm": "No faults", "faults": "With faults", "fast": "Fast, short links"}


def seconds(run: Run, target: float) -> str:
    time_s = time_to(run, target)
    if math.isfinite(time_s):
        return f"{time_s:.0f}"
    return "never" if run.get("stalled_s") else f">{run['duration_s']:.0f}"


def ratio(ours: list[Run], theirs: list[Run], target: float) -> str:
    our_s, their_s = (median(time_to(run, target) for run in runs) for runs in (ours, theirs))
    if math.isfinite(their_s):
        return f"{our_s / their_s:.2f}"
    return "0" if theirs[0].get("stalled_s") else f"<{our_s / theirs[0]['duration_s']:.2f}"


def print_table(groups: dict[str, list[Run]]) -> None:
    targets = {mark: target_loss(groups, share) for mark, share in MARKS.items()}
    at_s = MARKS["target"] * CONDITIONS[groups["headwater"][0]["condition"]]
    heads = ["System", f"Seconds to {targets['target']:.3f}, by seed", "Ratio"]
    heads += [f"Ratio at {targets[mark]:.3f}" for mark in ("earlier", "later")]
    heads += [f"Loss at {at_s:.0f} s", "Busy"]
    print("|", " | ".join(heads), "|\n" + "|---" * len(heads) + "|")
    for name, runs in groups.items():
        cells = [SYSTEMS[name].label, ", ".join(seconds(run, targets["target"]) for run in runs)]
        for mark in ("target", "earlier", "later"):
            cells.append(
                "" if name == "headwater" else ratio(groups["headwater"], runs, targets[mark])
            )
        loss = median(loss_at(run, at_s) for run in runs)
        cells.append(f"{loss:.3f}" if runs[0]["loss"] and runs[0]["loss"][0][0] < at_s else "")
        cells.append(f"{median(run.get('busy', 1) for run in runs):.2f}")
        print("|", " | ".join(cells), "|")


def draw(runs: list[Run]) -> None:
    plt.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 10}
    figure, panels = plt.subplots(
        1, len(CONDITIONS), figsize=(12, 5), sharey=True, layout="constrained"
    )
    legend = {}
    for panel, condition in zip(panels, CONDITIONS, strict=True):
        groups = by_system(runs, condition)
        for name, group in groups.items():
            style = {"color": f"C{list(SYSTEMS).index(name)}", "linewidth": 1}
            if SYSTEMS[name].kind == "synchronous":
                style |= {"color": "black", "linestyle": ":"}
            for run in group:
                (legend[name],) = panel.plot(*zip(*curve(run), strict=True), **style)
        target = target_loss(groups, MARKS["target"])
        panel.axhline(target, color="gray", linewidth=0.8, linestyle="--")
        panel.text(4, target - 0.01, "target", color="gray", va="top")
        panel.set(
            title=TITLES[condition],
            xlabel="Seconds",
            xlim=(0, groups["headwater"][0]["duration_s"]),
            ylim=(1.85, 3),
        )
        panel.grid(alpha=0.2)
    panels[0].set_ylabel("Validation loss, nats a byte")
    labels = [SYSTEMS[name].label for name in legend]
    figure.legend(legend.values(), labels, loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(PLOT, metadata={"Date": None, "Creator": None})


def main() -> None:
    if len(sys.argv) > 1:
        found = [json.loads(file.read_text()) for file in sorted(Path(sys.argv[1]).glob("*.json"))]
        lines = (json.dumps(run, separators=(",", ":")) for run in found)
        RESULTS.write_text("[\n" + ",\n".join(lines) + "\n]\n")
    runs = json.loads(RESULTS.read_text())
    for condition in CONDITIONS:
        print(f"\n{TITLES[condition]}\n")
        print_table(by_system(runs, condition))
    worst = max(runs, key=lambda run: run.get("starved_share", 0))
    print(f"\nThe most starved run lost {worst['starved_share']:.1%} of its time to late steps.")
    draw(runs)


if __name__ == "__main__":
    main()
