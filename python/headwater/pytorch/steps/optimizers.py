"""Follows every optimizer that steps the model, whenever it was made."""

import functools
import os
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Any, NamedTuple, Protocol
from weakref import WeakKeyDictionary

import torch
from torch.optim import Optimizer
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)

from headwater.errors import HeadwaterError
from headwater.pytorch.model.sampled import plain
from headwater.pytorch.model.tensors import Inventory, ModelTensor, Role
from headwater.pytorch.steps.decay import Formulas, Taken
from headwater.pytorch.steps.nesting import Nesting, uncompiled

MOMENT_TYPES = (torch.float64, torch.float32, torch.bfloat16, torch.float16)
ADAMS = (torch.optim.Adam, torch.optim.AdamW)
BEGIN_ABOVE_ZERO = (torch.optim.ASGD, torch.optim.LBFGS, torch.optim.NAdam, torch.optim.Rprop)

Gradients = dict[int, torch.Tensor]  # Those that a step used, by the id of the parameter.


class Follower(Protocol):
    def before_step(self, optimizer: Optimizer) -> None: ...
    def before_writing(self, optimizer: Optimizer) -> None: ...
    def after_step(self, optimizer: Optimizer) -> None: ...
    def after_skipped_step(self, is_sure: bool) -> None: ...


class Turn(NamedTuple):
    """Where an optimizer's step stands among the site's steps."""

    repeats: bool  # It shows that a site's step was over before it.
    ends: bool
    is_late: bool  # It belongs to a site's step that has been counted.


@dataclass
class _Seen:
    parameters: list[int] = field(default_factory=list)  # Their ids, to notice a new group.
    tensors: list[list[ModelTensor]] = field(default_factory=list)  # Those in each parameter.
    steps_model: bool = False
    steps: int = 0
    last_turn: int = 0
    # Within a step, by id: each gradient, and the count of writes that its parameter had before.
    gradients: dict[int, tuple[torch.Tensor, int]] = field(default_factory=dict)


class Optimizers:
    def __init__(
        self,
        inventory: Inventory,
        given: list[object],
        formulas: Formulas | None = None,
        last_stepped: torch.Tensor | None = None,
    ) -> None:
        """If a stack gives `last_stepped`, only a step on that tensor ends the site's step."""
        self.formulas = formulas or Formulas()
        self.is_in_closure = False
        self._given = given
        self._inventory = inventory
        self._index = {tensor: at for at, tensor in enumerate(inventory.having(Role.PARAMETER))}
        self._seen: WeakKeyDictionary[Optimizer, _Seen] = WeakKeyDictionary()
        self._order: WeakKeyDictionary[Optimizer, _Seen] = WeakKeyDictionary()
        self.nesting = Nesting()
        self._last_stepped = last_stepped
        self._turn = 0
        self._latest: tuple[_Seen, int] | None = None  # That turn's, and autograd's count after it.
        self._ended_at = 0  # The last turn of the site's last step.
        self._ended: set[int] = set()  # The parameters of a site's step that has just been counted.
        for optimizer in [each for outer in given for each in _innermost(outer)]:
            if self._look_at(optimizer).steps_model:
                self._order[optimizer] = self._seen[optimizer]
                self.nesting.guard(optimizer)
        if not self._order and given:
            raise HeadwaterError(
                "the optimizer holds none of this model's parameters; make it from "
                "model.parameters() after the model is copied or sharded"
            )

    @property
    def followed(self) -> list[Optimizer]:
        return list(self._order)

    @property
    def turn(self) -> int:
        """It grows with each step of any of them."""
        return self._turn

    def after_scaled_step(self, turn_before: int, had_all: bool = True) -> None:
        """Unless the scaler had all of the optimizers, others may yet train its batches."""
        if had_all:  # Any of them may have been skipped, but their iteration is over.
            self._latest = None
        if self._turn == turn_before and (follower := _listeners.get(self)):
            follower.after_skipped_step(had_all)

    def listen(self, follower: Follower) -> None:
        _hook_all_optimizers()
        _listeners[self] = follower

    def close(self) -> None:
        _listeners.pop(self, None)

    def concerns(self, optimizer: Optimizer) -> bool:
        return self._look_at(optimizer).steps_model

    def check_decay(self, optimizer: Optimizer) -> None:
        """Comes before each step."""
        self.formulas.check(optimizer)
        for group in optimizer.param_groups:
            narrow = (each for each in group["params"] if each.itemsize < 4)
            held = (tensor for each in narrow for tensor in self._inventory.within(each))
            # One with an fp32 master is shared as that.
            if shared := next((x for x in held if x in self._index and x.found.itemsize < 4), None):
                self.formulas.check_rounding(optimizer, group, shared.name)

    def check_iteration(self, optimizer: Optimizer, is_step_open: bool) -> None:
        """Comes before a step outside a block, which may be counted with the one before it."""
        seen, before = self._seen[optimizer], self._before_a_pass()
        earlier = takewhile(lambda each: each is not seen, self._order.values())
        if not any(each is before for each in earlier):
            return
        trained = (self._index.get(tensor) for held in seen.tensors for tensor in held)
        if is_step_open or self._ended.isdisjoint(trained):
            raise HeadwaterError(
                "a forward pass came between the steps of two optimizers. They may be one "
                "iteration, as in a GAN, or two, as with an optimizer for each task. Put each "
                "iteration's steps in one block: `with site.training():`"
            )

    def involved_in(self, optimizer: Optimizer) -> list[object]:
        """All that may hold state for its step."""
        return [optimizer, *self._given, *self.nesting.inner]

    def take_turn(self, optimizer: Optimizer, trained: set[int]) -> Turn:
        """A site's step is over when no optimizer is due that comes later in the order.

        One is due if it has stepped since this one last did, so any of them may sit out. One that
        is back from that steps after the site's step was counted, so its work goes with the next.
        """
        seen = self._order.setdefault(optimizer, self._seen[optimizer])
        if self._last_stepped is not None:
            seen.steps += 1
            self._turn += 1
            return Turn(False, id(self._last_stepped) in seen.parameters, False)
        order = list(self._order.values())
        place = next(at for at, each in enumerate(order) if each is seen)
        is_due = any(each.last_turn >= seen.last_turn for each in order[place + 1 :])
        before = self._before_a_pass()
        passed = [seen, *(each for each in order[place + 1 :] if each is before)]
        repeats = any(each.last_turn > self._ended_at for each in passed)
        follows = any(each.last_turn == self._turn for each in order[:place])
        is_back = follows and bool(self._ended) and self._ended.isdisjoint(trained)
        ends = not (is_due or is_back)
        self._latest = seen, _operations_recorded()
        self._ended = trained if ends else self._ended | trained if is_back else set()
        if ends or is_back:
            self._ended_at = self._turn + 1
        elif repeats:
            self._ended_at = self._turn
        self._turn += 1
        seen.last_turn = self._turn
        seen.steps += 1
        return Turn(repeats, ends, is_back)

    def steps_of(self, optimizer: Optimizer) -> int:
        return self._seen[optimizer].steps

    def note_gradients(self, optimizer: Optimizer) -> None:
        """Before it writes. The step or one of its hooks may clear them."""
        self._seen[optimizer].gradients = {
            id(each): (gradient, each._version)
            for group in optimizer.param_groups
            for each in group["params"]
            if (gradient := each.grad) is not None
        }

    def take_gradients(self, optimizer: Optimizer) -> Gradients:
        """One that is gone counts if its parameter was written to, since a hook may skip it."""
        noted, self._seen[optimizer].gradients = self._seen[optimizer].gradients, {}
        found: Gradients = {}
        for group in optimizer.param_groups:
            # A fused step counts no write.
            is_sure = group.get("fused") and not optimizer._optimizer_step_pre_hooks
            for each in group["params"]:
                if (gradient := each.grad) is not None:
                    found[id(each)] = gradient
                elif id(each) in noted and (is_sure or noted[id(each)][1] != each._version):
                    found[id(each)] = noted[id(each)][0]
        return found

    def stepped(self, optimizer: Optimizer, gradients: Gradients) -> dict[int, Taken]:
        """The indexes of the parameters that had a gradient, each with its weight decay."""
        decays: dict[int, Taken] = {}
        tensors = iter(self._seen[optimizer].tensors)
        for group in optimizer.param_groups:
            decay_of = self.formulas.of(optimizer, group)
            for parameter, held in zip(group["params"], tensors, strict=False):
                if id(parameter) not in gradients:
                    continue
                if indexes := [self._index[tensor] for tensor in held if tensor in self._index]:
                    decays |= dict.fromkeys(indexes, decay_of(parameter))
                elif not held and not self._inventory.is_local("", parameter):
                    raise HeadwaterError(
                        f"the optimizer also trains a tensor of shape {list(parameter.shape)} that "
                        "isn't in the model. Put it in the module that you give to headwater.join, "
                        "or pass the tensor in local=. If it is a master copy, pass it in masters="
                    )
        return decays

    def mend(self, on_any_rank: Callable[[int], int]) -> bool:
        """After a refusal. A moment that isn't finite would spoil the clean weights again.

        Returns whether any rank's optimizers have begun anew.
        """
        states = [
            (optimizer, parameter, state)
            for optimizer in {*self._order, *self.nesting.inner}
            for parameter, state in optimizer.state.items()
        ]
        ruined = [_is_ruined(parameter, state) for _, parameter, state in states]
        # Stacks save one count of Adam's steps for all parameters.
        is_any_ruined = on_any_rank(any(ruined))
        for (optimizer, _, state), is_ruined in zip(states, ruined, strict=True):
            if is_ruined or (is_any_ruined and type(optimizer) in ADAMS):
                _begin_anew(optimizer, state)
        return bool(is_any_ruined)

    def _before_a_pass(self) -> _Seen | None:
        """The last to step, if a forward pass has come since. A backward pass may recompute one."""
        if not self._latest or torch._C._current_graph_task_id() != -1:
            return None
        seen, operations = self._latest
        return seen if operations != _operations_recorded() else None

    def _look_at(self, optimizer: Optimizer) -> _Seen:
        seen = self._seen.setdefault(optimizer, _Seen())
        groups = [] if _parts_of(optimizer) else optimizer.param_groups  # Its parts know the rates.
        parameters = [each for group in groups for each in group["params"]]
        if (ids := list(map(id, parameters))) != seen.parameters:
            if not all(map(self._inventory.within, parameters)):
                self._inventory.refresh()
            seen.parameters, seen.tensors = ids, list(map(self._inventory.within, parameters))
            seen.steps_model = any(x.role is not Role.LOCAL for held in seen.tensors for x in held)
        return seen


_listeners: dict[Optimizers, Follower] = {}
os.register_at_fork(after_in_child=_listeners.clear)  # A child has none of the library's threads.


@functools.cache
def _hook_all_optimizers() -> None:
    """Once for the process, since torch's hooks may not change while another thread runs them."""
    register_optimizer_step_pre_hook(uncompiled(_before_step))
    register_optimizer_step_post_hook(uncompiled(_after_step))


def concerned_by(optimizer: Optimizer) -> list[Optimizers]:
    parts = _parts_of(optimizer) or [optimizer]
    return [each for each in _listeners.copy() if any(map(each.concerns, parts))]


def _concerned(optimizer: Optimizer) -> list[Optimizers]:
    return [each for each in _listeners.copy() if each.concerns(optimizer)]


def _before_step(optimizer: Optimizer, given: Any, named: Any) -> tuple[Any, Any] | None:
    """A closure makes the step's passes, so the library's work may go on until it returns."""
    concerned = [each for each in _concerned(optimizer) if each.nesting.enter(optimizer, named)]
    followers = [_listeners[each] for each in concerned if each in _listeners]
    for follower in followers:
        follower.before_step(optimizer)
    closure = named.get("closure", given[1] if len(given) > 1 else None)

    def announce(result: object = None) -> object:
        while followers:
            followers.pop().before_writing(optimizer)
        return result

    if not followers or not callable(closure):
        announce()
        return None

    @uncompiled
    def mark(is_in_closure: bool) -> None:
        for each in concerned:
            each.is_in_closure = is_in_closure

    @functools.wraps(closure, updated=())
    def wrapped(*given: object, **named: object) -> object:
        mark(True)
        try:
            result = closure(*given, **named)
        finally:
            mark(False)
        return then(result)

    then = uncompiled(announce)
    if "closure" in named:
        return given, named | {"closure": wrapped}
    return (given[0], wrapped, *given[2:]), named


def _after_step(optimizer: Optimizer, *_: object) -> None:
    for each in _concerned(optimizer):
        if each.nesting.leave(optimizer) and (follower := _listeners.get(each)):
            follower.after_step(optimizer)


def _operations_recorded() -> int:
    """By autograd, in this thread."""
    return torch._C._autograd._get_sequence_nr()


def _is_quantized(state: dict[str, Any]) -> bool:
    """Such a moment can't be read or mended. Its optimizer will make another."""
    return any(plain(each).dtype != each.dtype for each in tensors_in(state))


def _floats_in(state: dict[str, Any]) -> list[torch.Tensor]:
    """plain() would copy a sparse one."""
    held = (each._values() if each.is_sparse else plain(each) for each in tensors_in(state))
    return [each for each in held if each.dtype in MOMENT_TYPES]


def _is_ruined(parameter: torch.Tensor, state: dict[str, Any]) -> bool:
    telling = [plain(parameter)] if _is_quantized(state) else _floats_in(state)
    return not all(each.isfinite().all() for each in telling)


def _begin_anew(optimizer: Optimizer, state: dict[str, Any]) -> None:
    """The count of steps goes too: Adam corrects for empty moments only while that is low."""
    if _is_quantized(state) or type(optimizer) in BEGIN_ABOVE_ZERO:
        state.clear()
    for each in _floats_in(state):  # A checkpoint needs the keys, and a constructor may make them.
        each.zero_()
    for counter in state, *optimizer.param_groups:  # Fused Adams count in their groups.
        if isinstance(counter.get("step"), int):
            counter["step"] = 0


def was_skipped(optimizer: Optimizer) -> bool:
    """GradScaler leaves it to a fused optimizer to skip the step, and gives it this flag."""
    return bool(getattr(optimizer, "found_inf", False))


def tensors_in(thing: object, depth: int = 4) -> Iterator[torch.Tensor]:
    if isinstance(thing, torch.Tensor):
        yield thing
    elif depth and isinstance(thing, Mapping | list | tuple):
        for each in thing.values() if isinstance(thing, Mapping) else thing:
            yield from tensors_in(each, depth - 1)


def _innermost(optimizer: object) -> list[Optimizer]:
    """Accelerate and Lightning wrap the optimizer that runs the hooks, and torchtitan several."""
    if hasattr(optimizer, "optimizer"):
        return _innermost(optimizer.optimizer)
    if parts := _parts_of(optimizer):
        return [each for part in parts for each in _innermost(part)]
    if not isinstance(optimizer, Optimizer):
        raise HeadwaterError(f"optimizer is a {type(optimizer).__name__}; give a torch optimizer")
    return [optimizer]


def _parts_of(optimizer: object) -> list[Any]:
    parts = getattr(optimizer, "__dict__", {}).get("optimizers")
    return list(parts) if isinstance(parts, list | tuple) else []
