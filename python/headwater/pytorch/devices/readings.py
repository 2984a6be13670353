"""Brings small values to the host, at once or a step late.

Waiting for a value drains the device's queue, and the device then idles until the loop has caught
up. A value of the step before has long been there.
"""

from collections import deque
from collections.abc import Callable

import torch

from headwater.pytorch.model.sampled import Values, as_values

Use = Callable[[Values], object]


class Readings:
    """Each `use` is called once, in the order of the reads."""

    def __init__(self) -> None:
        self.is_late = False
        self._queue: deque[tuple[torch.Tensor, torch.cuda.Event | None, Use]] = deque()
        self._earlier = 0  # How many in the queue are of earlier steps.

    def read(self, values: torch.Tensor, use: Use) -> None:
        if not self.is_late:
            self.catch_up()
            use(as_values(values))
            return
        copy = values.double().to("cpu", non_blocking=True, copy=True)
        self._queue.append((copy, _event_behind(values), use))

    def use_earlier(self) -> None:
        """Call it once this step's work is queued, so the device has some while the host waits.

        If a `use` clears `is_late`, the rest follow.
        """
        while self._earlier or (self._queue and not self.is_late):
            self._use_oldest()

    def catch_up(self) -> None:
        """Uses them all, and reads at once for the rest of this step."""
        self.is_late = False
        while self._queue:
            self._use_oldest()

    def begin_step(self, is_late: bool) -> None:
        """A step that is not late still doesn't wait until it reads something."""
        self._earlier, self.is_late = len(self._queue), is_late

    def _use_oldest(self) -> None:
        copy, arrived, use = self._queue.popleft()
        self._earlier = max(0, self._earlier - 1)
        if arrived:
            arrived.synchronize()
        use(copy.numpy())


def _event_behind(values: torch.Tensor) -> torch.cuda.Event | None:
    return torch.cuda.current_stream(values.device).record_event() if values.is_cuda else None
