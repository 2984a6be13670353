"""Sees the steps that a loss scaler skips. They run no hook, since no optimizer is called."""

import functools
from types import MethodType
from typing import Any
from weakref import WeakKeyDictionary

from torch.amp.grad_scaler import GradScaler

from headwater.pytorch.steps.optimizers import Optimizers, concerned_by

# For each scaler, the sites that its present step concerns, with their turns before each optimizer.
_steps: WeakKeyDictionary[GradScaler, dict[Optimizers, list[int]]] = WeakKeyDictionary()


def follow_skips(scaling: Any, optimizers: Optimizers, is_alone: bool = True) -> None:
    """For DeepSpeed's and Megatron's optimizers, which have a scaler of their own."""
    step = scaling.step

    @functools.wraps(step)
    def followed(_: object, *given: Any, **named: Any) -> Any:
        turn, found = optimizers.turn, step(*given, **named)
        optimizers.after_scaled_step(turn, is_alone)
        return found

    scaling.step = MethodType(followed, scaling)  # A scheduler expects a method there.


@functools.cache
def follow_scalers(kind: Any = GradScaler) -> None:
    step = kind.step

    @functools.wraps(step)
    def followed(scaler: Any, optimizer: Any, *given: Any, **named: Any) -> Any:
        for each in concerned_by(optimizer) if scaler.is_enabled() else ():
            _follow_updates(scaler.__class__)
            _steps.setdefault(scaler, {}).setdefault(each, []).append(each.turn)
        return step(scaler, optimizer, *given, **named)

    kind.step = followed


@functools.cache
def _follow_updates(kind: Any) -> None:
    """One update follows the steps of all optimizers. FSDP's scaler has a method of its own."""
    update = kind.update

    @functools.wraps(update)
    def followed(scaler: GradScaler, *given: Any, **named: Any) -> Any:
        for each, turns in _steps.pop(scaler, {}).items():
            each.after_scaled_step(turns[0], len(turns) >= len(each.followed))
        return update(scaler, *given, **named)

    kind.update = followed
