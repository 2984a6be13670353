"""Moves learning-rate schedulers to a given step, also after the loop has stepped them past it."""

import copy
import math
import warnings
from collections.abc import Iterator
from typing import Any

import torch
from torch.optim.lr_scheduler import ChainedScheduler, LRScheduler, ReduceLROnPlateau

from headwater.clock import Lead
from headwater.errors import HeadwaterError

SCHEDULED_KEYS = ("lr", "momentum", "betas")
LEAD_KEY = "headwater_lead"  # A scheduler's state_dict has all of its attributes.

State = list[tuple[dict[str, Any], dict[str, Any]]]  # Places, each with the values that it had.


class Schedulers:
    """A scheduler, a wrapper like Accelerate's, or several, as in torchtitan's container."""

    def __init__(self, given: object) -> None:
        self._each = list(_unwrap(given))
        self.key = tuple((id(each), stride) for each, stride in self._each)
        self._undo: State = []
        self._undo_step = math.inf

    @property
    def step(self) -> int:
        return max((_count(each) // stride for each, stride in self._each), default=0)

    @property
    def noted(self) -> Lead | None:
        notes = (vars(each).get(LEAD_KEY) for each, _ in self._each)
        return next((Lead(*note) for note in notes if note), None)

    def note(self, lead: Lead) -> None:
        for each, _ in self._each:
            vars(each)[LEAD_KEY] = tuple(lead)  # torch.load takes no class of ours.

    def move_to(self, step: int) -> None:
        """A scheduler can't step backwards, so one that is ahead gets its earlier state back.

        If that would take back the loop's own change to a rate, it stays one step ahead instead.
        """
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Detected call of `lr_scheduler.step")
            is_ahead = self.step > max(step, self._undo_step)
            if is_ahead and not (step == self._undo_step and self._was_rate_changed()):
                _restore(self._undo)
            self._advance_to(step)
        self._undo, self._undo_step = self._state(), self.step

    def _advance_to(self, step: int) -> None:
        for scheduler, stride in self._each:
            for _ in range(_count(scheduler), min(step * stride, _last_step(scheduler))):
                _step(scheduler)

    def _was_rate_changed(self) -> bool:
        """Whether the loop's last step left other rates than the schedulers alone would have.

        It makes that step once more, so it asks only torch's own, whose whole state is known.
        """
        are_torchs = all(type(part).__module__.startswith("torch.") for part in self._all_parts())
        if not are_torchs or (step := self.step) != self._undo_step + 1:
            return False
        left, rates = self._state(), _rates_of(self._all_parts())
        _restore(self._undo)
        self._advance_to(step)
        is_changed = self.step == step and _rates_of(self._all_parts()) != rates
        _restore(left)
        return is_changed

    def _all_parts(self) -> list[Any]:
        return [part for scheduler, _ in self._each for part in _parts(scheduler)]

    def _state(self) -> State:
        parts = self._all_parts()
        return [(vars(part), dict(vars(part))) for part in parts] + [
            (group, {key: copy.deepcopy(group[key]) for key in SCHEDULED_KEYS if key in group})
            for group in _groups_of(parts)
        ]


def _unwrap(given: Any, stride: int = 1) -> Iterator[tuple[Any, int]]:
    """Each scheduler, with the steps that it makes for one of the optimizer."""
    if isinstance(given, ReduceLROnPlateau):
        raise HeadwaterError("ReduceLROnPlateau follows a metric, so it has no step to catch up")
    if isinstance(given, list | tuple):
        for each in given:
            yield from _unwrap(each, stride)
    elif isinstance(given, ChainedScheduler) or "last_epoch" in getattr(given, "__dict__", ()):
        yield given, stride
    elif hasattr(given, "schedulers"):
        yield from _unwrap(list(given.schedulers), stride)
    elif hasattr(given, "scheduler"):
        yield from _unwrap(given.scheduler, stride * _stride_of(given))
    else:
        raise HeadwaterError(
            f"a {type(given).__name__} is no torch scheduler; call catch_up() without it, and set "
            "the rate from the step that it returns"
        )


def _stride_of(wrapper: Any) -> int:
    """Accelerate steps a scheduler once for each process, unless they split one batch."""
    if not getattr(wrapper, "step_with_optimizer", False) or wrapper.split_batches:
        return 1
    from accelerate.state import AcceleratorState  # type: ignore[import-untyped]

    return int(AcceleratorState().num_processes)


def _step(scheduler: Any) -> None:
    """One that has ended may stop counting. Any other would be stepped again at every call."""

    def position() -> list[object]:
        parts = list(_parts(scheduler))
        return [*(getattr(part, "last_epoch", None) for part in parts), *_rates_of(parts)]

    count, before = _count(scheduler), position()
    scheduler.step()
    if _count(scheduler) <= count and position() != before:
        raise HeadwaterError(
            f"{type(scheduler).__name__} made a step that its last_epoch doesn't count, so it "
            "can't follow the run. Use torch's SequentialLR for a warm-up, or call catch_up() "
            "without it, and set the rate from the step that it returns"
        )


def _parts(scheduler: Any, *outer: object) -> Iterator[Any]:
    """With those that it hands its steps to."""
    yield scheduler
    held = [each for each in vars(scheduler).values() if isinstance(each, LRScheduler)]
    for each in [*getattr(scheduler, "_schedulers", ()), *held]:
        if each not in (scheduler, *outer):
            yield from _parts(each, scheduler, *outer)


def _groups_of(parts: list[Any]) -> list[dict[str, Any]]:
    return [group for part in parts for group in part.optimizer.param_groups]


def _rates_of(parts: list[Any]) -> list[float]:
    return [float(group.get("lr") or 0) for group in _groups_of(parts)]


def _count(scheduler: Any) -> int:
    return next(int(each.last_epoch) for each in _parts(scheduler) if hasattr(each, "last_epoch"))


def _last_step(scheduler: Any) -> int:
    """OneCycleLR raises past its end, and the loop will step it once more."""
    is_finite = isinstance(scheduler, torch.optim.lr_scheduler.OneCycleLR)
    return int(scheduler.total_steps) - 1 if is_finite else 2**63


def _restore(state: State) -> None:
    for place, saved in state:
        for key, value in saved.items():
            if key == "lr" and isinstance(place[key], torch.Tensor):  # A compiled step holds it.
                place[key].copy_(value)
            else:
                place[key] = value
