"""The library's copy of a rank's parameters on a device: one tensor, laid out as its codes are."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import torch

from headwater.pytorch.devices.codec import BLOCK_VALUES
from headwater.pytorch.devices.passes import NARROW_TYPES, State
from headwater.pytorch.model.holdings import Holding
from headwater.pytorch.model.sampled import addresses_of

# First, count, stride and times: StridedRange of src/base/share.h.
Parts = Sequence[Sequence[int]]


class Place:
    """Where this rank's values of one parameter lie in the packed vector."""

    def __init__(self, holding: Holding, parts: Parts, device: torch.device) -> None:
        self.holding = holding
        self._part = parts[0]
        self.is_range = len(parts) == 1 and self._part[3] == 1
        self._indexes = torch.cat([*map(_indexes_of, parts)]).to(device) if parts[1:] else None

    def read(self, packed: torch.Tensor) -> torch.Tensor:
        """A view, if it `is_range`."""
        return self._view(packed).reshape(-1) if self._indexes is None else packed[self._indexes]

    def write(self, packed: torch.Tensor, values: torch.Tensor) -> None:
        if self._indexes is None:
            view = self._view(packed)
            view.copy_(values.view(view.shape))
        else:
            packed[self._indexes] = values.to(packed)

    def fill(self, packed: torch.Tensor, value: int) -> None:
        if self._indexes is None:
            self._view(packed).fill_(value)
        else:
            packed.index_fill_(0, self._indexes, value)

    def _view(self, packed: torch.Tensor) -> torch.Tensor:
        first, count, stride, times = self._part
        return packed.as_strided((times, count), (stride, 1), first)


def _indexes_of(part: Sequence[int]) -> torch.Tensor:
    first, count, stride, times = part
    rows, columns = (torch.arange(size, device="cpu") for size in (times, count))
    return (first + stride * rows[:, None] + columns).flatten()


class _Group(NamedTuple):
    live: list[torch.Tensor]
    kept: list[torch.Tensor]
    spare: list[torch.Tensor]


class Packed:
    def __init__(self, places: list[Place], blocks: int, device: torch.device) -> None:
        def filled(value: int, dtype: torch.dtype) -> torch.Tensor:
            return torch.full((blocks, BLOCK_VALUES), value, dtype=dtype, device=device)

        self._places = places
        dtypes = {place.holding.local.dtype for place in places} or {torch.float32}
        dtype = min(dtypes, key=str) if len(dtypes) == 1 else torch.float32
        nobodys = len(NARROW_TYPES) + 1
        types = filled(nobodys, torch.uint8)
        for place in places:
            number = (*NARROW_TYPES, torch.float32).index(place.holding.local.dtype)
            place.fill(types.view(-1), number)
        self._others = _where(types.view(-1), nobodys)
        self.state = State(
            model=filled(0, torch.float32),
            kept=filled(0, dtype),
            remainder=None if dtypes == {torch.float32} else filled(0, torch.float32),
            types=types if len(dtypes) > 1 else None,
            is_held=torch.zeros(blocks, 1, dtype=torch.bool, device=device),
            growth=torch.zeros(blocks, 1, dtype=torch.float32, device=device),
        )
        self._spare = torch.zeros_like(self.state.kept)
        self._addresses: list[int] | None = None
        self._plain: list[_Group] = []
        self._odd: list[Place] = []

    def swap(self) -> None:
        """Sets `kept` aside, and goes on with what was set aside before."""
        self._spare, self.state = self.state.kept, self.state._replace(kept=self._spare)
        self._plain = [_Group(live, spare, kept) for live, kept, spare in self._plain]

    def pull(self) -> None:
        self._follow()
        for group in self._plain:
            torch._foreach_copy_(group.kept, group.live)
        for place in self._odd:
            place.write(self.state.kept.view(-1), place.holding.read())

    def push(self) -> None:
        self._follow()
        for group in self._plain:
            torch._foreach_copy_(group.live, group.kept)
        for place in self._odd:
            place.holding.write(place.read(self.state.kept.view(-1)))

    def differs(self, holding: Holding) -> bool:
        kept = (x.read(self.state.kept.view(-1)) for x in self._places if x.holding is holding)
        return any(not torch.equal(each, holding.read().to(each)) for each in kept)

    def zero_others(self) -> None:
        """Other ranks' values in a shared block must never look like work."""
        for tensor in self.state[:3] if len(self._others) else ():
            if tensor is not None:
                tensor.view(-1).index_fill_(0, self._others, 0)

    def _follow(self) -> None:
        """One operation copies many tensors, if they are plain and alike."""
        addresses = addresses_of([place.holding.tensor.value for place in self._places])
        if addresses == self._addresses:
            return
        groups: dict[object, _Group] = defaultdict(lambda: _Group([], [], []))
        self._addresses, self._odd = addresses, []
        for place in self._places:
            local = place.holding.local
            is_view = local.is_contiguous() and place.holding.mine.is_range
            if place.is_range and is_view and local.device == self._spare.device:
                group = groups[local.dtype]
                group.live.append(place.holding.read())
                group.kept.append(place.read(self.state.kept.view(-1)))
                group.spare.append(place.read(self._spare.view(-1)))
            else:
                self._odd.append(place)
        self._plain = list(groups.values())


def _where(numbers: torch.Tensor, wanted: int) -> torch.Tensor:
    """In pieces, since torch can't search more than 2^31 at once."""
    size = 2**28
    pieces = enumerate(torch.split(numbers, size))
    return torch.cat([(piece == wanted).nonzero()[:, 0] + size * at for at, piece in pieces])
