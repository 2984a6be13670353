"""Prints a table of final held-out losses: the default rule against one site alone and against
synchronous training. It needs `make all`, and the Debian packages that jobs.py names.
`bench/run rule wide` and `bench/run rule long` have transformers, with tables of their own."""

import argparse
import dataclasses
import multiprocessing
import os
from pathlib import Path

import torch
from hubs import LIBRARY
from jobs import JOBS, pretrained
from trial import Trial, train, train_synchronously

RATES = (1 / 3, 1, 3)
SMALL_JOBS = [name for name in JOBS if name != "large-transformer"]
FAST_LINKS = {"bits": 8, "delay_steps": 2}


def cut(first: int, last: int, discount: float | None) -> Trial:
    rule = {"cut_from": first, "cut_until": last}
    chosen = {} if discount is None else {"cut_discount": discount}
    return Trial("four-texts", steps=1200, losses=50, rule=rule | chosen)


SUITES = {
    "jobs": [Trial(job, rate_factor=rate) for job in SMALL_JOBS for rate in RATES],
    "sites": [
        Trial(job, regions, sites, steps=400, rate_factor=rate)
        for job in ("window", "curves")
        for regions, sites in [(1, 1), (1, 4), (2, 1), (8, 1), (8, 12)]
        for rate in (1, 3)
    ],
    "periods": [
        Trial(job, version_steps=steps, rate_factor=rate, rule=rule)
        for job, rate in [("window", 1), ("curves", 3), ("bowl", 2)]
        for steps, rule in [(2, FAST_LINKS), (4, FAST_LINKS), (8, {}), (24, {}), (200, {})]
    ],
    "short": [
        Trial(job, regions=2, sites=1, steps=steps, decay=decay)
        for job in ("fine-tuning", "transformer", "convnet")
        for steps in (50, 100, 300)
        for decay in (True, False)
    ],
    "sparse": [
        Trial("rare-words", rate_factor=rate, momentum=momentum, rule={"drop_every": drops})
        for rate in (0.3, 1)
        for momentum in (0.0, 0.9)
        for drops in (0, 10)
    ],
    "mixtures": [
        Trial(job, rate_factor=rate)
        for job in ("mixture", "four-texts-mixture")
        for rate in (0.5, 1, 2)
    ],
    "endurance": [Trial(job, steps=10_000) for job in ("window", "convnet-adamw")],
    "large": [Trial("large-transformer", regions=2, sites=2)],
    "cuts": [
        cut(first, last, discount)
        for first, last in [(400, 464), (400, 704), (800, 1000)]
        for discount in (0, None, 1)
    ],
}


def describe(trial: Trial) -> str:
    usual = dataclasses.asdict(Trial(trial.job))
    changed = {key: value for key, value in vars(trial).items() if value != usual[key]}
    changed |= changed.pop("rule", {})
    return " ".join([trial.job, *(f"{key}={value:.4g}" for key, value in changed.items())])


def run(task: tuple[Trial, str]) -> str:
    """The second item is "alone", "synchronous", or the library whose rule is tried."""
    trial, way = task
    torch.set_flush_denormal(True)
    if way == "alone":
        trial = dataclasses.replace(trial, regions=1, sites=1)
    plain = way in ("alone", "synchronous")
    losses = train_synchronously(trial) if plain else train(trial, Path(way))
    text = " / ".join(f"{loss:.4g}" for name, loss in losses[-1].items() if name != "bits")
    if trial.losses == 1:
        return text
    curve = torch.tensor([each["loss"] for each in losses])
    return f"{text}, rose by {(curve - curve.cummin(0).values).max():.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run rule", description=__doc__)
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=os.cpu_count())
    parser.add_argument(
        "--ways",
        nargs="+",
        default=["alone", "synchronous", str(LIBRARY)],
        help="the columns: alone, synchronous, or any build of hubs.cc",
    )
    options = parser.parse_args()
    pretrained()
    trials = [dataclasses.replace(trial, seed=options.seed) for trial in SUITES[options.suite]]
    print("| Trial |", " | ".join(Path(way).stem for way in options.ways), "|")
    print("|---" * (1 + len(options.ways)) + "|")
    # Two builds can't be loaded into one process.
    with multiprocessing.Pool(options.cores, maxtasksperchild=1) as pool:
        cells = pool.imap(run, [(trial, way) for trial in trials for way in options.ways])
        for trial in trials:
            row = [describe(trial), *(next(cells) for _ in options.ways)]
            print("|", " | ".join(row), "|", flush=True)


if __name__ == "__main__":
    main()
