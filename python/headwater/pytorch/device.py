"""Exchanges the weights of a CUDA model while its next forward and backward passes run.

After an optimizer step, a side stream copies the weights to pinned memory. A thread merges and
seals them there, and sends the result to a spare copy on the device. Those passes only read the
parameters, so the spare copy can replace them just before the next optimizer step.
"""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import torch

from headwater.pytorch.memory import Memory, Slot


class DeviceExchange:
    def __init__(self, memory: Memory, device: torch.device) -> None:
        self._slots = memory.slots
        self._device = device
        self._stream = torch.cuda.Stream(device)  # type: ignore[no-untyped-call]
        self._spares = [
            torch.empty_like(slot.host, device=slot.holding.local.device) for slot in self._slots
        ]
        self._thread = ThreadPoolExecutor(1, "headwater-device")
        self._job: Future[None] | None = None
        self._writes = False
        self._buffers_before: dict[Slot, torch.Tensor] = {}

    @property
    def under_way(self) -> bool:
        """If so, no optimizer step has run since the host's copy was taken."""
        return self._job is not None

    def begin(self, work: Callable[[], None], writes: bool) -> None:
        """Has the thread do `work` on the host's copy. It `writes` if it changes that copy."""
        for slot in self._slots:
            if slot.is_buffer:  # The next forward pass writes to it, so the copy must come first.
                slot.pull()
                self._buffers_before[slot] = slot.live().clone()
        self._stream.wait_stream(torch.cuda.current_stream(self._device))
        with torch.cuda.stream(self._stream):
            for slot in self._slots:
                if not slot.is_buffer:
                    slot.pull()
        self._writes = writes
        self._job = self._thread.submit(self._run, work)

    def finish(self) -> bool:
        """Waits for the thread, and returns whether the model changed."""
        job, self._job = self._job, None
        if job is None:
            return False
        job.result()
        if self._writes:
            for slot, spare in zip(self._slots, self._spares, strict=True):
                if slot.is_buffer:
                    spare += slot.live() - self._buffers_before[slot]
                slot.push(spare)
        return self._writes

    def stop(self) -> None:
        """Waits for the thread, and leaves the model alone."""
        self._thread.shutdown()

    def _run(self, work: Callable[[], None]) -> None:
        self._stream.synchronize()
        work()
        if self._writes:
            with torch.cuda.stream(self._stream):
                for slot, spare in zip(self._slots, self._spares, strict=True):
                    spare.copy_(slot.host, non_blocking=True)
            self._stream.synchronize()
