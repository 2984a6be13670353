"""Refuses a change to a buffer, unless someone has said that the buffer is a statistic.

No site hears of another's change to a buffer. That suits a running mean. But sites would train
the shared weights under different masks or tables, and the export would have none of those.
"""

from fnmatch import fnmatchcase

import torch

from headwater.errors import HeadwaterError
from headwater.pytorch.model.sampled import plain
from headwater.pytorch.model.tensors import Inventory, ModelTensor, Role

# The statistics of well-known layers, by how the module of the layer's class or of a parent begins.
STATISTICS = {
    "": "running_mean running_var num_batches_tracked",
    "torch.optim.swa_utils": "*",
    "torch.nn.utils.parametrizations": "_u _v",
    "torch.ao.quantization": "*",
    "torchao.": "*",
    "transformers.": "e_score_correction_bias expert_bias balancing_biases",
    "megatron.": "expert_bias",
    "torchtitan.": "expert_bias* tokens_per_expert*",
    "deepspeed.": "e_score_correction_bias",
}


class FixedBuffers:
    """All others, as they are now."""

    def __init__(self, inventory: Inventory) -> None:
        self._values = {
            tensor: plain(tensor.value).clone()
            for tensor in inventory.having(Role.STATISTIC, Role.DISCRETE)
            if not inventory.is_named_buffer(tensor) and not _is_known_statistic(tensor)
        }

    def check(self) -> None:
        changed = [x.name for x, first in self._values.items() if _differs(plain(x.value), first)]
        if changed:
            raise HeadwaterError(
                f"the loop changed the buffer {changed[0]!r}, and no other site would get that "
                "change. If sites must agree on it, as on a mask, set it before headwater.join, in "
                "a new run. If each site keeps it up for itself, as with a moving average, pass "
                f"buffers={changed!s:.2000} to headwater.join or HeadwaterCallback. With local= in "
                "place of that, a new run exports none of it"
            )


def _is_known_statistic(tensor: ModelTensor) -> bool:
    owner, attribute = tensor.owner, tensor.attribute
    if attribute.endswith(("_u", "_v")) and f"{attribute[:-2]}_orig" in owner._parameters:
        return True  # Of torch's older spectral_norm, which has no layer.
    return any(
        fnmatchcase(attribute, pattern)
        for package, patterns in STATISTICS.items()
        if any(kind.__module__.startswith(package) for kind in type(owner).__mro__)
        for pattern in patterns.split()
    )


def _differs(now: torch.Tensor, first: torch.Tensor) -> bool:
    """A cast is no change, as by FSDP's mixed precision. Bits find a NaN the same as itself."""
    bits = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}[now.itemsize]
    return not torch.equal(now.view(bits), first.to(now).view(bits))
