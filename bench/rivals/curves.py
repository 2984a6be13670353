"""Reads times and losses off the runs' curves, interpolating as the lab does."""

import itertools
import math
from statistics import median
from typing import Any

import numpy as np
from setting import CONDITIONS
from systems import SYSTEMS

Run = dict[str, Any]

FIRST_LOSS = 5.0  # Of the untrained model, to within 0.1.
MARKS = {"earlier": 0.4, "target": 0.8, "later": 0.95}  # Shares of the best other system's run.


def curve(run: Run) -> list[list[float]]:
    return [[0, FIRST_LOSS], *run["loss"]]


def loss_at(run: Run, time_s: float) -> float:
    times, losses = zip(*curve(run), strict=True)
    return float(np.interp(time_s, times, losses))


def time_to(run: Run, target: float) -> float:
    for (before_s, before), (after_s, after) in itertools.pairwise(curve(run)):
        if after <= target:
            return before_s + (after_s - before_s) * (before - target) / (before - after)
    return math.inf


def by_system(runs: list[Run], condition: str) -> dict[str, list[Run]]:
    groups = {
        name: [run for run in runs if (run["system"], run["condition"]) == (name, condition)]
        for name in SYSTEMS
    }
    return {name: group for name, group in groups.items() if group}


def target_loss(groups: dict[str, list[Run]], share: float) -> float:
    """What the best other system reaches at that share of its run, as the median of its seeds."""
    return min(
        median(loss_at(run, share * CONDITIONS[run["condition"]]) for run in group)
        for name, group in groups.items()
        if SYSTEMS[name].is_rival
    )
