"""Finds optimizers that keep master, slow or first weights, and pull the model back to them."""

import copy
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
import torch
from torch.optim import Optimizer

from headwater.errors import HeadwaterError
from headwater.pytorch.model.sampled import Sampler, Values, as_values, plain, spread_over
from headwater.pytorch.steps.edits import Edits
from headwater.pytorch.steps.optimizers import tensors_in
from headwater.pytorch.steps.safeguards import FEWEST_VALUES

NEAR = 0.1  # Of the spread of a tensor's values.
PROBE_STEPS = 128  # Lookahead pulls once in 5 to 100.
PROBE_FACTOR = 1.25  # Far beyond the rounding of bf16.
MOST_UNDONE = 0.1  # Of that change. Weight decay takes a little.
# These compute the weights from sums that look like no copy of them.
RECOMPUTING = ("ftrl",)
PULLING = "Lookahead"  # That of timm makes its copy late, in the state of a torch optimizer.


class OwnWeights:
    """A copy is harmless if it stays as it is, and a merge would survive the optimizer's steps."""

    def __init__(self, edits: Edits) -> None:
        self._edits = edits
        self._harmless: dict[tuple[int, int], Values] = {}  # By optimizer and parameter.

    def check(self, optimizers: list[object]) -> None:
        for name in [kind.__name__ for each in optimizers for kind in type(each).__mro__]:
            if name.lower().startswith(RECOMPUTING):
                raise HeadwaterError(
                    f"{name} computes the weights from its own state, which would undo every "
                    "merge; use another optimizer, such as Adagrad"
                )
            if name == PULLING and all(each.copy is None for each in self._edits.parameters):
                raise HeadwaterError(
                    f"{name} pulls the weights to its own copy, which would undo every merge; use "
                    "the optimizer that it wraps"
                )
        probed = set()
        for optimizer, index, held in self._copies_in(optimizers):
            key = id(optimizer), index
            is_master = np.array_equal(held, self._edits.sampler.of(index, self._edits.latest))
            may_be_harmless = key not in self._harmless and not is_master
            if may_be_harmless and (key[0] in probed or _keeps_merges(optimizer)):
                probed.add(key[0])
                self._harmless[key] = held
            if not np.array_equal(self._harmless.get(key, ()), held):
                raise HeadwaterError(
                    f"{type(optimizer).__name__} keeps its own copy of "
                    f"{self._edits.parameters[index].name!r}, which would undo every merge; "
                    "if it is a master, pass it in masters="
                )

    def _copies_in(self, optimizers: list[object]) -> Iterator[tuple[object, int, Values]]:
        edits = self._edits
        weights = [plain(parameter.found) for parameter in edits.parameters]
        copies = [plain(each.copy) for each in edits.parameters if each.copy is not None]
        by_size = defaultdict(list)
        for index, weight in enumerate(weights):
            by_size[weight.numel()].append(index)
        for optimizer, held in _held_by(optimizers, weights, copies):
            for dtype in {weights[index].dtype for index in by_size[held.numel()]}:
                sample = as_values(spread_over(held).to(dtype)).copy()
                for index in by_size[held.numel()]:
                    before, after = (
                        edits.sampler.of(index, x) for x in (edits.before_step, edits.latest)
                    )
                    own = edits.sampler.of(index, edits.before_join)
                    if _is_copy(sample, before, after) or _is_from_before_join(sample, own, before):
                        yield optimizer, index, sample


def _keeps_merges(optimizer: object) -> bool:
    """Tried on two twins, of which one gets other weights. False if it can't be tried."""
    if not isinstance(optimizer, Optimizer):
        return False
    try:
        before, after = np.subtract(_coast(optimizer, PROBE_FACTOR), _coast(optimizer, 1))
    except Exception:  # A twin may lack attributes, or need a closure or more memory.
        return False
    return bool(np.linalg.norm(after - before) < MOST_UNDONE * np.linalg.norm(before))


def _coast(optimizer: Optimizer, factor: float) -> tuple[Values, Values]:
    """A twin's weights, times `factor`, before and after some steps with a gradient of zero."""
    twin = copy.deepcopy(optimizer)
    for name, value in vars(optimizer).items():  # A copy has only its state and its groups.
        if name not in vars(twin) and _is_plain_data(value):
            vars(twin)[name] = copy.deepcopy(value)
    weights = [each for group in twin.param_groups for each in group["params"]]
    for each in weights:
        each.data.mul_(factor)
        each.grad = torch.zeros_like(each)
    before = Sampler().take(weights)
    for _ in range(PROBE_STEPS):
        twin.step()
    return before, Sampler().take(weights)


def _is_plain_data(value: object) -> bool:
    """Anything else, such as a function, might lead a twin to the real weights."""
    if isinstance(value, dict | list | tuple | set):
        return all(map(_is_plain_data, value.items() if isinstance(value, dict) else value))
    return value is None or isinstance(value, int | float | str)


def _held_by(
    optimizers: list[object], weights: list[torch.Tensor], copies: list[torch.Tensor]
) -> Iterator[tuple[object, torch.Tensor]]:
    """The floats that optimizers other than torch's own hold, apart from the model's memory."""
    models = {weight.untyped_storage().data_ptr() for weight in weights + copies}
    sizes = [weight.numel() for weight in weights]
    for optimizer in optimizers:
        if type(optimizer).__module__.startswith("torch."):
            continue
        for held in map(plain, tensors_in(getattr(optimizer, "__dict__", {}))):
            if held.is_floating_point() and held.untyped_storage().data_ptr() not in models:
                parts = torch.split(held.flatten(), sizes) if held.numel() == sum(sizes) else [held]
                yield from ((optimizer, part) for part in parts)


def _is_copy(held: Values, before: Values, after: Values) -> bool:
    # One of the weights before the step is made anew at each step, as SAM's is.
    if held.shape != after.shape or np.array_equal(held, before) or np.array_equal(before, after):
        return False
    # Weights that began at zero are their own first step, and a velocity is a copy of the step.
    with np.errstate(all="ignore"):
        if np.linalg.norm(held - (after - before)) <= np.linalg.norm(held - after):
            return False
    return _is_near(held, after) or np.array_equal(held, after)


def _is_from_before_join(held: Values, own: Values, before: Values) -> bool:
    """Such a copy may be far from the run's weights."""
    return held.shape == own.shape and _is_near(held, own) and not _is_near(before, own)


def _is_near(held: Values, weights: Values) -> bool:
    with np.errstate(all="ignore"):
        return len(held) >= FEWEST_VALUES and bool(np.std(held - weights) < NEAR * np.std(weights))
