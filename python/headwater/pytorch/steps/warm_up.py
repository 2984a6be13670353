"""Keeps the first steps of an Adam that has begun anew at their usual size.

Adam scales up its mean of the gradients while that has few, so its first steps are about four times
as large. The site takes that factor out of the weights, and leaves the loop's rate alone.
"""

from torch.optim import Optimizer

from headwater.pytorch.model.tensors import Inventory, ModelTensor

LEAST_EXCESS = 0.01  # Of a step. Below this, the pass over the weights isn't worth its time.


class WarmUp:
    def __init__(self, inventory: Inventory) -> None:
        self._inventory = inventory
        self._steps: dict[ModelTensor, int] | None = None  # Since the optimizers began anew.

    def begin(self) -> None:
        self._steps = {}

    def after_step(self, optimizer: Optimizer) -> dict[ModelTensor, float]:
        """The share of that step that each parameter keeps, if it isn't the whole."""
        if self._steps is None:
            return {}
        shares = {}
        for group in (each for each in optimizer.param_groups if "betas" in each):
            for tensor in (x for each in group["params"] for x in self._inventory.within(each)):
                self._steps[tensor] = steps = self._steps.get(tensor, 0) + 1
                if (excess := float(group["betas"][0]) ** steps) > LEAST_EXCESS:
                    shares[tensor] = 1 - excess
        return shares
