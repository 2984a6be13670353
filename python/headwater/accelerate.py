"""Tells a site which batches each of Accelerate's accumulated steps trains."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from accelerate.data_loader import prepare_data_loader  # type: ignore[import-untyped]

from headwater.site import Site


class Steps:
    """Its two methods stand in for the accelerator's."""

    def __init__(self, site: Site, accelerator: Any) -> None:
        self._site, self._accelerator = site, accelerator
        self._held: list[object] = []  # The tickets of the batches in the gradients.

    def prepare(self, loader: Any) -> Any:
        """For a `headwater.loader`. The site has already split its batches among the ranks."""
        whole = {"num_processes": 1, "process_index": 0}
        return prepare_data_loader(loader, self._accelerator.device, put_on_device=True, **whole)

    @contextmanager
    def accumulate(self, ticket: object, *models: Any) -> Iterator[None]:
        """The block makes this batch's backward pass, and calls the optimizer."""
        with self._accelerator.accumulate(*models), self._site.training(self._held, ticket):
            yield
        self._held = [] if self._accelerator.sync_gradients else [*self._held, ticket]
