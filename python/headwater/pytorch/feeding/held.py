"""The batches that are in a model's gradients, for a stack that accumulates them."""

from collections.abc import Iterable

import numpy as np
import torch

from headwater.samples.register import Register
from headwater.samples.tickets import NO_STUBS, Stubs, Ticket, stubs_in, without

# How many gradients there are, and how often they were written. It needs no wait for a device.
Trace = tuple[int, int]
NO_GRADIENTS: Trace = (0, 0)


def gradients_of(models: Iterable[torch.nn.Module]) -> list[torch.Tensor]:
    return [x.grad for model in models for x in model.parameters() if x.grad is not None]


def trace_of(gradients: list[torch.Tensor]) -> Trace:
    return len(gradients), sum(each._version for each in gradients)


class Watch:
    """Sees whether a loop has cleared its gradients."""

    def __init__(self) -> None:
        self._trace = NO_GRADIENTS

    def note(self, gradients: list[torch.Tensor]) -> None:
        """Call after a backward pass. A stack that keeps its gradients elsewhere shows none."""
        self._trace = trace_of(gradients)

    def are_cleared(self, gradients: list[torch.Tensor]) -> bool:
        """Since they were noted."""
        has_changed = self._trace not in (NO_GRADIENTS, trace_of(gradients))
        return has_changed and not any(_own_part(each).any() for each in gradients)


class Held(Watch):
    """A batch that it leaves out comes again, as any that no step names."""

    def __init__(self, register: Register) -> None:
        super().__init__()
        self._stubs = NO_STUBS
        register.on_give_back.add(self)

    @property
    def ticket(self) -> Ticket:
        return Ticket(self._stubs)

    def add(self, *tickets: object) -> None:
        self._stubs = np.concatenate([self._stubs, *map(stubs_in, tickets)])

    def remove(self, stubs: Stubs) -> None:
        self._stubs = without(self._stubs, stubs)

    def clear(self) -> None:
        self._stubs, self._trace = NO_STUBS, NO_GRADIENTS

    def check(self, gradients: list[torch.Tensor]) -> None:
        """Lets go of all batches if the loop has since cleared the gradients that were noted."""
        if self.are_cleared(gradients):
            self.clear()


def _own_part(gradient: torch.Tensor) -> torch.Tensor:
    if gradient.is_sparse:
        return gradient._values()
    return gradient.to_local() if hasattr(gradient, "to_local") else gradient
