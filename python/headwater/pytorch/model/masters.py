"""The copies of parameters that optimizers train. journal/flat-masters.md has the design."""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.distributed.fsdp._runtime_utils import _lazy_init, _reshard


class Master(NamedTuple):
    """An optimizer's copy of this rank's parameter, flattened, from its value `first` on."""

    values: torch.Tensor
    first: int = 0
    stepped: torch.Tensor | None = None  # The optimizer's tensor, if `values` is a view of that.
    # These two are for a stack that keeps no more of the parameter than that range.
    shape: tuple[int, ...] | None = None  # The parameter's.
    rounded: torch.Tensor | None = None  # The range as the passes get it, if in another tensor.


GivenMasters = Mapping[str, torch.Tensor | tuple[torch.Tensor, int] | Master]


class Shards(NamedTuple):
    """Of one module's parameters, by their names there."""

    holder: nn.Module  # It has their values, in that module's stead.
    masters: dict[str, Master]


def shards_of_fsdp1(model: nn.Module) -> dict[nn.Module, Shards]:
    """It puts other tensors in a parameter's place in every pass, so they can't stand for it."""
    shards: dict[nn.Module, Shards] = {}
    for wrapper in FullyShardedDataParallel.fsdp_modules(model):  # The root comes first.
        _lazy_init(wrapper, wrapper)  # With an offload, this moves the shard.
        if handle := wrapper._handle:
            _reshard(wrapper, handle, handle.uses_sharded_strategy)  # After an evaluation.
            for module, name, master in _shards_in(handle.flat_param):
                holder, masters = shards.setdefault(module, Shards(nn.Module(), {}))
                masters[name] = master
                setattr(holder, name, master.values)
    return shards


def _shards_in(flat: Any) -> Iterator[tuple[nn.Module, str, Master]]:
    masters = {}
    for at, (name, module, _) in enumerate(flat._param_infos):
        _, offset, count, first, _ = flat._shard_param_infos[at]
        stepped = flat._params[at] if flat._params else flat
        values = nn.Parameter(
            flat.detach().narrow(0, offset or 0, count or 0), stepped.requires_grad
        )
        masters[module, name] = Master(values, first or 0, stepped, tuple(flat._shapes[at]))
        yield module, name, masters[module, name]
    for name, module, _, first_name, first_module, _ in flat._shared_param_infos:
        yield module, name, masters[first_module, first_name]
