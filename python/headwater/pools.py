"""A `multiprocessing.Pool` ends its workers with SIGTERM, also when all their tasks went well."""

import functools
import pickle
import signal
import sys
from collections.abc import Callable
from types import FrameType

End = Callable[[], None]


class PoolWorker:
    """Calls `ends` if the signal comes between two tasks.

    In a task it must kill at once, since Python's handler would wait for a call that hangs.
    """

    def __init__(self, frame: FrameType) -> None:
        self.ends: list[End] = []
        self._is_ending = self._must_die = False
        tasks, results = frame.f_locals["inqueue"]._reader, frame.f_locals["outqueue"]._writer
        self._receive, self._send = tasks.recv_bytes, results.send_bytes
        tasks.recv_bytes, results.send_bytes = self._receive_task, self._send_result

    @staticmethod
    def among(frames: list[FrameType]) -> "PoolWorker | None":
        """`frames` are the main thread's, from the innermost."""
        pool = sys.modules.get("multiprocessing.pool")
        frame = next((x for x in frames if pool and x.f_code is pool.worker.__code__), None)
        return frame and _worker_of(frame)

    def end_if_between_tasks(self) -> None:
        """For a worker that ends by itself. The signal may follow, and then has to wait."""
        if self._is_between_tasks:
            self._end()

    @property
    def _is_between_tasks(self) -> bool:
        return signal.getsignal(signal.SIGTERM) == self._on_signal

    def _send_result(self, result: bytes) -> None:
        if signal.getsignal(signal.SIGTERM) is signal.SIG_DFL:
            signal.signal(signal.SIGTERM, self._on_signal)
        self._send(result)

    def _receive_task(self) -> bytes:
        task: bytes = self._receive()
        if self._is_between_tasks and task != pickle.dumps(None):  # That tells the worker to end.
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        return task

    def _on_signal(self, *_: object) -> None:
        self._must_die = True
        if not self._is_ending:
            self._end()

    def _end(self) -> None:
        self._is_ending = True
        try:
            for end in self.ends:
                end()
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            if self._must_die:
                signal.raise_signal(signal.SIGTERM)


_worker_of = functools.cache(PoolWorker)
