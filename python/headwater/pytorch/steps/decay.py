"""The share of each parameter that a step's weight decay took.

Hubs amplify work, and decay must act once, so a site reports its decay. Too large a report makes
the weights grow without bound. The formula is therefore never guessed: it is known for the
optimizer's class, or the loop gives it. journal/decay-is-declared.md has the reasons.
"""

import inspect
import math
from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial
from numbers import Real
from typing import Any, Literal, NamedTuple

import numpy as np
import torch
from torch.optim import Optimizer

from headwater.errors import HeadwaterError
from headwater.pytorch.model.sampled import Values
from headwater.pytorch.steps.edits import Edits

Group = dict[str, Any]
Share = float | torch.Tensor  # A rate may be a tensor on the device.
Formula = Callable[[Group, torch.Tensor], Share] | Literal[0]
DecayOption = Formula | Mapping[type, Formula] | None
Rule = Callable[[Any, Group], Share | Callable[[torch.Tensor], Share]]
Rounding = Literal["nearest", "unbiased"]

CHECK_EVERY_STEPS = 8
# Of the stated decay. Hubs make the weights grow if steps take less, at their usual gain.
LEAST_MOVED = 0.75
# Weights whose gradients cancel their decay grow by less than 1 + LEAST_MOVED while they do.
MOST_GROWTH = 2


def _decoupled(group: Group, applies: object = True) -> Share:
    share: Share = group["lr"] * group["weight_decay"] if applies else 0
    return share


def _of_adam(_: Optimizer, group: Group) -> Share:
    return _decoupled(group, group.get("decoupled_weight_decay"))


def _of_fused_adam(optimizer: Any, group: Group) -> Share:
    return _decoupled(group, optimizer.adam_w_mode)


def _of_scaling_adafactor(optimizer: Any, group: Group) -> Share | Callable[[torch.Tensor], Share]:
    """It may pick a rate of its own for each tensor."""
    if not (decay := group["weight_decay"]):
        return 0
    return lambda each: float(decay * optimizer._get_lr(group, optimizer.state[each]))


def _of_sgd(_: Optimizer, group: Group) -> Share:
    """Its decay is a part of the gradient, and adds up in the momentum."""
    adds_up = 0 < group["momentum"] < 1
    gain: float = (1 - group["dampening"]) / (1 - group["momentum"]) if adds_up else 1
    return _decoupled(group) * gain


# By the package and the class that define `step`. A decay that is added to a gradient, which is
# then normalized, is no fixed share. It stays a part of the work.
KNOWN: dict[str, Rule] = {
    name: rule
    for names, rule in {
        "torch.Adam torch.NAdam torch.RAdam": _of_adam,
        "torch.AdamW torch.Muon torch.Adafactor torch.ASGD": lambda _, group: _decoupled(group),
        "torch.SGD": _of_sgd,
        "torch.Adadelta torch.Adagrad torch.Adamax torch.RMSprop": lambda *_: 0,
        "torch.LBFGS torch.Rprop torch.SparseAdam": lambda *_: 0,
        "transformers.Adafactor": _of_scaling_adafactor,
        "apex.FusedAdam transformer_engine.FusedAdam": _of_fused_adam,
        "deepspeed.FusedAdam deepspeed.DeepSpeedCPUAdam": _of_fused_adam,
    }.items()
    for name in names.split()
}

# Those that the Trainer, Megatron and DeepSpeed make. They step from the weights that they find.
STACKS_PACKAGES = ("apex", "bitsandbytes", "deepspeed", "torchao", "transformer_engine")

# Unless they are fused, these round the decay by itself, so it takes alike from all values.
DECAYS_APART = {f"torch.{x}" for x in ("Adam", "AdamW", "NAdam", "RAdam", "Muon", "Adafactor")}


class Taken(NamedTuple):
    """By one step, off one parameter."""

    share: Share
    is_stated: bool = False  # By the loop's formula.


class Formulas:
    """`decay` and `rounding` are the arguments of `join`."""

    def __init__(self, decay: DecayOption = None, rounding: Rounding | None = None) -> None:
        self.rounding = rounding
        self._stated: Mapping[type, Formula] = (
            {} if decay is None else decay if isinstance(decay, Mapping) else {object: decay}
        )
        for kind, formula in self._stated.items():
            if not isinstance(kind, type) or not (callable(formula) or formula == 0):
                raise HeadwaterError(
                    f"decay= has {formula if isinstance(kind, type) else kind!r:.80}; give a "
                    "function of a group and a parameter, or 0, or a dict of those by the "
                    "optimizer's class"
                )
        if rounding not in (None, "nearest", "unbiased"):
            raise HeadwaterError(f'rounding is {rounding!r}; give "nearest" or "unbiased"')
        if rounding == "unbiased" and not self._stated:
            raise HeadwaterError("rounding= describes the optimizers in decay=; give that too")

    def check(self, optimizer: Optimizer) -> None:
        """Raises unless it is known what a step's decay takes, and that a step keeps merges."""
        optimizer = stepping(optimizer)
        name, stated = type(optimizer).__name__, self._stated_for(optimizer)
        if stated is None and not _known_rule(optimizer) and not _is_known_undecayed(optimizer):
            raise HeadwaterError(
                f"Headwater doesn't know the step of {name}, so read it. If it computes the "
                "weights from its own sums or copies, it would undo the other sites' work, and "
                "can't be used. Otherwise give headwater.join or HeadwaterCallback "
                f"decay={{{name}: 0}} if it has no decoupled weight decay. If it has, give the "
                f"share of a parameter that a step takes, as decay={{{name}: lambda group, "
                'parameter: ...}. AdamW\'s is group["lr"] * group["weight_decay"]. A wrong share '
                "can ruin the model"
            )
        trained = (each for group in optimizer.param_groups for each in group["params"])
        if stated and not self.rounding and any(each.itemsize < 4 for each in trained):
            raise HeadwaterError(
                f"{name} trains parameters of 16 bits, whose rounding can drop a step's weight "
                'decay. Give headwater.join rounding="unbiased" if it rounds stochastically or '
                'keeps a Kahan sum, and rounding="nearest" otherwise'
            )

    def check_rounding(self, optimizer: Optimizer, group: Group, narrow: str) -> None:
        """Raises if no one share describes the decay of `narrow`, a shared tensor of 16 bits.

        The rate doesn't count, since a schedule may take it anywhere.
        """
        optimizer = stepping(optimizer)
        rule = _known_rule(optimizer) if self._stated_for(optimizer) is None else None
        rounds_once = group.get("fused") or _step_of(optimizer) not in DECAYS_APART
        if rule and rounds_once and rule(optimizer, group | {"lr": 1}):
            name = type(optimizer).__name__
            unfused = (
                "Or make the optimizer with fused=False, which in a Trainer is "
                'optim="adamw_torch". Rounding then drops a small decay, as it does alone. '
            ) * _step_of(optimizer).startswith("torch.Adam")
            raise HeadwaterError(
                f"{name} rounds its weight decay together with its update into {narrow!r}, which "
                "has 16 bits. Only values that move keep that decay, so the site can't report it, "
                "and hubs would make it act several times. Train fp32 parameters under autocast, "
                f"or set weight_decay=0. {unfused}To accept the stronger decay, give "
                f"decay={{{name}: 0}} to headwater.join or HeadwaterCallback"
            )

    def of(self, optimizer: Optimizer, group: Group) -> Callable[[torch.Tensor], Taken]:
        """What the step that has just been made took off each parameter of that group."""
        optimizer = stepping(optimizer)
        if stated := self._stated_for(optimizer):
            return lambda parameter: Taken(_checked(stated(group, parameter)), is_stated=True)
        rule = _known_rule(optimizer) if stated is None else None
        share = rule(optimizer, group) if rule else 0
        return lambda parameter: Taken(share(parameter) if callable(share) else share)

    def _stated_for(self, optimizer: Optimizer) -> Formula | None:
        return next((self._stated[x] for x in type(optimizer).__mro__ if x in self._stated), None)


class Decay:
    """What a site's steps took and the library hasn't heard of, by the index of the parameter."""

    def __init__(self, edits: Edits, rounding: Rounding | None) -> None:
        self._edits, self._is_unbiased = edits, rounding == "unbiased"
        self._sums: dict[bool, Counter[int]] = {}  # By whether the rounding has no bias.
        self._stated: dict[int, float] = {}  # Of each parameter's last step.
        self._doubted_from: dict[int, float] = {}  # The size at which steps began to fall short.

    def add(self, step: Mapping[int, Taken]) -> None:
        """Shares that are tensors are read together, and on a device a step late."""
        tensors = {id(x.share): x.share for x in step.values() if torch.is_tensor(x.share)}
        use = partial(self._use, step, list(tensors))
        if tensors:
            device = max((each.device for each in tensors.values()), key=lambda x: x.type != "cpu")
            shares = [x.detach().reshape(1).to(device, non_blocking=True) for x in tensors.values()]
            self._edits.readings.read(torch.cat(shares), use)
        else:
            use(np.zeros(0))

    def take(self) -> dict[bool, Counter[int]]:
        sums, self._sums = self._sums, {}
        return sums

    def check(self, optimizer: Optimizer, steps: int, trained: Mapping[int, Taken]) -> None:
        """Raises if steps keep moving a parameter by less than its stated decay, and it grows."""
        edits = self._edits
        for index in trained.keys() & self._stated.keys() if steps % CHECK_EVERY_STEPS == 0 else ():
            before, after = (edits.sampler.of(index, each) for each in edits.last_step)
            size, moved = math.hypot(*before), math.dist(before, after)
            least = 0 if self._is_unbiased else torch.finfo(edits.parameters[index].found.dtype).eps
            if self._stated[index] < least or not moved < LEAST_MOVED * self._stated[index] * size:
                self._doubted_from.pop(index, None)
            elif size > MOST_GROWTH * self._doubted_from.setdefault(index, size):
                raise HeadwaterError(
                    f"decay= says that a step of {type(optimizer).__name__} takes "
                    f"{self._stated[index]:.3g} of {edits.parameters[index].name!r}, but whole "
                    f"steps move it by only {moved / size:.3g}, and that has made it grow. Correct "
                    "the formula, and go back to an earlier version with `headwater restore`"
                )

    def _use(self, step: Mapping[int, Taken], tensors: list[int], values: Values) -> None:
        read = dict(zip(tensors, values.tolist(), strict=True))
        for index, (share, is_stated) in step.items():
            share = read.get(id(share), share)
            if is_stated:
                self._stated[index] = float(_checked(share))
            if share > 0:
                self._sums.setdefault(is_stated and self._is_unbiased, Counter())[index] += share


def has_torchs_step(optimizer: Optimizer) -> bool:
    return _step_of(optimizer).startswith("torch.") and _step_of(optimizer) in KNOWN


def stepping(optimizer: Optimizer) -> Optimizer:
    """The one inside ZeroRedundancyOptimizer has the rule."""
    is_zero = any(kind.__name__ == "ZeroRedundancyOptimizer" for kind in type(optimizer).__mro__)
    return getattr(optimizer, "optim", optimizer) if is_zero else optimizer


def _known_rule(optimizer: Optimizer) -> Rule | None:
    return KNOWN.get(_step_of(optimizer))


def _step_of(optimizer: Optimizer) -> str:
    """A subclass has its parent's only if it has no `step` of its own."""
    step = inspect.unwrap(type(optimizer).step)
    return f"{step.__module__.partition('.')[0]}.{step.__qualname__.partition('.')[0]}"


def _is_known_undecayed(optimizer: Optimizer) -> bool:
    has_decay = any(group.get("weight_decay") for group in optimizer.param_groups)
    return not has_decay and _step_of(optimizer).partition(".")[0] in STACKS_PACKAGES


def _checked(share: Share) -> Share:
    is_tensor = isinstance(share, torch.Tensor) and share.numel() == 1
    if not is_tensor and not (isinstance(share, Real) and 0 <= share <= 1):
        raise HeadwaterError(f"decay= gave {share!r:.80} for a step; give one share from 0 to 1")
    return share
