"""Buffers whose types only torch models may have."""

import sys

import headwater
import pytest
import torch
from known_bug import known_bug
from loops import Climber, make_model

EXTREMES = [sys.float_info.max, -sys.float_info.max, torch.finfo(torch.float32).max]


def model_with(values):
    model = make_model()
    model.register_buffer("best", torch.tensor(values, dtype=torch.float64))
    return model


def test_a_float64_buffer_may_hold_the_largest_values(run):
    loop = Climber(run, model_with([*EXTREMES, EXTREMES[0]]))
    loop.model.best[-1] = 0.1
    loop.climb(3)
    assert loop.finish()["best"].tolist() == [*EXTREMES, 0.1]
    assert Climber(run, model_with([0] * 4)).model.best.tolist() == [*EXTREMES, 0.1]


def test_a_float64_buffer_may_hold_other_values_beyond_the_range_of_fp32(run):
    with known_bug("it travels as a sum of floats", pytest.fail.Exception):
        try:
            Climber(run, model_with([1e300]))
        except headwater.HeadwaterError as error:
            assert "beyond the range of fp32" in str(error)
            pytest.fail(str(error))
