"""Tells the library each optimizer's rate and settings, which it holds to the run's recipe.

docs/recipe.md has the rules, and journal/recipe.md the reasons.
"""

import inspect
import math
import re
from collections.abc import Iterable, Mapping
from numbers import Real
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import torch
from torch.optim import Optimizer

from headwater import _native
from headwater.pytorch.devices.readings import Readings
from headwater.pytorch.model.sampled import plain
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.steps.decay import Group, stepping

# These divide by the gradient's size, so their steps follow from their rates.
ADAMS = re.compile(r"(Fused|Paged|Sparse|DeepSpeedCPU|Stable|N|R)?Adam(W|ax)?(\d+bit|Fp8)?")
WITHIN_THE_RATE = re.compile(r"(Paged|Fused)?(Lion|AdEMAMix)(\d+bit)?|\w*Muon\w*|SOAP|Adagrad")
SETTINGS = ("betas", "eps", "momentum", "weight_decay")
PEAKS = ("max_lr", "initial_lr", "lr")
LARGEST_RELATIVE_RATE = 0.01  # Of an Adafactor that picks its own.
MOST_VALUES = 8  # Of one setting among an optimizer's groups.


class Peak(NamedTuple):
    optimizer: str
    rate: float  # Zero if it isn't known.
    step_per_rate: float  # Zero if the step doesn't follow from the rate.


class Setting(NamedTuple):
    name: str
    value: str
    required: bool = False


class Statements(NamedTuple):
    """What a loop says at `join`. Zero stands for no figure."""

    peak_rate: float = 0
    largest_step: float = 0
    settings: Mapping[str, object] | None = None  # As for model/meaning.py.


class Recipe:
    def __init__(
        self,
        native: _native.Site,
        stated: Statements,
        optimizers: Iterable[Optimizer],
        ranks: Ranks,
        readings: Readings,
    ) -> None:
        """On every rank, before the site joins. Stages of a pipeline may have different rates."""
        self._native, self._stated, self._readings = native, stated, readings
        self._groups: WeakKeyDictionary[Optimizer, int] = WeakKeyDictionary()
        self._steps: WeakKeyDictionary[Optimizer, int] = WeakKeyDictionary()
        self._settings: WeakKeyDictionary[Optimizer, list[object]] = WeakKeyDictionary()
        self._late_rates: WeakKeyDictionary[Optimizer, float] = WeakKeyDictionary()
        self._stepped: dict[str, set[int]] = {}  # The ids of each class's parameters.
        self._alike: dict[str, WeakKeyDictionary[Optimizer, None]] = {}
        peaks = [peak for each in optimizers for peak in self._new_peaks(each)]
        settings = [setting for name in self._alike for setting in self._settings_of(name)]
        peaks = [peak for of_rank in ranks.gather(peaks) for peak in of_rank]
        names = ",".join(sorted({each.optimizer for each in peaks}))
        settings += [Setting("optimizers", names)] * bool(names)
        native.set_largest_step(stated.largest_step)
        native.state_recipe(peaks, settings)

    def before_step(self, optimizer: Optimizer) -> None:
        """Raises if the run doesn't allow the step. The loop may mend that, and step again."""
        name, peaks = _name_of(optimizer), self._new_peaks(optimizer)
        if peaks or optimizer not in self._steps:
            held = (id(each) for group in optimizer.param_groups for each in group["params"])
            self._stepped.setdefault(name, set()).update(held)
        settings = [_plain(group.get(key)) for group in optimizer.param_groups for key in SETTINGS]
        steps = self._steps[optimizer] = self._steps.get(optimizer, 0) + 1
        # Some optimizers' steps grow with the weights, which joining has replaced.
        if peaks or settings != self._settings.get(optimizer) or steps.bit_count() == 1:
            self._settings[optimizer] = settings
            peaks = peaks or [Peak(name, 0, _step_per_rate(optimizer))]
            self._native.state_recipe(peaks, self._settings_of(name))
        self._native.check_rate(name, self._rate_of(optimizer))

    def _new_peaks(self, optimizer: Optimizer) -> list[Peak]:
        """A rate is the peak only when its group is new. Later it is what is to be checked.

        A new group for parameters that were trained before is a next phase, and is checked too.
        """
        known, groups = self._groups.get(optimizer), optimizer.param_groups
        if known is not None and known >= len(groups):
            return []
        self._groups[optimizer] = len(groups)
        self._alike.setdefault(_name_of(optimizer), WeakKeyDictionary())[optimizer] = None
        stepped = self._stepped.get(_name_of(optimizer), set())
        new = [x for x in groups[known or 0 :] if stepped.isdisjoint(map(id, x["params"]))]
        rates = [_peak_of(optimizer, group) for group in new]
        peak = self._stated.peak_rate or max(rates, default=0)
        return [Peak(_name_of(optimizer), peak, _step_per_rate(optimizer))]

    def _settings_of(self, name: str) -> list[Setting]:
        groups = [group for each in self._alike[name] for group in each.param_groups]
        found = {key: {_text_of(_plain(group.get(key))) for group in groups} for key in SETTINGS}
        return [
            Setting(f"{name}.{key}", "/".join(sorted(values - {""})[:MOST_VALUES]))
            for key, values in found.items()
            if values - {""}
        ]

    def _rate_of(self, optimizer: Optimizer) -> float:
        """A rate on a device is read a step late, so that no step waits for the device."""
        rates = [_rate_in(group) for group in optimizer.param_groups]
        on_device = [x for x in rates if isinstance(x, torch.Tensor) and x.device.type != "cpu"]
        if not on_device or optimizer not in self._late_rates:
            rate = max(map(float, rates), default=0)
            if on_device:
                self._late_rates[optimizer] = rate
            return rate
        highest = torch.stack([each.detach().reshape(()) for each in on_device]).max()
        self._readings.read(highest, lambda x: self._late_rates.update({optimizer: x.item()}))
        others = (float(x) for x in rates if not any(x is each for each in on_device))
        return max([self._late_rates[optimizer], *others])


def _name_of(optimizer: Optimizer) -> str:
    return type(stepping(optimizer)).__name__.encode("ascii", "backslashreplace").decode()


def _rate_in(group: Group) -> Any:
    """An Adafactor that picks its own rates ignores the one that its scheduler writes."""
    if group.get("relative_step"):
        return LARGEST_RELATIVE_RATE
    return 0 if group.get("lr") is None else group["lr"]


def _peak_of(optimizer: Optimizer, group: Group) -> float:
    """By custom, a rate of 1 only stands in for those that a schedule will set.

    A checkpoint or a warm-up may have lowered the group's, so the optimizer's own counts too. That
    is unless it is only its class's default, beside groups that each have their own.
    """
    rates = [_rate_in(group), *(group.get(key) for key in PEAKS)]
    inner = stepping(optimizer)
    made_with, usual = (
        getattr(inner, "defaults", {}).get("lr"),
        inspect.signature(type(inner)).parameters.get("lr"),
    )
    if "initial_lr" not in group and not (usual and _plain(made_with) == usual.default):
        rates.append(made_with)
    found = [float(each) for each in rates if isinstance(each, Real | torch.Tensor)]
    return max((each for each in found if each != 1 and math.isfinite(each)), default=0)


def _step_per_rate(optimizer: Optimizer) -> float:
    """The largest root mean square that a step can have, at a rate of 1. Zero if there is none."""
    inner = stepping(optimizer)
    for kind in type(inner).__mro__:
        name = kind.__name__.lstrip("_")
        if ADAMS.fullmatch(name):
            return max(map(_of_adam, optimizer.param_groups), default=1)
        if name == "RMSprop":
            return max(map(_of_rmsprop, optimizer.param_groups), default=1)
        if name == "Adafactor":
            return max(map(_of_adafactor, optimizer.param_groups), default=1)
        if WITHIN_THE_RATE.fullmatch(name):
            return 1
    return 0


def _of_adam(group: Group) -> float:
    """After a sudden rise of the gradients, the first moment is ahead of the second."""
    first, second = _plain(group.get("betas")) or (0.9, 0.999)
    if first**2 >= second:  # Only ever smaller gradients make its steps larger than this.
        return 1 / (1 - first)
    return max(1, (1 - first) / math.sqrt((1 - second) * (1 - first**2 / second)))


def _of_rmsprop(group: Group) -> float:
    return float(1 / math.sqrt(1 - group.get("alpha", 0.99)) / (1 - group.get("momentum", 0)))


def _of_adafactor(group: Group) -> float:
    """It multiplies its rate by each tensor's size, which is over 10 for some embeddings."""
    scaled = group["params"] if group.get("scale_parameter", True) else ()
    held = [each for each in map(plain, scaled) if each.numel()]
    sizes = [float(each.float().norm()) / math.sqrt(each.numel()) for each in held]
    clipped_to = group.get("d") or group.get("clip_threshold") or 1
    return float(clipped_to * max([1, *filter(math.isfinite, sizes)]))


def _plain(value: object) -> Any:
    """None for what isn't numbers, or is on a device."""
    if isinstance(value, tuple | list):
        parts = tuple(map(_plain, value))
        return None if None in parts else parts
    is_here = isinstance(value, torch.Tensor) and value.device.type == "cpu"
    return float(value) if is_here or isinstance(value, Real) else None  # type: ignore[arg-type]


def _text_of(value: Any) -> str:
    if value is None:
        return ""
    return ",".join(map(_text_of, value)) if isinstance(value, tuple) else f"{value:g}"
