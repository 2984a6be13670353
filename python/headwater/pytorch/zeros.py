"""Keeps from the run a step that the loop's mask is about to undo.

The library reads the weights before a mask that follows the optimizer's step. So where the loop
has just set values to zero, it reads zeros, and gets their step with the next one if that stays.
"""

import torch

from headwater.pytorch.edits import Edits
from headwater.pytorch.holdings import Holding
from headwater.pytorch.samples import Flags, Values


class MaskedZeros:
    def __init__(self, edits: Edits, holdings: list[Holding]) -> None:
        self._edits = edits
        by_tensor = {holding.tensor: holding for holding in holdings}
        self._holdings = [by_tensor[parameter] for parameter in edits.parameters]
        self._zeros: dict[int, torch.Tensor] = {}  # Where each parameter began this step at zero.
        self._hidden: list[tuple[Holding, torch.Tensor]] = []
        self._masked: set[int] = set()
        self._tried: set[int] = set()  # A step has moved some of their zeros.
        self._began = edits.latest

    def before_step(self, left: Values) -> None:
        """`left` is the sample from before the edits' last look."""
        now = self._edits.latest
        if self._masked:  # A step that moved no zero says nothing.
            self._masked -= self._having((self._began == 0) & (now != 0))
        if now is not left:
            self._masked |= self._having((now == 0) & (left != 0))
        self._began = now
        for index in self._masked:
            if index not in self._zeros:
                self._zeros[index] = self._holdings[index].local == 0

    def may_be_undone(self) -> bool:
        """Whether this step is the first to move a tensor's zeros. Only the next shows a mask."""
        moved = self._having((self._began == 0) & (self._edits.latest != 0)) - self._tried
        self._tried |= moved
        return bool(moved and (moved - self._masked) & self._having(self._began != 0))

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

    def _having(self, places: Flags) -> set[int]:
        """The parameters that have any of these places of a sample."""
        if not places.any():
            return set()
        flags, sampler = places.astype(float), self._edits.sampler
        return {index for index in range(len(self._holdings)) if sampler.of(index, flags).any()}
