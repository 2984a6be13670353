"""Tells a site that its process ends, and whether the loop has failed."""

import atexit
import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from headwater import _native


class Ending:
    """Calls `on_end(has_failed)` once. A failure may have left a step half done."""

    def __init__(self, on_end: Callable[[bool], None]) -> None:
        self._on_end: Callable[[bool], None] | None = on_end
        self._is_worker = multiprocessing.parent_process() is not None
        self._inherited_error = sys.exc_info()[1]  # A worker may be forked while one is handled.
        self.note_step()
        atexit.register(self._end)
        if self._is_worker:  # A forked one runs no atexit.
            multiprocessing.util.Finalize(None, self._end, exitpriority=0)
            if multiprocessing.util.is_exiting() and _is_awaited(self._thread):
                self._end()  # The worker's own function has returned before this thread joined.

    def note_step(self) -> None:
        """A prompt or a notebook keeps its last error, though the loop has gone on since."""
        self._earlier_error = getattr(sys, "last_value", None)
        self._thread = threading.current_thread()

    def cancel(self) -> None:
        self._on_end = None
        atexit.unregister(self._end)

    def fail(self) -> None:
        """At the end: makes the exit code 1 in place of 0, once all other cleaning up is done."""
        _native.fail_at_exit()
        if self._is_worker:  # A forked one ends with this call, which runs no handlers.
            end = os._exit
            os._exit = lambda code: end(code or 1)  # type: ignore[assignment]

    def _end(self) -> None:
        has_failed, loop = self._has_failed(), self._thread
        # A worker runs its finalizers first. Only then does it stop its executors' threads, and
        # wait for all that are no daemons.
        if _is_awaited(loop):
            threading.Thread(target=self._end_after, args=(loop, has_failed), daemon=False).start()
        else:
            self._end_now(has_failed)

    def _end_after(self, loop: threading.Thread, has_failed: bool) -> None:
        loop.join()
        self._end_now(has_failed)

    def _end_now(self, has_failed: bool) -> None:
        if on_end := self._on_end:
            self.cancel()
            on_end(has_failed)

    def _has_failed(self) -> bool:
        if not self._is_worker:
            return getattr(sys, "last_value", None) is not self._earlier_error
        # Newer Pythons have caught a worker's exception by now. Its finished steps then go in.
        if isinstance(leaving := sys.exc_info()[1], SystemExit):
            return leaving.code not in (None, 0)
        return leaving not in (None, self._inherited_error)


def is_in_pool() -> bool:
    """A `multiprocessing.Pool` kills its workers, also when all their tasks went well."""
    pool = sys.modules.get("multiprocessing.pool")
    return bool(pool and getattr(multiprocessing.current_process(), "_target", None) is pool.worker)


@contextmanager
def cancelled_at_exit(cancel: Callable[[], None]) -> Iterator[None]:
    """For a wait that a daemon thread may still be in, using OpenSSL, when its process ends."""
    pid, is_over, is_exiting = os.getpid(), threading.Event(), threading.Event()

    def at_exit() -> None:
        if os.getpid() == pid:
            is_exiting.set()
            cancel()
            is_over.wait()

    atexit.register(at_exit)
    try:
        yield
    finally:
        atexit.unregister(at_exit)
        if was_cancelled := is_exiting.is_set():
            cancel()  # The wait may have succeeded meanwhile.
        is_over.set()
        if was_cancelled:
            raise SystemExit  # It ends the thread without a word.


def _is_awaited(thread: threading.Thread) -> bool:
    return thread.is_alive() and not thread.daemon and thread is not threading.main_thread()
