"""Where the library's passes over the weights run: at once, or beside a CUDA model's next step."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import torch

from headwater import _native
from headwater.pytorch.memory import Memory

Work = Callable[[], None]


class HostExchange:
    """The library works on the kept copy itself."""

    under_way = False

    def __init__(self, memory: Memory, native: _native.Site) -> None:
        self._memory = memory
        self._native = native

    def run(self, work: Work, writes: bool) -> None:
        """Does `work` on the copy. If it `writes`, the model takes the result."""
        self.hand_over()
        work()
        if writes:
            self.take()

    def take(self) -> None:
        """Overwrites the model with the memory that the library has written."""
        self._memory.push()

    def begin(self, work: Work, writes: bool) -> bool:
        """Like `run`, but may leave the rest to `finish`. Returns whether the model changed."""
        self.run(work, writes)
        return writes

    def finish(self) -> bool:
        """Comes before the copy is used again. Returns whether the model changed."""
        self._native.before_update()
        return False

    def hand_over(self) -> None:
        """Brings the memory that the library reads up to date."""

    def stop(self) -> None:
        """Waits for the work that is under way, and leaves the model alone."""


class DeviceExchange(HostExchange):
    """A side stream takes the kept copy to pinned memory. A thread merges and seals it there, and
    sends the result to a spare copy on the device. The next step adds the change to the model."""

    def __init__(self, memory: Memory, native: _native.Site) -> None:
        super().__init__(memory, native)
        self._slots = memory.slots
        self._stream = torch.cuda.Stream(memory.device)  # type: ignore[no-untyped-call]
        self._spares = [torch.empty_like(slot.kept) for slot in self._slots]
        self._thread = ThreadPoolExecutor(1, "headwater-device")
        self._job: Future[None] | None = None
        self._writes = False

    def take(self) -> None:
        for slot in self._slots:
            slot.kept.copy_(slot.host)
        super().take()

    def begin(self, work: Work, writes: bool) -> bool:
        self._stream.wait_stream(torch.cuda.current_stream(self._memory.device))
        self._writes, self.under_way = writes, True
        self._job = self._thread.submit(self._run, work)
        return False

    def finish(self) -> bool:
        job, self._job, self.under_way = self._job, None, False
        if job is None:
            return False
        job.result()
        if self._writes:
            for slot, spare in zip(self._slots, self._spares, strict=True):
                slot.shift_to(spare)
        return self._writes

    def hand_over(self) -> None:
        if not self.under_way:  # If it is, the host's copy is as new, and has the merge too.
            self._to_host()

    def stop(self) -> None:
        self._thread.shutdown()

    def _to_host(self) -> None:
        self._native.before_update()
        for slot in self._slots:
            slot.host.copy_(slot.kept, non_blocking=True)
        torch.cuda.current_stream(self._memory.device).synchronize()

    def _run(self, work: Work) -> None:
        with torch.cuda.stream(self._stream):
            self._to_host()
            work()
            if self._writes:
                for slot, spare in zip(self._slots, self._spares, strict=True):
                    spare.copy_(slot.host, non_blocking=True)
                self._stream.synchronize()
