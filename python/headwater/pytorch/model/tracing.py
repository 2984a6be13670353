"""Finds out what a function that saves a model makes of each tensor, without any of their values.

The function is given stand-ins that only note the operations on them. journal/saved-names.md has
the reasons.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves, tree_map_only

from headwater.pytorch.model.places import Indexes, Part

aten = torch.ops.aten
COPIES = (aten.detach, aten.alias, aten.clone, aten._to_copy)
RESHAPES = (aten.view, aten._unsafe_view, aten.reshape)
SELECTS = (aten.select, aten.slice, aten.split, aten.split_with_sizes, aten.unbind)
MOVES = (aten.squeeze, aten.unsqueeze, aten.t, aten.transpose, aten.permute)

Step = tuple[Any, tuple[Any, ...], int | None]  # An operation, its arguments, and which result.


class Traced(torch.Tensor):
    """Made from the model's tensors `sources` by `steps`. Those are None if it was computed."""

    like: torch.Tensor
    sources: frozenset[str]
    steps: tuple[Step, ...] | None
    views: list["Traced"]  # All that share its memory, itself too.

    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    @classmethod
    def of(cls, name: str, shape: tuple[int, ...], dtype: torch.dtype) -> "Traced":
        return cls._made(torch.empty(shape, dtype=dtype, device="meta"), frozenset([name]), ())

    @classmethod
    def _made(
        cls,
        like: torch.Tensor,
        sources: frozenset[str],
        steps: tuple[Step, ...] | None,
        base: "Traced | None" = None,
    ) -> "Traced":
        made: Traced = torch.Tensor._make_wrapper_subclass(
            cls, like.shape, like.stride(), dtype=like.dtype, device=torch.device("cpu")
        )
        made.like, made.sources, made.steps = like, sources, steps
        made.views = [] if base is None else base.views
        made.views.append(made)
        return made

    @classmethod
    def __torch_dispatch__(
        cls, operation: Any, _: object, given: Any = (), named: Any = None
    ) -> Any:
        traced = [each for each in tree_leaves((given, named)) if isinstance(each, Traced)]
        sources = frozenset().union(*(each.sources for each in traced))
        likes, options = tree_map_only(torch.Tensor, _like, (given, named or {}))
        found = operation(*likes, **options | ({"device": "meta"} if "device" in options else {}))
        kind, before = operation.overloadpacket, traced[0].steps
        for view in traced[0].views if operation._schema.is_mutable else ():
            view.sources, view.steps = sources, None
        base = traced[0] if operation.is_view else None

        def made(like: torch.Tensor, result: int | None = None) -> Traced:
            if before is None or kind not in (*COPIES, *RESHAPES, *SELECTS, *MOVES):
                return cls._made(like, sources, None, base)
            step = aten.reshape if kind in RESHAPES else operation, tuple(likes[1:]), result
            return cls._made(like, sources, before if kind in COPIES else (*before, step), base)

        if isinstance(found, list):
            return [made(each, result) for result, each in enumerate(found)]
        return tree_map_only(torch.Tensor, made, found)


def _like(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.like if isinstance(tensor, Traced) else tensor.to("meta")


def parts_in(
    saved: Mapping[str, object], shapes: Mapping[str, tuple[int, ...]]
) -> dict[str, list[Part | None]]:
    """What `saved` has of each tensor in `shapes`. None stands for values that were computed, put
    in another order, or joined with another tensor's."""
    parts: dict[str, list[Part | None]] = {}
    known: dict[str, list[Indexes] | None] = {}  # A model's layers are mostly alike.
    for name, tensor in saved.items():
        for source in tensor.sources if isinstance(tensor, Traced) else ():
            assert isinstance(tensor, Traced)
            if (key := repr((shapes[source], tensor.steps))) not in known:
                known[key] = _indexes_taken(shapes[source], tensor.steps)
            indexes = known[key]
            part = None if indexes is None else Part(name, tuple(tensor.shape), indexes)
            parts.setdefault(source, []).append(part)
    return parts


def _indexes_taken(shape: tuple[int, ...], steps: tuple[Step, ...] | None) -> list[Indexes] | None:
    """For each dimension, the steps are made on a tensor that holds each value's index in it."""
    if not steps:
        return None if steps is None else [np.arange(extent) for extent in shape]
    found = []
    for dim, extent in enumerate(shape):
        values = _along(dim, np.arange(extent), shape)
        for operation, given, result in steps:
            values = operation(values, *given)
            values = values if result is None else values[result]
        found.append(values)
    indexes = [_unrepeated(each).flatten().bincount().nonzero()[:, 0].numpy() for each in found]
    sizes = tuple(map(len, indexes))
    for dim, values in enumerate(found):
        expected = _along(dim, indexes[dim], sizes)
        if values.numel() != expected.numel() or not torch.equal(values.reshape(sizes), expected):
            return None
    return indexes


def _along(dim: int, indexes: Indexes, shape: tuple[int, ...]) -> torch.Tensor:
    """It takes no more memory than the indexes do."""
    column = torch.from_numpy(indexes).int()
    return column.view([-1 if at == dim else 1 for at in range(len(shape))]).expand(shape)


def _unrepeated(values: torch.Tensor) -> torch.Tensor:
    return values[tuple(slice(None if stride else 1) for stride in values.stride())]
