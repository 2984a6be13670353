"""Buffers whose types only torch models may have."""

import math
import random
import sys

import torch
from local_run import step_until
from loops import Climber, make_model

EXTREMES = [sys.float_info.max, -sys.float_info.max, torch.finfo(torch.float32).max]


def model_with(values):
    model = make_model()
    model.register_buffer("best", torch.tensor(values, dtype=torch.float64))
    return model


def test_a_float64_buffer_may_hold_the_largest_values(run):
    loop = Climber(run, model_with([*EXTREMES, EXTREMES[0]]), buffers=["best"])
    loop.model.best[-1] = 0.1
    loop.climb(3)
    assert loop.finish()["best"].tolist() == [*EXTREMES, 0.1]
    assert Climber(run, model_with([0] * 4)).model.best.tolist() == [*EXTREMES, 0.1]


def test_a_float64_buffer_may_hold_other_values_beyond_the_range_of_fp32(run):
    dice = random.Random(0)
    values = [math.ldexp(dice.uniform(-2, 2), dice.randrange(128, 1023)) for _ in range(500)]
    values += [1e300, 2.0**128, -(2.0**1023), math.nextafter(EXTREMES[2], math.inf), math.inf]
    loop = Climber(run, model_with(values), buffers=["best"])
    loop.model.best.fill_(0.1)
    step_until(lambda: loop.site.version.number > 2, lambda: loop.climb(1))
    loop.model.best[1:] = model_with(values).best[1:]
    loop.climb(1)
    assert loop.finish()["best"].tolist() == [0.1, *values[1:]]
    assert Climber(run, model_with([0] * len(values))).model.best.tolist() == [0.1, *values[1:]]
