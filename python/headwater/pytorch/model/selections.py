"""Some of a tensor's values, in their order."""

import math
from typing import NamedTuple

import numpy as np
import torch

from headwater.pytorch.model.places import Indexes, ranges_of


class _Rows(NamedTuple):
    """Runs of values with one length, and one distance from each to the next."""

    first: int
    length: int
    stride: int
    times: int


class Selection:
    """The values that have one of `indexes` in each dimension of `shape`, and lie in `span` of the
    flattened tensor. They are read from a flat tensor that begins at that one's value `origin`."""

    def __init__(
        self, shape: tuple[int, ...], indexes: list[Indexes], span: range, origin: int
    ) -> None:
        firsts, ends = _runs_of(shape, indexes)
        self.skipped = int((ends.clip(max=span.start) - firsts.clip(max=span.start)).sum())
        firsts, ends = (each.clip(span.start, span.stop) - origin for each in (firsts, ends))
        self.count = int((ends - firsts).sum())
        self._rows: list[_Rows] = []
        for first, end in zip(firsts.tolist(), ends.tolist(), strict=True):
            if first < end:
                self._append(first, end - first)

    @property
    def is_range(self) -> bool:
        return sum(rows.times for rows in self._rows) <= 1

    def read(self, flat: torch.Tensor) -> torch.Tensor:
        """A view, if it `is_range`."""
        if not self.is_range:
            return torch.cat([view.flatten() for view in self._views(flat)])
        return flat.narrow(0, self._rows[0].first if self._rows else 0, self.count)

    def write(self, flat: torch.Tensor, values: torch.Tensor) -> None:
        views = self._views(flat)
        for view, part in zip(
            views, torch.split(values, [x.numel() for x in views] or 1), strict=False
        ):
            view.copy_(part.view(view.shape))

    def _views(self, flat: torch.Tensor) -> list[torch.Tensor]:
        return [
            flat.narrow(0, first, stride * (times - 1) + length).unfold(0, length, stride)
            for first, length, stride, times in self._rows
        ]

    def _append(self, first: int, length: int) -> None:
        if self._rows:
            last = self._rows[-1]
            stride = last.stride if last.times > 1 else first - last.first
            if length == last.length and first == last.first + last.times * stride:
                self._rows[-1] = last._replace(stride=stride, times=last.times + 1)
                return
        self._rows.append(_Rows(first, length, length, 1))


def _runs_of(shape: tuple[int, ...], indexes: list[Indexes]) -> tuple[Indexes, Indexes]:
    """Where each run of selected values begins and ends."""
    cut = [dim for dim, each in enumerate(indexes) if len(each) < shape[dim]]
    if not cut:
        return np.array([0]), np.array([math.prod(shape)])
    last = cut[-1]
    rows = np.zeros(1, np.int64)
    for extent, each in zip(shape[:last], indexes, strict=False):
        rows = np.add.outer(rows * extent, each).flatten()
    starts, counts = np.array(ranges_of(indexes[last]), np.int64).reshape(-1, 2).T
    firsts, inner = np.add.outer(rows * shape[last], starts), math.prod(shape[last + 1 :])
    return inner * firsts.flatten(), inner * (firsts + counts).flatten()
