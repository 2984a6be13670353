"""Mends trained parameters that are this site's own. The run has no values to reset them to."""

import logging

import torch

from headwater.events import say
from headwater.pytorch.samples import plain
from headwater.pytorch.tensors import Inventory, ModelTensor, Role, has_values


class LocalParameters:
    def __init__(self, inventory: Inventory) -> None:
        local = inventory.having(Role.LOCAL)
        self._trained = [each for each in local if each.master or each.found.requires_grad]
        self._kept: dict[tuple[ModelTensor, int], torch.Tensor] = {}  # On the host.
        self.keep()

    def keep(self) -> None:
        for key, values in self._values().items():
            if values.isfinite().all():
                self._kept[key] = values.to("cpu", copy=True)

    def mend(self) -> None:
        """After a refusal. A value that isn't finite would spoil the clean weights again."""
        for (tensor, at), values in self._values().items():
            kept = self._kept.get((tensor, at))
            if kept is None or kept.shape != values.shape or (sound := values.isfinite()).all():
                continue
            values.copy_(values.where(sound, kept.to(values.device)))
            if at == 0:
                say(
                    logging.WARNING,
                    f"the local parameter {tensor.name!r} wasn't finite, so it has values from an "
                    "earlier step again",
                )

    def _values(self) -> dict[tuple[ModelTensor, int], torch.Tensor]:
        """A master, and what the passes use of it."""
        return {
            (each, at): plain(values)
            for each in self._trained
            for at, values in enumerate(
                [each.found, each.copy, each.master and each.master.rounded]
            )
            if torch.is_tensor(values) and has_values(values)
        }
