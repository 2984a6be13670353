"""Frees the whole copies of sharded parameters that a forward pass has left in a model."""

from torch import nn
from torch.distributed.fsdp import FSDPModule, FullyShardedDataParallel, _runtime_utils


def reshard(model: nn.Module) -> None:
    """The next pass would use those, whatever has been written to the shards since."""
    for module in model.modules():
        if isinstance(module, FSDPModule):
            module.reshard()
        elif isinstance(module, FullyShardedDataParallel) and module._is_root:
            for handle in module._all_handles:
                if handle.uses_sharded_strategy and not handle.needs_unshard():
                    _runtime_utils._reshard(module, handle, free_unsharded_flat_param=True)
