"""Open bugs of buffers whose types only torch models may have."""

import sys

import headwater
import torch
from known_bug import known_bug
from loops import Climber, make_model


def test_a_float64_buffer_beyond_the_range_of_fp32_is_not_called_infinite(run):
    model, told = make_model(), ""
    model.register_buffer("best", torch.tensor(sys.float_info.max, dtype=torch.float64))
    try:
        Climber(run, model)
    except headwater.HeadwaterError as error:
        told = str(error)
    with known_bug("it travels as a sum of floats, which overflows"):
        assert "not finite" not in told
