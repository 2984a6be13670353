"""How much of what an optimizer divides its gradients by is noise. Hubs weigh sites with it."""

import math
from collections import Counter
from collections.abc import Callable
from weakref import WeakKeyDictionary

import numpy as np
import torch
from torch.optim import ASGD, SGD, Optimizer

from headwater.pytorch.devices.readings import Readings
from headwater.pytorch.model.sampled import Values, plain
from headwater.pytorch.steps.optimizers import Gradients

SAMPLED_TENSORS = 4
SAMPLED_VALUES = 1024
# Each measurement takes two steps.
MEASURE_EVERY_STEPS = 32
NEWEST_WEIGHT = 0.25


class NoiseGauge:
    """Compares the signs of two gradients in a row. They agree as far as they aren't noise."""

    def __init__(self, readings: Readings, report: Callable[[float], None]) -> None:
        self._readings, self._report = readings, report
        self._noise: float | None = None
        self._steps: WeakKeyDictionary[Optimizer, Counter[int]] = WeakKeyDictionary()
        self._signs: dict[int, torch.Tensor] = {}  # By the id of the parameter.

    def look(self, optimizer: Optimizer, gradients: Gradients) -> None:
        """Call it after each step. It reports the share, when it has a new one."""
        # ZeRO steps one optimizer for each of its flat tensors in turn.
        first = next((id(x) for group in optimizer.param_groups for x in group["params"]), 0)
        steps = self._steps.setdefault(optimizer, Counter())
        steps[first] += 1
        phase = steps[first] % MEASURE_EVERY_STEPS
        if phase not in (1, 2) or isinstance(optimizer, SGD | ASGD):  # SGD divides by nothing.
            return
        signs = _sample_signs(gradients)
        if phase == 1:
            self._signs.update(signs)
            return
        pairs = [(self._signs.pop(key), new) for key, new in signs.items() if key in self._signs]
        products = [old * new for old, new in pairs if old.shape == new.shape]
        if products:
            self._readings.read(torch.cat([x.to(products[0].device) for x in products]), self._use)

    def _use(self, products: Values) -> None:
        if not products.any():
            return
        agreement = products.sum() / np.count_nonzero(products)
        noise = 1 - max(0.0, math.sin(math.pi / 2 * agreement))  # The sine is their correlation.
        earlier = noise if self._noise is None else self._noise
        self._noise = earlier + NEWEST_WEIGHT * (noise - earlier)
        self._report(self._noise)


def _sample_signs(gradients: Gradients) -> dict[int, torch.Tensor]:
    dense = [(key, plain(each)) for key, each in gradients.items() if each.layout == torch.strided]
    largest = sorted(dense, key=lambda each: each[1].numel())[-SAMPLED_TENSORS:]
    return {
        key: gradient.flatten()[:: gradient.numel() // SAMPLED_VALUES | 1]
        .float()
        .nan_to_num()
        .sign()
        for key, gradient in largest
    }
