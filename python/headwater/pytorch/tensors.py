"""Which of a model's tensors are shared with the run, and under what names."""

import logging
from dataclasses import dataclass, field

import torch
from torch import nn

from headwater.errors import HeadwaterError
from headwater.events import say

PARAMETER_TYPES = (torch.float32, torch.bfloat16, torch.float16)


@dataclass
class SharedTensor:
    name: str  # As in the state_dict of the model without its wrappers.
    owner: nn.Module
    attribute: str
    parameter: nn.Parameter | None  # None for a buffer.
    aliases: list[str] = field(default_factory=list)

    @property
    def whole(self) -> torch.Tensor:
        """A buffer is looked up each time, since a forward pass may replace it."""
        if self.parameter is not None:
            return self.parameter.detach()
        return self.owner.get_buffer(self.attribute).detach()

    @property
    def sent_type(self) -> torch.dtype:
        whole = self.whole
        if whole.dtype in PARAMETER_TYPES:
            return whole.dtype
        return torch.float32 if whole.is_floating_point() else torch.int64


def shared_tensors(model: nn.Module) -> list[SharedTensor]:
    """Trainable parameters and saved buffers. A tied tensor comes once."""
    shared: dict[int, SharedTensor] = {}
    for prefix, module in _modules(model, ""):
        for attribute, tensor in _own_tensors(module):
            name = prefix + attribute
            if id(tensor) in shared:
                shared[id(tensor)].aliases.append(name)
            elif _is_shared(name, tensor):
                parameter = tensor if isinstance(tensor, nn.Parameter) else None
                shared[id(tensor)] = SharedTensor(name, module, attribute, parameter)
    if not any(tensor.parameter is not None for tensor in shared.values()):
        raise HeadwaterError("the model has no parameter with requires_grad=True")
    return list(shared.values())


def _modules(module: nn.Module, prefix: str) -> list[tuple[str, nn.Module]]:
    """Leaves wrappers out of the names, so that sites may wrap one model differently."""
    if type(module).__name__ == "FullyShardedDataParallel":
        raise HeadwaterError(
            "FSDP1 is not supported; shard with torch.distributed.fsdp.fully_shard"
        )
    is_replicator = isinstance(module, nn.parallel.DistributedDataParallel | nn.DataParallel)
    found = [(prefix, module)]
    for name, child in module._modules.items():
        if child is not None:
            is_wrapped = is_replicator or name in ("_orig_mod", "_checkpoint_wrapped_module")
            found += _modules(child, prefix if is_wrapped else f"{prefix}{name}.")
    return found


def _own_tensors(module: nn.Module) -> list[tuple[str, torch.Tensor]]:
    unsaved = module._non_persistent_buffers_set
    tensors = [*module._parameters.items(), *module._buffers.items()]
    return [(name, each) for name, each in tensors if each is not None and name not in unsaved]


def _is_shared(name: str, tensor: torch.Tensor) -> bool:
    is_parameter = isinstance(tensor, nn.Parameter)
    if is_parameter and not tensor.requires_grad:
        return False
    if nn.parameter.is_lazy(tensor) or tensor.is_meta:
        raise HeadwaterError(f"{name!r} has no values yet; initialize the model before joining")
    if tensor.device.type not in ("cpu", "cuda") or tensor.layout != torch.strided:
        raise HeadwaterError(f"{name!r} must be a dense tensor on the CPU or a CUDA device")
    if is_parameter:
        if tensor.dtype not in PARAMETER_TYPES:
            raise HeadwaterError(f"{name!r} is {tensor.dtype}; use float32, bfloat16 or float16")
        return True
    if tensor.dtype == torch.bool or tensor.is_complex() or not tensor.isfinite().all():
        say(logging.DEBUG, f"the buffer {name!r} can't be averaged, so it stays local")
        return False
    return True
