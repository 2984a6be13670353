"""Finds setups in which a merge wouldn't stay merged or work wouldn't arrive."""

import inspect
import itertools
import logging
import math
import traceback
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.distributed.tensor import DTensor
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle, unserializable_hook

from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.edits import Edits
from headwater.pytorch.holdings import Holding
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.samples import Sampler, Values, spread_over
from headwater.pytorch.tensors import Inventory, Role

FEWEST_VALUES = 16  # Fewer could be near by chance.
MOST_UNSEEN_STEPS = 8  # SAM and its like move the weights a few times within one step.
LONGEST_PROBE = 256  # Backward passes on other weights, as for a measure of sharpness.
SEARCH_STEPS = 4
LEAST_RISE = 0.005  # Of the rate in a step. A slower search would take thousands.
LEAST_SWEEP = 300  # Times the rate that it began with.
LEAST_RETURNED_SWEEP = 10  # The same, for one whose end is a load of its first weights.
# The searches of torch-lr-finder, fastai and Lightning, which may be linear.
SEARCHERS = ("range_test", "lr_find", "_lr_find")
RUINOUS_STEP = 0.03  # Of the weights.
ROUNDING = torch.finfo(torch.bfloat16).eps  # Of a master, on its way into the model.
SMALLEST = torch.finfo(torch.float16).smallest_normal


class UnseenSteps:
    """Counts the backward passes since the last optimizer step that met other weights."""

    def __init__(self, edits: Edits) -> None:
        watched = [each for each in edits.parameters if each.parameter.requires_grad][-1]
        self._edits, self._name, self._weights = edits, watched.name, watched.parameter
        self._last: torch.Tensor | None = None
        self._count: torch.Tensor | int = 0  # It stays on the device, so few passes have to wait.
        self._passes = 0
        # Only the first kind of hook sees autograd.grad, and FSDP runs only the second.
        register: Callable[..., RemovableHandle] = self._weights.register_hook
        if isinstance(self._weights, DTensor):
            register = self._weights.register_post_accumulate_grad_hook
        hook = unserializable_hook(lambda _: self._on_pass())  # type: ignore[no-untyped-call]
        self.close = register(hook).remove

    def forget(self) -> None:
        self._count, self._last, self._passes = 0, None, 0

    def check(self, most: int = MOST_UNSEEN_STEPS) -> None:
        """A loop that has put its weights back was only probing them."""
        if (count := self._count) > most and not self._edits.are_as_left():
            raise HeadwaterError(
                f"{self._name!r} was trained for {int(count)} steps that no torch optimizer made "
                "on it, so they can't be sent; train the parameters through optimizer.step()"
            )

    def _on_pass(self) -> None:
        now = spread_over(self._weights).nan_to_num()
        if self._last is not None:
            self._count = self._count + (now != self._last).any()
        self._last = now
        self._passes += 1
        if self._passes % LONGEST_PROBE == 0:  # No step may ever come to raise it.
            self.check(LONGEST_PROBE // 2)


class _Point(NamedTuple):
    rate: float
    weights: Values
    version: int


@dataclass
class _Rates:
    rise: list[_Point] = field(default_factory=list)  # Where it began, and its latest step.
    recent: deque[float] = field(default_factory=lambda: deque(maxlen=SEARCH_STEPS))
    highest: float = 0
    swept_from: float = math.inf


class RateSearches:
    """A search for the learning rate ends in ruined weights, and no load takes its steps back."""

    def __init__(self, edits: Edits) -> None:
        self._edits = edits
        # By an optimizer's kind and first parameter. A search may make a new one for each rate.
        self._rates: dict[tuple[type, int], _Rates] = defaultdict(_Rates)

    def check(self, optimizer: Optimizer, version: int) -> None:
        """A search multiplies the rate at each step, or tries a higher one from the same start.

        A warm-up may multiply it too, but stops before the steps are ruinous.
        """
        group = optimizer.param_groups[0]
        if not isinstance(rate := group.get("lr"), float | int) or rate <= 0 or not group["params"]:
            return
        rates = self._rates[type(optimizer), id(group["params"][0])]
        self._warn_of_return(rates, _Point(rate, self._edits.latest, version))
        is_named = rate not in rates.recent and _is_in_searcher()
        was_steady = rates.recent.count(rates.highest) == SEARCH_STEPS
        is_retry = bool(self._edits.change) and was_steady and rate >= 2 * rates.highest
        rates.recent.append(rate)
        rates.highest = max(rates.highest, rate)
        rises = [math.log(late / early) for early, late in itertools.pairwise(rates.recent)]
        if not rises or not LEAST_RISE < max(rises) < 1.001 * min(rises):
            rates.swept_from = rate
        is_sweep = rate > max(LEAST_SWEEP * rates.swept_from, _base_rate(group))
        is_sweep = is_sweep and len(rises) == SEARCH_STEPS - 1 and self._is_ruinous()
        if is_named or is_retry or is_sweep:
            raise HeadwaterError(
                f"the learning rate rose to {rate:.3g} as in a search for it, and every step on a "
                "joined model goes to the run. Search before headwater.join, or on a "
                "copy.deepcopy of the model. If this is a warm-up, give the optimizer its peak "
                "rate and scale that with a scheduler"
            )

    def _warn_of_return(self, rates: _Rates, now: _Point) -> None:
        """A load of the weights that a rise began with ends a search, or rolls a warm-up back."""
        first, last = rates.rise or (now, now)
        rates.rise = [first if now.rate > last.rate else now, now]
        if not self._edits.change or last.rate < LEAST_RETURNED_SWEEP * first.rate:
            return
        if math.dist(now.weights, first.weights) < math.dist(now.weights, last.weights) / 10:
            say(
                logging.WARNING,
                f"the learning rate rose to {last.rate:.3g}, and the load after it can't take "
                "those steps out of the run. If that was a search for the rate, it began at "
                f"version {first.version}: go back with `headwater restore`, or start again",
            )

    def _is_ruinous(self) -> bool:
        """Biases and the gains of norms would blur the weights' size."""
        edits = self._edits
        every = range(len(edits.parameters))
        judged = [at for at in every if edits.parameters[at].found.ndim > 1] or every
        size = math.hypot(*(math.hypot(*edits.sampler.of(at, edits.latest)) for at in judged))
        return math.hypot(*map(edits.judge.usual, judged)) > RUINOUS_STEP * size


def _is_in_searcher() -> bool:
    frames = traceback.walk_stack(inspect.currentframe())
    return any(frame.f_code.co_name in SEARCHERS for frame, _ in frames)


def _base_rate(group: dict[str, Any]) -> float:
    """A warm-up approaches it from below. A base of 1 is only a factor."""
    base = float(group.get("initial_lr", 1))
    return base if base < 1 else 0


class Masks:
    """Float buffers of zeros and ones. An average of their changes would be no mask.

    A zero may become a one, as in a count or a flag. Sites that make no other change all agree.
    """

    def __init__(self, inventory: Inventory) -> None:
        self._masks = {
            tensor: tensor.value == 1
            for tensor in inventory.having(Role.STATISTIC)
            if tensor.value.numel() >= FEWEST_VALUES and not inventory.is_named_buffer(tensor)
            if _is_mask(tensor.value)
        }

    def check(self) -> None:
        flags = [(tensor.value != mask).any() for tensor, mask in self._masks.items()]
        for tensor in list(itertools.compress(self._masks, flags)):
            if not _is_mask(tensor.value):
                del self._masks[tensor]  # A statistic that only began at zero or one.
            elif (tensor.value >= self._masks[tensor]).all():
                self._masks[tensor] = tensor.value == 1
            else:
                raise HeadwaterError(
                    f"the loop changed the mask {tensor.name!r}, and the sites' average would be "
                    "no mask. Prune before headwater.join, in a new run. Or pass "
                    f"local=[{tensor.name!r}] to keep it here, or buffers= to average it anyway"
                )

    def after_writing(self) -> None:
        """The run may take a one back, as by a restore."""
        self._masks = {tensor: tensor.value == 1 for tensor in self._masks}


def _is_mask(tensor: torch.Tensor) -> bool:
    return not isinstance(tensor, DTensor) and bool((tensor == tensor.bool()).all())


class Masters:
    """An optimizer that has replaced its masters, as in a load, trains ones that no one reads."""

    def __init__(self, edits: Edits) -> None:
        self._readings = edits.readings
        self._tensors = [each for each in edits.parameters if each.copy is not None]
        self._samplers = Sampler(), Sampler()
        self._are_dead = False

    def before_step(self) -> None:
        if self._tensors:
            self._before = self._gather()

    def after_step(self) -> None:
        if not self._tensors:
            return
        (old_masters, old_copies), (masters, copies) = self._before, self._gather()
        is_apart = ((copies - masters).abs() > ROUNDING * masters.abs() + SMALLEST).any()
        are_dead = is_apart & (copies != old_copies).any() & (masters == old_masters).all()
        self._readings.read(are_dead[None], self._use)
        if self._are_dead:
            raise HeadwaterError(
                f"{self._tensors[0].name!r} was trained, but not its master. If the optimizer's "
                "load_state_dict replaces its masters, load it before headwater.join"
            )

    def _use(self, flag: Values) -> None:
        self._are_dead |= bool(flag.any())

    def _gather(self) -> tuple[torch.Tensor, torch.Tensor]:
        return (
            self._samplers[0].gather([each.found for each in self._tensors]),
            self._samplers[1].gather([each.rounded for each in self._tensors]),
        )


def check_replicas(ranks: Ranks, holdings: list[Holding], edits: Edits) -> None:
    """Ranks that have the same piece of a plain tensor must agree, since each sends only a part."""
    if ranks.count == 1:
        return
    index_of = {parameter: index for index, parameter in enumerate(edits.parameters)}
    ours, led = {}, {}
    for holding in holdings:
        index = index_of.get(holding.tensor)
        if holding.replicas and index is not None and not isinstance(holding.tensor.found, DTensor):
            key = holding.spec.name, holding.piece, holding.tensor.first, holding.local.numel()
            ours[key] = index, edits.sampler.of(index, edits.latest)
            if holding.replicas.rank() == 0:
                led[key] = ranks.rank, ours[key][1]
    firsts = {key: first for theirs in ranks.gather(led) for key, first in theirs.items()}
    apart = [
        (key[0], firsts[key][0])
        for key, (index, values) in ours.items()
        if np.linalg.norm(values - firsts[key][1]) > edits.judge.usual(index) / 2
    ]
    if (rank := ranks.most(ranks.rank + 1 if apart else 0) - 1) >= 0:
        name, first = ranks.first_ranks(apart, rank)[0]
        raise HeadwaterError(
            f"{name!r} differs between ranks {first} and {rank}. Plain tensors of one name must be "
            "the same, as under DDP. If they are shards, or of different stages, declare them in "
            "places=. For ranks that train apart, give each its own group="
        )
