"""Keeps from the run a step that the loop's mask is about to undo.

The library reads the weights before a mask that follows the optimizer's step. So where the loop
has just set values to zero, it reads zeros, and gets their step with the next one if that stays.
"""

from functools import partial

import numpy as np
import torch

from headwater.pytorch.model.holdings import Holding
from headwater.pytorch.model.sampled import Flags, Values
from headwater.pytorch.steps.edits import Edits

WATCHED_ZEROS = 16
ByHolding = list[tuple[Holding, torch.Tensor]]


class FewZeros:
    """Watches some zeros of a parameter that had a few at joining, but none in its sample."""

    def __init__(self, holding: Holding) -> None:
        self._holding = holding
        places = (holding.local == 0).nonzero()
        self._places = places[:: len(places) // WATCHED_ZEROS + 1].clone().unbind(1)
        self.began = self.left = np.zeros(len(self._places[0]))  # The last step, at those places.
        self.is_masked = False

    def read(self) -> torch.Tensor:
        return self._holding.local[self._places]

    def use(self, has_stepped: bool, now: Values) -> None:
        if not has_stepped:
            self.is_masked |= bool(((now == 0) & (self.left != 0)).any())
            self.began = now
        self.left = now

    @property
    def is_in_doubt(self) -> bool:
        return not self.is_masked and bool(((self.began == 0) & (self.left != 0)).any())


class MaskedZeros:
    def __init__(self, edits: Edits, holdings: list[Holding]) -> None:
        self._edits = edits
        by_tensor = {holding.tensor: holding for holding in holdings}
        self._holdings = [by_tensor[parameter] for parameter in edits.parameters]
        self._zeros: dict[int, torch.Tensor] = {}  # Where each parameter began this step at zero.
        self._hidden: ByHolding = []
        self._kept_back: ByHolding = []  # Between steps: where only the model has the last step.
        self._masked: set[int] = set()
        self._tried: set[int] = set()  # A step has moved some of their zeros.
        self._began = edits.latest
        unseen = set(range(len(self._holdings))) - self._having(edits.latest == 0)
        self._few = {
            at: FewZeros(self._holdings[at]) for at in unseen if self._holdings[at].local.ndim
        }

    def before_step(self, left: Values) -> None:
        """`left` is the sample from before the edits' last look."""
        self._kept_back.clear()
        now = self._edits.latest
        if self._masked:  # A step that moved no zero says nothing.
            self._masked -= self._having((self._began == 0) & (now != 0))
        self.note_masks(left)
        self._began = now
        self._few = {at: few for at, few in self._few.items() if not few.began.all()}
        self._read_few(has_stepped=False)
        thinly = (at for at, few in self._few.items() if few.is_masked and not few.began.all())
        for index in self._masked.union(thinly):
            if index not in self._zeros:
                self._zeros[index] = self._holdings[index].local == 0

    def note_masks(self, left: Values) -> None:
        if (now := self._edits.latest) is not left:
            self._masked |= self._having((now == 0) & (left != 0))

    def may_be_undone(self) -> bool:
        """Whether this step is the first to move a tensor's zeros. Only the next shows a mask."""
        self._read_few(has_stepped=True)
        moved = self._having((self._began == 0) & (self._edits.latest != 0))
        moved |= {at for at, few in self._few.items() if few.is_in_doubt}
        moved -= self._tried
        self._tried |= moved
        return bool(moved and (moved - self._masked) & self._having(self._began != 0))

    def hide_step(self) -> None:
        for index, zeros in self._zeros.items():
            self._hide(self._holdings[index], zeros)

    def before_edit(self) -> ByHolding:
        """What the library lacks of the last step."""
        kept_back, self._kept_back = self._kept_back, []
        return [(holding, holding.local.where(places, 0)) for holding, places in kept_back]

    def hide_again(self, steps: ByHolding) -> None:
        """A value that the edit has moved away from zero is work."""
        for holding, step in steps:
            shrunk = (holding.local >= step.clamp(max=0)) & (holding.local <= step.clamp(min=0))
            self._hide(holding, shrunk)

    def show_step(self) -> None:
        """Comes after any merge, and before replicas get each other's parts."""
        for holding, step in self._hidden:
            self._kept_back.append((holding, (holding.local == 0) & (step != 0)))
            holding.local.add_(step)
        self._hidden.clear()

    def drop_step(self) -> None:
        """The weights were reset, or have made up a merge."""
        self._hidden.clear()
        self._kept_back.clear()

    def end_step(self) -> None:
        self.show_step()
        self._zeros.clear()

    def _hide(self, holding: Holding, places: torch.Tensor) -> None:
        self._hidden.append((holding, holding.local.where(places, 0)))
        holding.local.masked_fill_(places, 0)

    def _read_few(self, has_stepped: bool) -> None:
        for few in self._few.values():
            self._edits.readings.read(few.read(), partial(few.use, has_stepped))

    def _having(self, places: Flags) -> set[int]:
        """The parameters that have any of these places of a sample."""
        if not places.any():
            return set()
        flags, sampler = places.astype(float), self._edits.sampler
        return {index for index in range(len(self._holdings)) if sampler.of(index, flags).any()}
