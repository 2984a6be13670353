"""Moves learning-rate schedulers to a given step, also after the loop has stepped them past it."""

import copy
import math
import warnings
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch.optim.lr_scheduler import (
    ChainedScheduler,
    CosineAnnealingWarmRestarts,
    LRScheduler,
    ReduceLROnPlateau,
    SequentialLR,
)

from headwater.clock import Note
from headwater.errors import HeadwaterError

SCHEDULED_KEYS = ("lr", "momentum", "betas")
PHASE_KEYS = (*SCHEDULED_KEYS, "initial_lr", "max_lr", "min_lr", "weight_decay", "eps")
NOTE_KEY = "headwater_lead"  # A scheduler's state_dict has all of its attributes.

Values = dict[str, Any]
State = list[tuple[Values, Values]]  # Places, each with the values that it had.


class Schedulers:
    """A scheduler, a wrapper like Accelerate's, or several, as in torchtitan's container."""

    def __init__(self, given: object) -> None:
        self._each = list(_unwrap(given))
        self.key = tuple((id(each), stride) for each, stride in self._each)
        self._undo: State = []  # Of the schedulers.
        self._undo_groups: State = []
        self._undo_step = math.inf
        self._run_went_back = False
        self._began_from_initial = False

    @property
    def has_trained(self) -> bool:
        return any(getattr(part.optimizer, "state", None) for part in self._all_parts())

    @property
    def step(self) -> int:
        return max((_count(each) // stride for each, stride in self._each), default=0)

    @property
    def noted(self) -> Note | None:
        notes = (vars(each).get(NOTE_KEY) for each, _ in self._each)
        return next((Note(*note) for note in notes if note), None)

    def note(self, note: Note) -> None:
        if earlier := self.noted:
            # A run from a backup may count as many rewinds as the old run came to.
            self._run_went_back |= note.rewinds != earlier.rewinds or note.run < earlier.run
        for each, _ in self._each:
            vars(each)[NOTE_KEY] = tuple(note)  # torch.load takes no class of ours.

    def move_to(self, step: int) -> None:
        """A scheduler can't step backwards, so one that is ahead gets its earlier state back."""
        with _quietly():
            if self._run_went_back and min(self.step, self._undo_step) > step:
                self.start_again()
            elif self.step > max(step, self._undo_step):
                _restore(self._undo + self._undo_groups + self._changes_by_loop())
            self._step_to(step)
        self._undo, self._undo_groups = self._state()
        self._undo_step = self.step

    def start_again(self) -> None:
        self._run_went_back = False
        self._undo_step = math.inf
        if self._can_start_again():
            self._began_from_initial = not self._go_to_start()
        elif self.step:
            raise HeadwaterError(
                "this scheduler keeps a count of its own beside last_epoch, so it can't go back, "
                "as a rewind or a new phase needs. Make a new scheduler, and load no state into it"
            )
        else:
            for each, _ in self._each:
                pairs = zip(_groups_of([each]), getattr(each, "_last_lr", ()), strict=False)
                _restore([(group, {"lr": rate}) for group, rate in pairs])

    def resume(self, step: int) -> None:
        """For loaded schedulers that are to go to `step`. The loop's own cut of a rate stays."""
        if not self._can_start_again():
            return
        rates = _rates_of(self._all_parts())
        lacks_optimizer = _are_close(rates, self._rates_at(0))
        if lacks_optimizer or (self.step > step and _are_close(rates, self._rates_at(self.step))):
            self.start_again()

    def unusual_first_rates(self) -> list[float]:
        """A new scheduler may build on the rates that an earlier one has left."""
        rates = _rates_of(self._all_parts())
        return [] if _are_close(rates, self._rates_at(0)) else rates

    def is_beside(self, other: "Schedulers") -> bool:
        theirs = {id(group) for group in _groups_of(other._all_parts())}
        return any(id(group) in theirs for group in _groups_of(self._all_parts()))

    def start_beside(self, other: "Schedulers") -> None:
        """Both set one optimizer's rates, and `other` may have wiped out our step 0."""
        if (other._began_from_initial or self.step) and self._can_start_again():
            for scheduler, _ in self._each:
                _restart(scheduler)

    def _can_start_again(self) -> bool:
        """A count that a start doesn't reset shows by differing after a second start."""
        (own, groups), numbers = self._state(), []
        for _ in range(2):
            with _quietly():
                self._go_to_start()
            values = (x for place, _ in own for key, x in place.items() if key != "_step_count")
            numbers.append([each for each in values if isinstance(each, int | float)])
        _restore(own + groups)
        return numbers[0] == numbers[1]

    def _go_to_start(self) -> bool:
        """Returns whether the note had the rates."""
        groups, noted = _groups_of(self._all_parts()), self.noted
        _restore([(group, {"lr": group.get("initial_lr", group["lr"])}) for group in groups])
        for scheduler, _ in self._each:
            _restart(scheduler)
        if not noted or len(noted.rates) != len(groups):
            return False
        _restore([(group, {"lr": rate}) for group, rate in zip(groups, noted.rates, strict=True)])
        return True

    def _step_to(self, step: int) -> None:
        for scheduler, stride in self._each:
            for _ in range(_count(scheduler), min(step * stride, _last_step(scheduler))):
                _step(scheduler)

    def _rates_at(self, step: int) -> list[float]:
        """With no change by the loop. It leaves all as it was."""
        own, groups = self._state()
        with _quietly():
            self._go_to_start()
            self._step_to(step)
        rates = _rates_of(self._all_parts())
        _restore(own + groups)
        return rates

    def _changes_by_loop(self) -> State:
        """What the loop has set since the last call, without the schedulers' step."""
        if self.step != self._undo_step + 1:
            return []
        left = _settings_of(group for group, _ in self._undo_groups)
        (own, alone), (_, again) = self._try_from(self._undo_groups), self._try_from(left)
        self._check_repeatable(alone)
        rows = zip(self._undo_groups, left, alone, again, strict=True)
        changes = [(row[0][0], _changes(*(values for _, values in row))) for row in rows]
        for (place, earlier), (_, tried) in zip(self._undo, own, strict=True):
            untouched = [key for key, value in earlier.items() if tried[key] is value]
            changes.append((place, {key: place[key] for key in untouched}))  # Such as base_lrs.
        return changes

    def _check_repeatable(self, first: State) -> None:
        """Only torch's own have a state that is known whole. Another must show that it has."""
        others = [x for x in self._all_parts() if not type(x).__module__.startswith("torch.")]
        if others and _rates_in(first) != _rates_in(self._try_from(self._undo_groups)[1]):
            raise HeadwaterError(
                f"{type(others[0]).__name__} gives another rate when it repeats a step, as it must "
                "on a fast site. Use step = site.catch_up() without it, and set the rate from that"
            )

    def _try_from(self, settings: State) -> tuple[State, State]:
        """Makes the schedulers' last step once more, and leaves all as it was."""
        (own, groups), counts = self._state(), [_count(each) for each, _ in self._each]
        _restore(self._undo + settings)
        for (scheduler, _), count in zip(self._each, counts, strict=True):
            for _ in range(_count(scheduler), count):
                scheduler.step()
        tried = [(place, dict(place)) for place, _ in self._undo]
        found = _settings_of(group for group, _ in settings)
        _restore(own + groups)
        return tried, found

    def _all_parts(self) -> list[Any]:
        return [part for scheduler, _ in self._each for part in _parts(scheduler)]

    def _state(self) -> tuple[State, State]:
        parts = self._all_parts()
        return [(vars(part), dict(vars(part))) for part in parts], _settings_of(_groups_of(parts))


class Computed(ABC):
    """A scheduler that computes all from its count, and so can be put at any step."""

    def __init__(self, scheduler: Any) -> None:
        self.key = scheduler
        self.noted: Note | None = None  # Only the site's state saves it.

    def note(self, note: Note) -> None:
        self.noted = note

    def start_again(self) -> None:
        self.move_to(0)

    @property
    @abstractmethod
    def step(self) -> int: ...

    @abstractmethod
    def move_to(self, step: int) -> None: ...


class _OfDeepSpeed(Computed):
    _has_set_rates = False  # Its load sets only its count.

    @property
    def step(self) -> int:
        return int(self.key.last_batch_iteration) + 1

    def move_to(self, step: int) -> None:
        if step != self.step or not self._has_set_rates:
            self.key.step(step - 1)
        self._has_set_rates = True


def schedule_of(given: Any) -> Schedulers | Computed:
    if type(given).__name__ == "DeepSpeedSchedulerWrapper":  # The engine steps the one inside.
        given = given.scheduler
    if hasattr(given, "last_batch_iteration"):
        return _OfDeepSpeed(given)
    return given if isinstance(given, Computed) else Schedulers(given)


class AsBuilt:
    """A scheduler and its optimizer's settings, from before a checkpoint was loaded into them."""

    def __init__(self, scheduler: Any) -> None:
        self._state = copy.deepcopy(scheduler.state_dict())
        self._groups = [
            {key: copy.deepcopy(group[key]) for key in PHASE_KEYS if key in group}
            for group in _groups_of([scheduler])
        ]

    def put_back(self, scheduler: Any) -> None:
        scheduler.load_state_dict(self._state)
        _restore(list(zip(_groups_of([scheduler]), self._groups, strict=True)))


@contextmanager
def _quietly() -> Iterator[None]:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Detected call of `lr_scheduler.step")
        yield


def _are_close(left: list[float], right: list[float]) -> bool:
    """Within the rounding of a rate that is a tensor of float32."""
    return all(math.isclose(*pair, rel_tol=1e-6) for pair in zip(left, right, strict=True))


def _settings_of(groups: Iterable[Values]) -> State:
    return [
        (group, {key: copy.deepcopy(group[key]) for key in SCHEDULED_KEYS if key in group})
        for group in groups
    ]


def _changes(earlier: Values, left: Values, alone: Values, again: Values) -> Values:
    """The schedulers' step leads from `earlier` to `alone`, and from `left` to `again`."""
    changes = {key: value for key, value in left.items() if key != "lr" and value != alone[key]}
    if left.get("lr") is not None:
        rate = _rate_without_step(*(_as_tensor(x["lr"]) for x in (earlier, left, alone, again)))
        changes["lr"] = rate if isinstance(left["lr"], torch.Tensor) else rate.item()
    return changes


def _rate_without_step(
    earlier: torch.Tensor, left: torch.Tensor, alone: torch.Tensor, again: torch.Tensor
) -> torch.Tensor:
    """It reads no value, since a rate may be on a device.

    If the schedulers build on the last rate, their step is divided out, or it would act twice. That
    never gives a rate above both of the loop's, though a cosine ends near zero.
    """
    divided = (left * (earlier / alone)).minimum(earlier.maximum(left))
    own = torch.where((again != alone) & (alone > 0), divided, left)
    return torch.where(left != alone, own, earlier)


def _as_tensor(rate: float | torch.Tensor) -> torch.Tensor:
    device = rate.device if isinstance(rate, torch.Tensor) else "cpu"
    return torch.as_tensor(rate, dtype=torch.float64, device=device)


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


def _restart(scheduler: Any, *outer: object) -> None:
    """Goes to step 0 in the way that the constructors did, inner schedulers first."""
    inner = _inner(scheduler, *outer)
    if isinstance(scheduler, SequentialLR):
        for part in _parts(scheduler):
            part.last_epoch = -1
            if isinstance(part, CosineAnnealingWarmRestarts):
                part.T_i, part.T_cur = part.T_0, 0
        scheduler.last_epoch = 0
        inner = inner[:1]  # It starts each later one at its milestone.
    for each in inner:
        _restart(each, scheduler, *outer)
    if isinstance(scheduler, SequentialLR | ChainedScheduler):
        return
    scheduler.last_epoch = -1
    if isinstance(scheduler, CosineAnnealingWarmRestarts):
        scheduler.T_i, scheduler.T_cur = scheduler.T_0, -1
    getattr(scheduler, "_initial_step", scheduler.step)()


def _step(scheduler: Any) -> None:
    """One that has ended may stop counting. Any other would be stepped again at every call."""

    def position() -> list[object]:
        """Rates that are tensors are read only if the count stands still."""
        parts = list(_parts(scheduler))
        rates = [copy.deepcopy(group.get("lr")) for group in _groups_of(parts)]
        return [*(getattr(part, "last_epoch", None) for part in parts), *rates]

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
    for each in _inner(scheduler, *outer):
        yield from _parts(each, scheduler, *outer)


def _inner(scheduler: Any, *outer: object) -> list[Any]:
    held = [each for each in vars(scheduler).values() if isinstance(each, LRScheduler)]
    listed = getattr(scheduler, "_schedulers", ())
    return [each for each in [*listed, *held] if each not in (scheduler, *outer)]


def _groups_of(parts: list[Any]) -> list[Values]:
    return [group for part in parts for group in part.optimizer.param_groups]


def _rates_of(parts: list[Any]) -> list[float]:
    return [float(group.get("lr") or 0) for group in _groups_of(parts)]


def _rates_in(settings: State) -> list[float]:
    return [float(values.get("lr") or 0) for _, values in settings]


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
                place[key].copy_(torch.as_tensor(value))
            else:
                place[key] = value
