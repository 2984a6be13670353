"""The library's copy of a rank's parameters on a device: one tensor, laid out as its codes are."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

import torch

from headwater.pytorch.devices.codec import BLOCK_VALUES
from headwater.pytorch.devices.passes import NARROW_TYPES, State
from headwater.pytorch.model.holdings import Holding
from headwater.pytorch.model.sampled import addresses_of
from headwater.pytorch.model.tensors import ModelTensor

# First, count, stride and times: StridedRange of src/base/share.h.
Parts = Sequence[Sequence[int]]
Tensors = Collection[ModelTensor]


class Place:
    """Where this rank's values of one parameter lie in the packed vector."""

    def __init__(self, holding: Holding, parts: Parts, device: torch.device) -> None:
        self.holding = holding
        self._part = parts[0]
        self.first = self._part[0]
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
    shown: list[torch.Tensor]
    tensors: list[ModelTensor]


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
            growth=torch.zeros(blocks, 1, dtype=torch.float32, device=device),
        )
        self.shown = torch.zeros_like(self.state.kept)  # The model's values, laid out alike.
        self._addresses: list[int] | None = None
        self._plain: list[_Group] = []
        self._odd: list[Place] = []

    def pull(self) -> None:
        self._follow()
        for group in self._plain:
            torch._foreach_copy_(group.kept, group.live)
        for place in self._odd:
            place.write(self.state.kept.view(-1), place.holding.read())

    def push(self, but: Tensors = ()) -> None:
        self._follow()
        for group in self._plain:
            if chosen := [at for at, each in enumerate(group.tensors) if each not in but]:
                live, kept = ([each[at] for at in chosen] for each in (group.live, group.kept))
                torch._foreach_copy_(live, kept)
        for place in self._odd:
            if place.holding.tensor not in but:
                place.holding.write(place.read(self.state.kept.view(-1)))

    def show(self, free: Tensors, tables: Tensors) -> None:
        """Fills `shown`. Where the loop may write, as `Memory.compare` says, it has the copy."""
        self._follow()
        for group in self._plain:
            torch._foreach_copy_(group.shown, group.live)
        kept, shown = self.state.kept.view(-1), self.shown.view(-1)
        for place in self._odd:
            place.write(shown, place.holding.read())
        for place in self._places if free or tables else ():
            if place.holding.tensor in free:
                place.write(shown, place.read(kept))
            elif place.holding.tensor in tables:
                old, new = place.read(kept), place.read(shown)
                place.write(shown, torch.where(new.abs() <= old.abs(), old, new))

    def copies_of(self, tensors: Tensors) -> Iterator[tuple[Holding, torch.Tensor]]:
        kept = self.state.kept.view(-1)
        return ((x.holding, x.read(kept)) for x in self._places if x.holding.tensor in tensors)

    def spoil(self, flag: torch.Tensor) -> None:
        """If `flag` is true, no later update is finite, so the hub refuses it for all ranks."""
        for place in self._places[:1]:
            self.state.model.view(-1).narrow(0, place.first, 1).masked_fill_(flag, torch.nan)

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
        groups: dict[object, _Group] = defaultdict(lambda: _Group([], [], [], []))
        self._addresses, self._odd = addresses, []
        for place in self._places:
            local = place.holding.local
            is_view = local.is_contiguous() and place.holding.mine.is_range
            if place.is_range and is_view and local.device == self.shown.device:
                group = groups[local.dtype]
                group.live.append(place.holding.read())
                group.kept.append(place.read(self.state.kept.view(-1)))
                group.shown.append(place.read(self.shown.view(-1)))
                group.tensors.append(place.holding.tensor)
            else:
                self._odd.append(place)
        self._plain = list(groups.values())


def _where(numbers: torch.Tensor, wanted: int) -> torch.Tensor:
    """In pieces, since torch can't search more than 2^31 at once."""
    size = 2**28
    pieces = enumerate(torch.split(numbers, size))
    return torch.cat([(piece == wanted).nonzero()[:, 0] + size * at for at, piece in pieces])
