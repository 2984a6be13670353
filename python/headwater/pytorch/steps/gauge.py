"""A sample of the parameters from each side of a step, for checks that need only its size."""

from functools import partial

import numpy as np
import torch

from headwater.pytorch.devices.readings import Readings, Use
from headwater.pytorch.model.sampled import Sampler, Values, as_values, differ, mean_square_between
from headwater.pytorch.model.tensors import ModelTensor

FADING = 0.9  # Of a value's usual move, at each step that moves it.


class Gauge:
    """Its samples are as new as the readings that have been used."""

    def __init__(self, parameters: list[ModelTensor]) -> None:
        self.parameters = parameters
        self.sampler, self.readings = Sampler(), Readings()
        self._gathered = self._gather()  # The newest, where the parameters are.
        self.latest = self.before_step = self.before_join = as_values(self._gathered)
        self.last_step = self.latest, self.latest  # Before an optimizer's step, and after it.
        self._usual = np.zeros_like(self.latest)
        self._step_squares = 0.0

    def usual(self, index: int) -> float:
        """How far that parameter's sample moves in a step."""
        return float(np.linalg.norm(self.sampler.of(index, self._usual)))

    def are_as_left(self) -> bool:
        """Whether the sample is as the last step left it."""
        self.readings.catch_up()
        return not differ(as_values(self._gather()), self.latest).any()

    def after_writing(self) -> None:
        """The weights were changed by the library, or by an edit that the loop calls work."""
        self._read(lambda _: None)

    def take_step_squares(self) -> float:
        """The sum of the mean squares of the steps that were read since the last call."""
        squares, self._step_squares = self._step_squares, 0.0
        return squares

    def _read_before_step(self) -> None:
        self._read(partial(setattr, self, "before_step"))

    def _read_after_step(self) -> None:
        def use(sample: Values) -> None:
            self.last_step = self.before_step, sample
            self._step_squares += mean_square_between(self.before_step, sample, self.sampler.shares)
            with np.errstate(all="ignore"):
                moves = np.nan_to_num(abs(sample - self.before_step), posinf=0)
            self._usual = np.maximum(self._usual * np.where(moves, FADING, 1), moves)

        self._read(use)

    def _read(self, use: Use) -> None:
        def keep(sample: Values) -> None:
            use(sample)
            self.latest = sample

        self._gathered = self._gather()
        self.readings.read(self._gathered, keep)

    def _gather(self) -> torch.Tensor:
        return self.sampler.gather([parameter.found for parameter in self.parameters])
