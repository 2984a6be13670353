"""Keeps from the run a step that the loop's mask is about to undo.

The library reads the weights before a mask that follows the optimizer's step. So where the loop
has just set values to zero, it reads zeros, and gets their step with the next one if that stays.
"""

import torch

from headwater.pytorch.edits import Edits
from headwater.pytorch.holdings import Holding
from headwater.pytorch.samples import Values


class MaskedZeros:
    def __init__(self, edits: Edits, holdings: list[Holding]) -> None:
        self._edits = edits
        by_tensor = {holding.tensor: holding for holding in holdings}
        self._holdings = [by_tensor[parameter] for parameter in edits.parameters]
        self._zeros: dict[int, torch.Tensor] = {}  # Where each parameter began this step at zero.
        self._hidden: list[tuple[Holding, torch.Tensor]] = []

    def before_step(self, left: Values) -> None:
        """`left` is the sample from before the edits' last look."""
        now = self._edits.latest
        if now is left or not (zeroed := (now == 0) & (left != 0)).any():
            return
        flags = zeroed.astype(float)
        for index, holding in enumerate(self._holdings):
            if self._edits.sampler.of(index, flags).any():
                self._zeros[index] = holding.local == 0

    def hide_step(self) -> None:
        for index, zeros in self._zeros.items():
            holding = self._holdings[index]
            self._hidden.append((holding, holding.local.where(zeros, 0)))
            holding.local.masked_fill_(zeros, 0)

    def show_step(self) -> None:
        """Comes after any merge, and before replicas get each other's parts."""
        for holding, step in self._hidden:
            holding.local.add_(step)
        self._hidden.clear()

    def drop_step(self) -> None:
        """The weights were reset."""
        self._hidden.clear()

    def end_step(self) -> None:
        self.show_step()
        self._zeros.clear()
