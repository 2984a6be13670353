"""Keeps what a merge would take from buffers of which the library has only a likeness.

It has the first replica's values, in the type that they had at joining. Another rank may count
for itself, and a loop may have widened the type.
"""

import torch
import torch.distributed as dist

from headwater.pytorch.holdings import Holding
from headwater.pytorch.samples import flat_of

JOINED_BYTES = 2**16  # Smaller buffers share a broadcast, which takes a copy of them all.


class OwnBuffers:
    """Is made before a merge is written to the model, from each buffer and the library's type."""

    def __init__(self, buffers: list[tuple[Holding, torch.dtype]]) -> None:
        unlike = [(x, sent) for x, sent in buffers if x.replicas or x.local.dtype != sent]
        self._holdings = [holding for holding, _ in unlike]
        self._owns = [holding.local.clone() for holding in self._holdings]
        self._olds = [flat_of(x.local.to(sent, copy=True)) for x, sent in unlike]
        for group in dict.fromkeys(x.replicas for x in self._holdings if x.replicas):
            pairs = zip(self._holdings, self._olds, strict=True)
            olds = [old for holding, old in pairs if holding.replicas is group]
            if small := [old for old in olds if old.nbytes < JOINED_BYTES]:
                _take_first_ranks(small, group)
            for old in olds:
                if old.nbytes >= JOINED_BYTES:
                    _take_first_ranks([old], group)

    def rebase(self) -> None:
        """Comes when every rank's model has the library's new values."""
        for holding, own, old in zip(self._holdings, self._owns, self._olds, strict=True):
            new = holding.local
            new.copy_(_rebased(own, old.to(new.dtype).view(new.shape), new))


def _take_first_ranks(tensors: list[torch.Tensor], group: dist.ProcessGroup) -> None:
    parts = [tensor.view(torch.uint8) for tensor in tensors]
    joined = torch.cat(parts)
    dist.broadcast(joined, group_src=0, group=group)
    for part, theirs in zip(parts, torch.split(joined, [len(x) for x in parts]), strict=True):
        part.copy_(theirs)


def _rebased(own: torch.Tensor, old: torch.Tensor, new: torch.Tensor) -> torch.Tensor:
    """Floats follow the merge, but not past `new`. Others follow only if they were `old`."""
    if not own.is_floating_point():
        return torch.where(own == old, new, own)
    if own.itemsize == 1:  # Torch has few operations on fp8.
        return _rebased(*(each.view(torch.uint8) for each in (own, old, new))).view(own.dtype)
    moved = (own + (new - old)).clamp(own.minimum(new), own.maximum(new))
    was_old = (own == old) | (own.isnan() & old.isnan())
    return torch.where(was_old, new, torch.where((new == old) | moved.isnan(), own, moved))
