"""Tells a site which batches each of Accelerate's accumulated steps trains."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from accelerate.data_loader import prepare_data_loader  # type: ignore[import-untyped]

from headwater.pytorch.feeding.held import NO_GRADIENTS, Held, gradients_of, trace_of
from headwater.samples.tickets import stubs_in
from headwater.site import Site


class Steps:
    """Its two methods stand in for the accelerator's."""

    def __init__(self, site: Site, accelerator: Any) -> None:
        self._site, self._accelerator = site, accelerator
        self._held = Held(site._tickets)
        self._shows_gradients = False  # DeepSpeed keeps them elsewhere.

    def prepare(self, loader: Any) -> Any:
        """For a `headwater.loader`. The site has already split its batches among the ranks."""
        whole = {"num_processes": 1, "process_index": 0}
        return prepare_data_loader(loader, self._accelerator.device, put_on_device=True, **whole)

    @contextmanager
    def accumulate(self, ticket: object, *models: Any) -> Iterator[None]:
        """The block makes this batch's backward pass, and calls the optimizer."""
        self._held.check(gradients := gradients_of(models))
        before, has_counted = trace_of(gradients), False
        del gradients  # The block may free them.
        self._held.add(ticket)
        try:
            with self._accelerator.accumulate(*models), self._site.training(self._held.ticket):
                yield
            if self._accelerator.sync_gradients:
                self._held.clear()
                return
            self._held.check(gradients := gradients_of(models))
            self._held.note(gradients)
            self._shows_gradients |= trace_of(gradients) != NO_GRADIENTS
            has_counted = not self._shows_gradients or trace_of(gradients) != before
        finally:
            if not has_counted:
                self._held.remove(stubs_in(ticket))
