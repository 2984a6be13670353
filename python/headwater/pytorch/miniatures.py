"""Finds an optimizer that computes the weights from its state, as FTRL does.

Two miniatures of it, with a corner of one parameter and of that one's state, make the same step
from different weights. If they arrive at the same place, no merge would last.
"""

import copy
import random
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch.optim import Optimizer

CORNER = 8  # Indexes of each dimension.
MOST_LEFT = 0.01  # Of the difference. Weight decay that goes into the state leaves a little.
TINY_GRADIENT = 1e-10  # FTRL heeds the weights as far as the gradient adds to the earlier ones.


def ignores_weights(optimizer: object) -> bool:
    """False if it can't be tried, or not safely: a twin could reach other ranks, or free files."""
    if not isinstance(optimizer, Optimizer) or type(optimizer).__module__.startswith("torch."):
        return False
    if hasattr(optimizer, "__del__") or (dist.is_initialized() and dist.get_world_size() > 1):
        return False
    for group in vars(optimizer).get("param_groups", ()):
        # A miniature may lack attributes, or need a closure or a device.
        with suppress(Exception), _sparing_random_numbers():
            weights = next(each for each in group["params"] if _has_state(optimizer, each))
            if _forgets(optimizer, group, weights):
                return True
    return False


def is_plain_data(value: object) -> bool:
    """Anything else, such as a function, might lead a twin to the real weights."""
    if isinstance(value, dict | list | tuple | set):
        return all(map(is_plain_data, value.items() if isinstance(value, dict) else value))
    return value is None or isinstance(value, int | float | str)


def _has_state(optimizer: Optimizer, weights: torch.Tensor) -> bool:
    held = optimizer.state.get(weights, {}).values()
    return weights.numel() >= CORNER and any(
        getattr(x, "shape", None) == weights.shape for x in held
    )


def _forgets(optimizer: Optimizer, group: dict[str, Any], weights: torch.Tensor) -> bool:
    """The twins begin far to both sides of each value, so no clamp or rounding unites them."""
    corner = _corner_of(weights, weights.shape)
    noise, gradient = torch.randn(2, *corner.shape, generator=torch.Generator().manual_seed(0))
    offset = noise.sign() * 2 * (corner.abs().max() or 0.01)
    one, other = twins = [torch.nn.Parameter(corner + side * offset) for side in (1, -1)]
    for twin in twins:
        twin.grad = TINY_GRADIENT * gradient
        _miniature(optimizer, group, weights, twin).step()
    return bool(((one - other).abs() < MOST_LEFT * offset.abs()).float().mean() > 0.5)


def _miniature(
    optimizer: Optimizer, group: dict[str, Any], weights: torch.Tensor, small: torch.Tensor
) -> Optimizer:
    def shrunk(held: dict[str, Any]) -> dict[str, Any]:
        return {
            key: _corner_of(x, weights.shape) if torch.is_tensor(x) else copy.deepcopy(x)
            for key, x in held.items()
            if is_plain_data(x) or (torch.is_tensor(x) and x.shape in ((), (1,), weights.shape))
        }

    miniature = object.__new__(type(optimizer))
    state = defaultdict(dict, {small: shrunk(optimizer.state[weights])})
    groups = [shrunk(group) | {"params": [small]}]
    Optimizer.__setstate__(
        miniature, shrunk(vars(optimizer)) | {"state": state, "param_groups": groups}
    )
    return miniature


def _corner_of(tensor: torch.Tensor, shape: torch.Size) -> torch.Tensor:
    corner = tensor.detach()[(slice(CORNER),) * len(shape) if tensor.shape == shape else ()]
    dtype = torch.float32 if corner.is_floating_point() else corner.dtype
    return corner.to("cpu", dtype, copy=True).contiguous()


@contextmanager
def _sparing_random_numbers() -> Iterator[None]:
    pythons, numpys = random.getstate(), np.random.get_state()
    try:
        with torch.random.fork_rng(devices=[]):
            yield
    finally:
        random.setstate(pythons)
        np.random.set_state(numpys)
