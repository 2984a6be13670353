"""Prints how many tokens two transformers need under the rule, over those that synchronous Muon
needs for the same loss. It needs `make all` and dict-gcide. Each run takes about seven minutes of
one core. Results are kept in build/, so a change of the rule repeats only Headwater's runs."""

import argparse
import hashlib
import itertools
import json
import math
import multiprocessing
import os
import statistics
from dataclasses import replace
from pathlib import Path

import subwords
import torch
from hubs import LIBRARY
from long_runs import MODELS, Recipe, Run, final_losses

TUNING_SEED = 1
LENGTHS = (800, 3200)
# Muon's lengths. Its tokens for a loss are read off between them.
LADDER = (400, 560, 800, 1120, 1600, 2240, 3200)
NAMES = {"muon": "Synchronous Muon", "adamw": "Synchronous AdamW", "headwater": "Headwater"}
KEPT = Path("build/long-runs")
SOURCES = ("long_runs", "models", "jobs", "subwords", "trial", "rounds", "hubs")

# What --tune tries.
CANDIDATES = {
    ("T", "muon"): [
        Recipe(9.6, 102, 3.2, 0.025, 8),
        Recipe(9.6, 102, 4.8, 0.1, 8),
        Recipe(9.6, 102, 6.4, 0.04, 8),
        Recipe(14, 102, 4.8, 0.025, 8),
        Recipe(9.6, 200, 4.8, 0.05, 8),
    ],
    ("T", "adamw"): [
        Recipe(2.8, 45, 5.6),
        Recipe(4.5, 45, 5.6, 0.05),
        Recipe(2.8, 90, 5.6, 0.05),
        Recipe(1.8, 45, 5.6),
    ],
    ("T", "headwater"): [Recipe(4.2, 45, 5.6), Recipe(6, 64, 8, 0.05), Recipe(2.8, 45, 5.6)],
    ("D", "muon"): [
        Recipe(7, 32, 28),
        Recipe(6, 32, 20, 0.04),
        Recipe(9, 32, 20, 0.04),
        Recipe(9, 64, 28, 0.02),
        Recipe(4.5, 32, 28),
    ],
    ("D", "adamw"): [
        Recipe(4, 32, 28),
        Recipe(4, 32, 28, 0.04),
        Recipe(6, 32, 28, 0.04),
        Recipe(2.8, 32, 28),
    ],
    ("D", "headwater"): [Recipe(3.5, 24, 12), Recipe(3.5, 24, 12, 0.05), Recipe(2.5, 24, 12)],
}
# The best candidate for each length, as --tune prints it. journal/long-runs.md has their losses.
TUNED = {
    ("T", "muon"): (2, 2, 2, 2, 2, 2, 2),
    ("T", "adamw"): (1, 1),
    ("T", "headwater"): (0, 1),
    ("D", "muon"): (3, 3, 3, 3, 3, 3, 3),
    ("D", "adamw"): (1, 2),
    ("D", "headwater"): (0, 0),
}


def lengths_of(way: str) -> tuple[int, ...]:
    return LADDER if way == "muon" else LENGTHS


def kept_losses(run: Run) -> dict[int, float]:
    """Trains only if this run hasn't been made with the same code before."""
    digest = hashlib.sha256(f"{run} {torch.__version__}".encode())
    for name in SOURCES:
        digest.update(Path(__file__).with_name(f"{name}.py").read_bytes())
    if run.way == "headwater":
        digest.update(run.library.read_bytes())
    file = KEPT / f"{digest.hexdigest()}.json"
    if not file.exists():
        draft = file.with_suffix(f".{os.getpid()}")
        draft.write_text(json.dumps(list(final_losses(run).items())))
        draft.rename(file)
    return dict(json.loads(file.read_text()))


def measure(runs: list[Run], cores: int) -> list[dict[int, float]]:
    KEPT.mkdir(parents=True, exist_ok=True)
    for model in {run.model for run in runs}:
        subwords.rows(MODELS[model].text)
    with multiprocessing.Pool(cores, maxtasksperchild=1) as pool:
        return pool.map(kept_losses, runs, chunksize=1)


def steps_for(loss: float, curve: dict[int, float]) -> float:
    """The length of a run that ends at `loss`. The loss is taken to fall with the length's
    logarithm between two lengths of `curve`, and beyond the first and the last."""
    pairs = list(itertools.pairwise(sorted(curve.items())))
    (short, before), (long, after) = next((p for p in pairs if p[1][1] <= loss), pairs[-1])
    return float(short * (long / short) ** ((before - loss) / (before - after)))


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_candidates(bases: list[Run], cores: int) -> None:
    runs = [replace(base, recipe=r) for base in bases for r in CANDIDATES[base.model, base.way]]
    results = iter(measure(runs, cores))
    for base in bases:
        curves = {recipe: next(results) for recipe in CANDIDATES[base.model, base.way]}
        print(base.model, base.way, *base.lengths)
        for recipe, curve in curves.items():
            print(*vars(recipe).values(), ":", *(f"{loss:.4f}" for loss in curve.values()))
        columns = [[curve[length] for curve in curves.values()] for length in base.lengths]
        print("best:", tuple(column.index(min(column)) for column in columns))


def tuned_runs(base: Run, seed: int) -> list[Run]:
    """One for each recipe that is the best at some length."""
    lengths: dict[Recipe, tuple[int, ...]] = {}
    for length, best in zip(base.lengths, TUNED[base.model, base.way], strict=True):
        recipe = CANDIDATES[base.model, base.way][best]
        lengths[recipe] = (*lengths.get(recipe, ()), length)
    return [replace(base, recipe=r, lengths=own, seed=seed) for r, own in lengths.items()]


def print_gaps(bases: list[Run], seeds: list[int], cores: int) -> None:
    runs = [run for base in bases for seed in seeds for run in tuned_runs(base, seed)]
    runs.sort(key=lambda run: (-max(run.lengths), run.way != "headwater"))  # The slowest first.
    curves: dict[tuple[str, str, int], dict[int, float]] = {}
    for run, curve in zip(runs, measure(runs, cores), strict=True):
        curves.setdefault((run.model, run.way, run.seed), {}).update(curve)
    print_row("Model", "Way", "Steps", "Loss, by seed", "Tokens over Muon's")
    print_row(*["---"] * 5)
    worst = 0.0
    for base, length in itertools.product(bases, LENGTHS):
        losses = [curves[base.model, base.way, seed][length] for seed in seeds]
        needed = [
            steps_for(loss, curves[base.model, "muon", seed])
            for loss, seed in zip(losses, seeds, strict=True)
        ]
        ratios = [length / steps if steps > 0 else math.inf for steps in needed]
        mean = statistics.fmean(ratios)
        gap = f"{mean:.2f} ({', '.join(f'{ratio:.2f}' for ratio in ratios)})"
        cells = ", ".join(f"{loss:.4f}" for loss in losses), "" if base.way == "muon" else gap
        print_row(base.model, NAMES[base.way], length, *cells)
        if base.way == "headwater" and length == max(LENGTHS):
            worst = max(worst, mean)
    print(f"worst ratio over Muon: {worst:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run rule long", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[2, 3, 4])
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--no-adamw", action="store_true", help="leave out synchronous AdamW")
    parser.add_argument("--cores", type=int, default=os.cpu_count())
    parser.add_argument("--library", type=Path, default=LIBRARY, help="a build of hubs.cc")
    parser.add_argument(
        "--change",
        type=json.loads,
        default={},
        help='fields of Headwater\'s Run, such as \'{"sites": 4, "rule": {"bits": 32}}\'',
    )
    parser.add_argument(
        "--tune",
        action="store_true",
        help=f"instead, try all candidate recipes on seed {TUNING_SEED}",
    )
    options = parser.parse_args()
    bases = []
    for (model, way), recipes in CANDIDATES.items():
        if model in options.models and not (way == "adamw" and options.no_adamw):
            run = Run(model, way, recipes[0], lengths_of(way), TUNING_SEED)
            own = {"library": options.library, **options.change} if way == "headwater" else {}
            bases.append(replace(run, **own))
    if options.tune:
        print_candidates(bases, options.cores)
    else:
        print_gaps(bases, options.seeds, options.cores)


if __name__ == "__main__":
    main()
