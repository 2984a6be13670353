"""Which of the steps that torch's hooks announce are the loop's own."""

import functools
from collections.abc import Callable, Mapping
from types import MethodType
from typing import Any
from weakref import WeakSet

import torch
from torch.optim import Optimizer

from headwater.pytorch.model.sampled import plain
from headwater.pytorch.steps.decay import has_torchs_step

uncompiled: Callable[..., Any] = torch.compiler.disable


class Nesting:
    """A step inside another, as when a class calls its parent's, is a part of that one.

    No hook runs after an exception. So an optimizer that may step others gets a guard around its
    `step`, and any other has ended by the time that the next step begins.
    """

    def __init__(self) -> None:
        self.inner: WeakSet[Optimizer] = WeakSet()  # These have stepped inside another's step.
        self._open: list[tuple[Optimizer, bool]] = []  # With whether that step is the loop's.
        self._guarded: WeakSet[Optimizer] = WeakSet()
        self._in_guards = 0

    def enter(self, optimizer: Optimizer, named: Mapping[str, object]) -> bool:
        """Before a step with these arguments: whether it is the loop's."""
        self._drop_failed()
        self.guard(optimizer)
        if self._open:
            self.inner.add(optimizer)
        is_loops = not self._open and not _only_makes_state(optimizer, named)
        self._open.append((optimizer, is_loops))
        return is_loops

    def leave(self, optimizer: Optimizer) -> bool:
        """After that step. One that isn't open had a closure in which another stepped."""
        is_open = bool(self._open) and self._open[-1][0] is optimizer
        return self._open.pop()[1] if is_open else not self._open

    def guard(self, optimizer: Optimizer) -> None:
        if optimizer in self._guarded or not _may_step_others(optimizer):
            return
        self._guarded.add(optimizer)
        own = vars(optimizer).get("step")
        begin, end = uncompiled(self._begin_call), uncompiled(self._end_call)

        @functools.wraps(own or type(optimizer).step)
        def guarded(stepping: Optimizer, *given: Any, **named: Any) -> Any:
            depth = begin(stepping)
            try:
                return (own or MethodType(type(stepping).step, stepping))(*given, **named)
            finally:
                end(depth)

        vars(optimizer)["step"] = MethodType(guarded, optimizer)  # A scheduler expects a method.

    def _begin_call(self, optimizer: Optimizer) -> int:
        """Its first call may have failed before it had a guard."""
        if not self._in_guards and self._open and self._open[0][0] is optimizer:
            self._open.clear()
        self._drop_failed()
        self._in_guards += 1
        return len(self._open)

    def _end_call(self, depth: int) -> None:
        self._in_guards -= 1
        del self._open[depth:]

    def _drop_failed(self) -> None:
        if self._open and not _may_step_others(self._open[-1][0]):
            self._open.pop()


def _may_step_others(optimizer: Optimizer) -> bool:
    has_hooks = optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks
    return bool(has_hooks) or not has_torchs_step(optimizer)


def _only_makes_state(optimizer: Optimizer, named: Mapping[str, object]) -> bool:
    """Before a load, torch's checkpoints and torchtitan's make such a step. It trains nothing."""
    groups = optimizer.param_groups
    if optimizer.state or named != {"closure": None} or any(x.get("lr") for x in groups):
        return False
    gradients = (each.grad for group in groups for each in group["params"])
    return not any(plain(each).any() for each in gradients if each is not None)
