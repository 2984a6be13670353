"""Copies between a device and the host that the training thread doesn't wait for."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import cuda
from torch.utils._pytree import tree_leaves


class Bus:
    """Without a CUDA device, each copy is done at once."""

    def __init__(self, device: torch.device) -> None:
        self._device = device
        self.is_pinned = device.type == "cuda"
        self._side = _stream_on(device)
        self._last: cuda.Event | None = None  # Behind all that was queued `in_order`.
        self._one = torch.ones(1, dtype=torch.int32, device=device)

    @contextmanager
    def in_order(self) -> Iterator[None]:
        """This block's work follows that of the last such block, whichever streams they have."""
        stream = self._side and cuda.current_stream(self._device)
        if stream and self._last:
            stream.wait_event(self._last)
        try:
            yield
        finally:
            self._last = stream.record_event() if stream else None

    def drain(self) -> None:
        """Comes before memory is freed that another stream than its own may still be using."""
        if self._last:
            self._last.synchronize()

    def copy(self, things: Any, into: Any) -> None:
        """Each tensor of some lists and tuples, in the order of the loop's own work."""
        for source, target in zip(tree_leaves(things), tree_leaves(into), strict=True):
            target.copy_(source, non_blocking=True)

    def signal(self, done: torch.Tensor) -> None:
        """Sets `done` on the host, once the device has come this far."""
        self.copy(self._one, done)

    def send(self, things: Any, into: Any, done: torch.Tensor) -> None:
        """To the host, beside the loop's next passes."""
        if self._side:
            self._side.wait_stream(cuda.current_stream(self._device))
        with self._aside(things):
            self.copy(things, into)
            self.signal(done)

    def fetch(self, things: Any, into: Any) -> None:
        """To the device, beside the passes that are still queued. Nothing may be using `into`."""
        with self._aside(into):
            self.copy(things, into)
        if self._side:
            cuda.current_stream(self._device).wait_stream(self._side)

    def wait(self) -> None:
        """For the last `send`. It raises if the device has failed, and so will never signal."""
        if self._side:
            self._side.synchronize()

    @contextmanager
    def _aside(self, used: Any) -> Iterator[None]:
        if self._side is None:
            yield
            return
        for tensor in tree_leaves(used):
            tensor.record_stream(self._side)
        with cuda.stream(self._side):
            yield


def is_capturing() -> bool:
    """A CUDA graph would replay what is queued now, with memory that may be freed by then."""
    return cuda.is_initialized() and cuda.is_current_stream_capturing()  # type: ignore[no-untyped-call]


def _stream_on(device: torch.device) -> cuda.Stream | None:
    return cuda.Stream(device) if device.type == "cuda" else None  # type: ignore[no-untyped-call]
