"""Mends tensors that are this site's own. The run has no values to reset them to."""

import logging

import torch

from headwater.events import say
from headwater.pytorch.model.sampled import plain
from headwater.pytorch.model.tensors import Inventory, ModelTensor, Role, has_values
from headwater.pytorch.steps.optimizers import MOMENT_TYPES


class LocalTensors:
    """A frozen parameter can't be spoiled, and may be most of the model. So it has no copy."""

    def __init__(self, inventory: Inventory) -> None:
        self._frozen = inventory.having(Role.LOCAL)
        self._changing: list[ModelTensor] = []
        self._kept: dict[tuple[ModelTensor, int], torch.Tensor] = {}  # On the host.
        self.follow()

    def follow(self) -> None:
        """Comes before each step, since the loop may have unfrozen some."""
        if thawed := [each for each in self._frozen if _may_change(each)]:
            self._frozen = [each for each in self._frozen if not _may_change(each)]
            self._changing += thawed
            self.keep()

    def keep(self) -> None:
        for key, values in self._values().items():
            if values.isfinite().all():
                self._kept[key] = values.to("cpu", copy=True)

    def mend(self) -> None:
        """After a refusal. A value that isn't finite would spoil the clean weights again."""
        for each in self._changing:
            each.make_writable()
        for (tensor, at), values in self._values().items():
            kept = self._kept.get((tensor, at))
            if kept is None or kept.shape != values.shape or (sound := values.isfinite()).all():
                continue
            values.copy_(values.where(sound, kept.to(values.device)))
            if at == 0:
                say(
                    logging.WARNING,
                    f"the local tensor {tensor.name!r} wasn't finite, so it has values from an "
                    "earlier step again",
                )

    def _values(self) -> dict[tuple[ModelTensor, int], torch.Tensor]:
        """A master, and what the passes use of it."""
        return {
            (each, at): plain(values)
            for each in self._changing
            for at, values in enumerate(
                [each.value, each.copy, each.master and each.master.rounded]
            )
            if torch.is_tensor(values) and has_values(values)
        }


def _may_change(tensor: ModelTensor) -> bool:
    value = tensor.value
    is_usual = has_values(value) and value.layout == torch.strided and value.dtype in MOMENT_TYPES
    is_trained = bool(tensor.master) or value.requires_grad
    return is_usual and (is_trained or tensor.attribute in tensor.owner._buffers)
