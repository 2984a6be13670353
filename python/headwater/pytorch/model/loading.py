"""Writes a version into a PyTorch model, a shard at a time."""

from collections import defaultdict
from collections.abc import Callable, Collection, Generator, Iterator
from contextlib import closing
from typing import NamedTuple

import numpy as np
import torch
from torch import nn
from torch.distributed.tensor import DTensor

from headwater.errors import HeadwaterError
from headwater.pytorch.model.constants import has_fingerprint
from headwater.pytorch.model.naming import possible_namings
from headwater.pytorch.model.places import Part
from headwater.pytorch.model.tensors import Inventory, ModelTensor, Role
from headwater.records import Shard, TensorSpec


class Target(NamedTuple):
    """Where the model has one of the run's tensors."""

    tensor: ModelTensor
    part: Part

    def write(self, shard: Shard) -> None:
        whole, values = self.tensor.value, torch.from_numpy(shard.values)
        if whole.is_floating_point() and whole.itemsize == values.itemsize == 1:
            values = values.view(whole.dtype)
        end = shard.first + len(values)
        if whole.is_contiguous() and self.part.shape == whole.shape:
            whole.view(-1)[shard.first : end].copy_(values)
            return
        places = np.unravel_index(np.arange(shard.first, end), [*map(len, self.part.indexes)])
        indexes = (each[at] for each, at in zip(self.part.indexes, places, strict=True))
        whole[tuple(map(torch.from_numpy, indexes))] = values.to(whole)


def load_version(
    specs: list[TensorSpec],
    read: Callable[[], Generator[Shard, None, None]],
    model: nn.Module,
    local: Collection[str],
) -> None:
    """A model that isn't the run's is refused before any of it is written."""
    if not isinstance(model, nn.Module):
        raise HeadwaterError(f"the model is a {type(model).__name__}; give a torch.nn.Module")
    inventory = Inventory(model, (), local, {}, {})
    if inventory.shards or any(isinstance(each.value, DTensor) for each in inventory.tensors):
        raise HeadwaterError(
            "a version can't be loaded into a sharded model; use a whole model, or take each "
            "rank's values from version.shards()"
        )
    targets = _find_targets(inventory, specs)
    for spec in specs:
        for tensor, part in targets[spec.name]:
            if not spec.fingerprint:
                tensor.make_writable()
            elif not has_fingerprint(tensor.value, part, spec.fingerprint):
                raise HeadwaterError(
                    f"the frozen tensor {spec.name!r} differs from the run's. Hubs have no values "
                    "of it, so first load the weights that the run's sites have"
                )
    with torch.no_grad(), closing(read()) as shards:
        for shard in shards:
            for target in targets[shard.name]:
                target.write(shard)


def _find_targets(inventory: Inventory, specs: list[TensorSpec]) -> dict[str, list[Target]]:
    tries = []
    for naming in possible_namings(inventory):
        for tensor in inventory.tensors:
            tensor.saved = naming.get(tensor)
        for prefixes in _prefixes(inventory, specs):
            targets, misfits = _match(inventory, specs, *prefixes)
            if not misfits:
                return targets
            tries.append(misfits)
    misfits = min(tries, key=len)
    raise HeadwaterError(f"the model isn't the run's: {misfits[0]} ({len(misfits)} in all)")


def _prefixes(inventory: Inventory, specs: list[TensorSpec]) -> Iterator[tuple[str, str]]:
    """To take from the run's names and to give them, as either model may lie in a wrapper."""
    yield "", ""
    yield specs[0].name.partition(".")[0] + ".", ""
    for first in inventory.tensors[:1]:
        yield "", first.name.partition(".")[0] + "."


def _match(
    inventory: Inventory, specs: list[TensorSpec], dropped: str, added: str
) -> tuple[dict[str, list[Target]], list[str]]:
    """The targets of each of the run's tensors, and what doesn't fit."""
    places = [Target(each, part) for each in inventory.tensors for part in each.parts(each.shape)]
    named = {
        name: index
        for index, (tensor, part) in enumerate(places)
        for name in (part.name, *part.aliases, *(() if tensor.saved else tensor.aliases))
    }
    targets = defaultdict(list)
    filled: dict[int, str] = {}
    misfits = []
    for spec in (each for each in specs if not (each.fingerprint and each.is_buffer)):
        names = (added + name.removeprefix(dropped) for name in (spec.name, *spec.aliases))
        found = {named[name] for name in names if name in named}
        if not found:
            misfits.append(f"it has no {spec.name!r}")
        for index in found:
            if not spec.fingerprint and (shape := places[index].part.shape) != spec.shape:
                misfits.append(f"its {spec.name!r} has the shape {shape}, and not {spec.shape}")
            if filled.setdefault(index, spec.name) != spec.name:
                misfits.append(f"it ties {spec.name!r} to {filled[index]!r}")
            targets[spec.name].append(places[index])
    misfits += [
        f"the run has no {part.name!r}. Name it in local= if it is meant to stay as it is"
        for index, (tensor, part) in enumerate(places)
        if tensor.role is not Role.LOCAL and isinstance(tensor.found, nn.Parameter)
        if index not in filled
    ]
    return targets, misfits
