"""Where a rank's piece of a tensor lies in the whole."""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import torch
from torch.distributed.tensor import DTensor

from headwater.errors import HeadwaterError
from headwater.records import Index, Place

Indexes = npt.NDArray[np.int64]


class Piece(NamedTuple):
    """As in Tensor of include/headwater/site.h."""

    shape: tuple[int, ...]  # Of the whole.
    ranges: tuple[tuple[tuple[int, int], ...], ...]  # For each dimension: firsts and counts.

    @property
    def sizes(self) -> tuple[int, ...]:
        return tuple(sum(count for _, count in ranges) for ranges in self.ranges)


class Part(NamedTuple):
    """One of the run's tensors, and which values of a model's whole tensor it has."""

    name: str
    shape: tuple[int, ...]
    indexes: list[Indexes]  # For each dimension of the model's tensor.
    aliases: tuple[str, ...] = ()

    @property
    def values(self) -> int:
        return math.prod(self.shape)


class _Split(NamedTuple):
    """What one dimension of a mesh does to a dimension of a tensor."""

    ways: int
    own: int
    groups: int  # A strided shard takes its part of each of so many.


def piece_of(name: str, tensor: torch.Tensor, place: Place | None) -> Piece:
    shape, indexes = held_indexes(name, tensor, place)
    return cut(name, parts_of(name, shape, None)[0], indexes)[0]


def parts_of(name: str, shape: tuple[int, ...], fused: Mapping[str, Index] | None) -> list[Part]:
    """`shape` is of the whole."""
    parts = []
    for part, index in (fused or {name: ()}).items():
        indexes = _indexes_in(name, shape, index)
        parts.append(Part(part, tuple(map(len, indexes)), indexes))
    if sum(part.values for part in parts) != math.prod(shape):
        raise HeadwaterError(f"the parts of {name!r} must have each of its values once")
    return parts


def cut(name: str, part: Part, held: list[Indexes]) -> tuple[Piece, list[Indexes]]:
    """What a rank with the indexes `held` has of the part, and where in its own tensor."""
    common = [
        np.intersect1d(theirs, own, assume_unique=True, return_indices=True)
        for theirs, own in zip(part.indexes, held, strict=True)
    ]
    sizes, own = [len(each) for each in part.indexes], [each[2] for each in common]
    if tuple(sizes) == part.shape:
        return Piece(part.shape, tuple(ranges_of(each[1]) for each in common)), own
    if (values := math.prod(map(len, own))) in (0, part.values):
        return Piece(part.shape, tuple(((0, n),) * bool(values) for n in part.shape)), own
    if [size for size in sizes if size > 1] != [size for size in part.shape if size > 1]:
        raise HeadwaterError(
            f"{name!r} is saved in the shape {list(part.shape)}, which its shards can't follow. To "
            f"share and export it as it is, pass places={{{name!r}: headwater.Place()}}"
        )
    long = (ranges_of(each[1]) for each, size in zip(common, sizes, strict=True) if size > 1)
    return Piece(part.shape, tuple(next(long) if n > 1 else ((0, 1),) for n in part.shape)), own


def held_indexes(
    name: str, tensor: torch.Tensor, place: Place | None
) -> tuple[tuple[int, ...], list[Indexes]]:
    """As `declared`. A DTensor that has a place is a shard of what was declared."""
    shape, indexes = declared(name, tensor, place)
    if isinstance(tensor, DTensor):
        indexes = [_select(each, _splits(name, tensor, dim)) for dim, each in enumerate(indexes)]
        if (sizes := tuple(map(len, indexes))) != tensor._local_tensor.shape:
            raise HeadwaterError(
                f"{name!r} has {list(tensor._local_tensor.shape)} values on this rank, but "
                f"{tensor.placements} gives it {list(sizes)}"
            )
    return shape, indexes


def declared(
    name: str, tensor: torch.Tensor, place: Place | None
) -> tuple[tuple[int, ...], list[Indexes]]:
    """The shape of the whole, and the indexes that `tensor` has of each dimension."""
    place = place or Place()
    shape = tuple(map(int, tensor.shape if place.shape is None else place.shape))
    indexes = _indexes_in(name, shape, place.index)
    if (sizes := tuple(map(len, indexes))) != tensor.shape:
        indexes = _indexes_in(name, shape, place.index, is_padded=True)
    if tuple(map(len, indexes)) != tensor.shape:
        raise HeadwaterError(f"{name!r} has the shape {list(tensor.shape)}, but its place {sizes}")
    return shape, indexes


def _indexes_in(
    name: str, shape: tuple[int, ...], given: Index, is_padded: bool = False
) -> list[Indexes]:
    def indexes_of(index: slice | list[slice], extent: int) -> Indexes:
        parts = [index] if isinstance(index, slice) else index
        ends = [max(extent, is_padded * (part.stop or 0)) for part in parts]
        return np.concatenate([np.arange(*x) for x in map(slice.indices, parts, ends)])

    index = given if isinstance(given, tuple) else (given,)
    index += (slice(None),) * (len(shape) - len(index))
    try:
        indexes = [indexes_of(each, extent) for each, extent in zip(index, shape, strict=True)]
    except (TypeError, ValueError, IndexError, AttributeError) as error:
        raise HeadwaterError(
            f"the place of {name!r} needs a slice, or a list of slices, for each of at most "
            f"{len(shape)} dimensions, not {given!r}"
        ) from error
    if any((np.diff(each) <= 0).any() for each in indexes):
        raise HeadwaterError(f"the indexes in the place of {name!r} must ascend")
    return indexes


def _splits(name: str, tensor: DTensor, dim: int) -> list[_Split]:
    mesh, splits = tensor.device_mesh, []
    if (own := mesh.get_coordinate()) is None:
        raise HeadwaterError(f"{name!r} is on a mesh that doesn't have this rank")
    for axis, placement in enumerate(tensor.placements):
        if placement.is_replicate():
            continue
        if not hasattr(placement, "dim"):
            raise HeadwaterError(f"{name!r} is placed as {placement}; shard it or replicate it")
        if placement.dim % tensor.ndim == dim:
            groups = getattr(placement, "split_factor", 1)
            splits.append(_Split(mesh.size(axis), own[axis], groups))
    return splits


def _select(indexes: Indexes, splits: list[_Split]) -> Indexes:
    if not splits:
        return indexes
    (ways, own, groups), *later = splits
    # FSDP's strided shard stands for a plain one, of what the later splits have left.
    for count in range(len(later) + 1):
        if math.prod(split.ways for split in later[:count]) == groups:
            return _select(_chunk(_select(indexes, later[:count]), own, ways), later[count:])
    parts = [_chunk(_chunk(indexes, group, groups), own, ways) for group in range(groups)]
    return _select(np.concatenate(parts), later)


def _chunk(indexes: Indexes, own: int, ways: int) -> Indexes:
    """As torch.chunk cuts: the last ones may be short or empty."""
    size = math.ceil(len(indexes) / ways)
    return indexes[own * size : (own + 1) * size]


def ranges_of(indexes: Indexes) -> tuple[tuple[int, int], ...]:
    ranges = np.split(indexes, np.flatnonzero(np.diff(indexes) != 1) + 1)
    return tuple((int(each[0]), len(each)) for each in ranges if len(each))
