"""Refuses the one use of a buffer that its type shows a snapshot can't serve."""

import torch

from headwater.errors import HeadwaterError
from headwater.pytorch.model.sampled import plain
from headwater.pytorch.model.tensors import Inventory, Role


class FixedMasks:
    """Boolean buffers of several values, as they are now.

    No site hears of another's change to one. So sites would train the shared weights under
    different masks, and the export would have only one site's.
    """

    def __init__(self, inventory: Inventory) -> None:
        self._masks = {
            tensor: plain(tensor.value).clone()
            for tensor in inventory.having(Role.DISCRETE)
            if tensor.value.dtype == torch.bool and tensor.value.numel() > 1
        }

    def check(self) -> None:
        for tensor, mask in self._masks.items():
            if not torch.equal(plain(tensor.value), mask):
                raise HeadwaterError(
                    f"the loop changed the mask {tensor.name!r}, and no other site would get that "
                    "change. Set it before headwater.join, in a new run. If every site works it "
                    f"out for itself, pass buffers=[{tensor.name!r}] to export one site's, or "
                    f"local=[{tensor.name!r}] to export none"
                )
