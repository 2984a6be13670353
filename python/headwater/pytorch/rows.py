"""Finds an edit that gives a few rows or columns new values, which samples miss.

To rescale a row, as a limit on its norm does, is not to replace it.
"""

from collections.abc import Iterable
from typing import NamedTuple

import torch

# Of a typical row's length. A row that is turned further than this has been replaced.
LEAST_TURN = 0.5


class Share(NamedTuple):
    """A rank's part of a parameter, flat, which begins at the value `first` of rows of `width`."""

    kept: torch.Tensor
    now: torch.Tensor
    first: int
    width: int


class RowEdits:
    """A parameter that is edited after every step may get any edit."""

    def __init__(self) -> None:
        self._edited: set[int] = set()  # In the site's step that is under way.
        self._habits: set[int] = set()

    def look(self, shares: dict[int, Share]) -> tuple[list[int], list[int]]:
        """The parameters that differ from the library's copy, and those with replaced rows."""
        edited = [at for at, each in shares.items() if not torch.equal(each.kept, each.now)]
        self._edited.update(edited)
        return edited, [at for at in edited if at not in self._habits and _replaces(shares[at])]

    def end_step(self, counts: bool, stepped: Iterable[int]) -> None:
        if counts:
            self._habits = self._habits.difference(stepped) | self._edited
        self._edited = set()


def _replaces(share: Share) -> bool:
    start = -share.first % share.width
    end = start + max(0, len(share.now) - start) // share.width * share.width
    old, new = (each[start:end].reshape(-1, share.width) for each in (share.kept, share.now))
    differs = old != new
    return _turns_rows(old, new, differs.any(1)) or _turns_rows(old.T, new.T, differs.any(0))


def _turns_rows(old: torch.Tensor, new: torch.Tensor, is_changed: torch.Tensor) -> bool:
    """Samples show an edit of most rows."""
    if not 0 < 2 * is_changed.sum() < len(old):
        return False
    lengths = torch.linalg.vector_norm(old, dim=1).double()
    typical = (lengths.square().sum() / lengths.count_nonzero().clamp(min=1)).sqrt()
    old, new = old[is_changed].double(), new[is_changed].double()
    # In a table that began at zero, a typical row may be a single step, which a clamp takes back.
    if lengths.median() == 0 and (new * (old - new) >= 0).all():
        return False
    cosine = torch.cosine_similarity(old, new, eps=1e-100).clamp(0, 1)
    turns = torch.maximum(old.norm(dim=1), new.norm(dim=1)) * (1 - cosine.square()).sqrt()
    return bool((turns > LEAST_TURN * typical).any())
