"""Prints how many steps a wide transformer needs under the rule, over those of synchronous
training. Every step has the same tokens on both sides. It needs `make all` and dict-gcide."""

import argparse
import json
import multiprocessing
import os
import statistics
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import subwords
import torch
from hubs import LIBRARY
from wide import TEXT, Recipe, Run, steps_to_target

TUNING_SEED = 1
# The best that were found on TUNING_SEED. journal/muon.md has the others.
TUNED = [
    Run(Recipe("adamw", 2, 64, 4, 16, 0.995), synchronous=True),
    Run(Recipe("muon", 8, 128, 4, 4, 0.995), synchronous=True),
    Run(Recipe("adamw", 3, 64, 4, 16, 0.995)),
    Run(Recipe("muon", 4, 64, 4, 16, 0.995)),
    Run(Recipe("adamw", 0.5, 8, None, 32, 0.995), synchronous=True),
    Run(Recipe("muon", 4, 16, None, 8, 0.995), synchronous=True),
    Run(Recipe("adamw", 2, 8, None, 16, 0.995)),
    Run(Recipe("muon", 3, 16, None, 16, 0.995)),
]
NAMES = {"adamw": "AdamW", "muon": "Muon"}


def name_of(run: Run) -> str:
    optimizer = NAMES[run.recipe.optimizer]
    return f"Synchronous {optimizer}" if run.synchronous else f"Headwater, {optimizer} at the sites"


def measure(runs: list[Run], cores: int) -> list[float]:
    # Two builds of hubs.cc can't be loaded into one process.
    with multiprocessing.Pool(cores, torch.set_flush_denormal, (True,), 1) as pool:
        return pool.map(steps_to_target, runs, chunksize=1)


def print_row(*cells: str) -> None:
    print("|", " | ".join(cells), "|", flush=True)


def print_gaps(runs: list[Run], seeds: list[int], cores: int) -> None:
    steps = iter(measure([replace(run, seed=seed) for run in runs for seed in seeds], cores))
    results = [(run, [next(steps) for _ in seeds]) for run in runs]
    rivals = [(run, own) for run, own in results if run.synchronous]
    print_row("Way", "Steps, by seed", *(f"Over {NAMES[r.recipe.optimizer]}'s" for r, _ in rivals))
    print_row(*["---"] * (2 + len(rivals)))
    for run, own in results:
        cells = []
        for _, others in rivals:
            ratios = [mine / other for mine, other in zip(own, others, strict=True)]
            each = ", ".join(f"{ratio:.2f}" for ratio in ratios)
            cells.append("" if run.synchronous else f"{statistics.fmean(ratios):.2f} ({each})")
        print_row(name_of(run), ", ".join(f"{count:.0f}" for count in own), *cells)


def neighbours(recipe: Recipe) -> Iterator[Recipe]:
    for factor in (0.5, 2):
        yield replace(recipe, rate=factor * recipe.rate)
        yield replace(recipe, embedding=factor * recipe.embedding)
        yield replace(recipe, warm_up=factor * recipe.warm_up)
        yield replace(recipe, beta2=1 - (1 - recipe.beta2) * factor**2)
        if recipe.head is not None:
            yield replace(recipe, head=factor * recipe.head)


def print_neighbours(run: Run, cores: int) -> None:
    recipes = [run.recipe, *neighbours(run.recipe)]
    steps = measure([replace(run, recipe=each, seed=TUNING_SEED) for each in recipes], cores)
    print(f"{name_of(run)}, from its own recipe:")
    for recipe, count in zip(recipes, steps, strict=True):
        print(f"{count:6.0f}  {recipe}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run rule wide", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[2, 3, 4])
    parser.add_argument("--heads", nargs="+", choices=["own", "tied"], default=["own", "tied"])
    parser.add_argument("--optimizers", nargs="+", choices=NAMES, default=list(NAMES))
    parser.add_argument("--cores", type=int, default=os.cpu_count())
    parser.add_argument("--library", type=Path, default=LIBRARY, help="a build of hubs.cc")
    parser.add_argument(
        "--change",
        type=json.loads,
        default={},
        help='fields of Run in wide.py, such as \'{"sites": 4, "rule": {"most_pull": 1}}\'',
    )
    parser.add_argument(
        "--tune",
        action="store_true",
        help="instead, try each recipe with one setting at a time turned down and up",
    )
    options = parser.parse_args()
    subwords.rows(TEXT)
    for head in options.heads:
        runs = [
            replace(run, library=options.library, **options.change)
            for run in TUNED
            if run.tied == (head == "tied") and run.recipe.optimizer in options.optimizers
        ]
        print(f"\nWith {'a tied' if head == 'tied' else 'its own'} head, to {runs[0].target}:\n")
        if options.tune:
            for run in runs:
                print_neighbours(run, options.cores)
        else:
            print_gaps(runs, options.seeds, options.cores)


if __name__ == "__main__":
    main()
