"""What every kind of site has: joining, leaving and its view of the run."""

import atexit
import logging
import operator
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from types import TracebackType
from typing import Self, SupportsIndex

from headwater import _native
from headwater.errors import HeadwaterError
from headwater.events import EventPump, Record, say
from headwater.records import Progress, Receipt, Version
from headwater.settings import Settings

LONGEST_WAIT_S = 365 * 86_400


def token_count(tokens: SupportsIndex) -> int:
    """Takes NumPy's and torch's integers too, such as `attention_mask.sum()`."""
    with suppress(TypeError):
        if 0 <= (count := operator.index(tokens)) < 2**48:
            return count
    raise HeadwaterError(f"a step's tokens must be an integer from 0 to 2**48, not {tokens!r}")


class Site:
    """A training loop's place in a run. Made by `headwater.join` or as an `ArraySite`.

    It hands in its last work when the program or its `with` block ends without an exception.
    """

    def __init__(
        self, native: _native.Site, settings: Settings, overlap: bool, rank: int = 0, ranks: int = 1
    ) -> None:
        self.name = settings.name
        self._native = native
        self._record = Record(rank)
        self._pump = EventPump(native, self._record, rank)
        self._final: tuple[Version, Progress] | None = None
        self._is_leaving = False
        self._pid = os.getpid()
        self._steps = 0
        self._inside_s = 0.0
        seen = settings.newest_seen
        self._record.add("start", name=self.name, pid=self._pid, newest_seen=seen and seen[0])
        self._pump.start()
        try:
            native.join(settings.hub, settings.credentials, self.name, rank, ranks, seen, overlap)
        except BaseException:
            self._stop()
            raise
        self._joined_at = time.monotonic()
        self._last_step = self._joined_at, self._inside_s
        atexit.register(self._at_exit)
        version, steps = self.version, self.progress.steps
        self._record.add(
            "join", version=version.number, digest=version.digest, progress_steps=steps
        )
        if rank == 0:
            say(logging.INFO, f"{self.name} joined at version {version.number}, step {steps}")

    @property
    def version(self) -> Version:
        """The newest version seen. It never goes back."""
        return self._final[0] if self._final else Version(*self._native.version())

    @property
    def progress(self) -> Progress:
        """Where a late or restarted site should put its schedule and its data."""
        if self._final:
            return self._final[1]
        steps, tokens = self._native.progress()
        return Progress(round(steps), tokens)

    @property
    def receipts(self) -> list[Receipt]:
        """The newest thousand, oldest first. Each gets its final verdict in time."""
        return list(self._pump.receipts.copy())

    @property
    def busy_share(self) -> float:
        """The share of the time since joining that the loop spent outside this library."""
        return 1 - self._inside_s / (time.monotonic() - self._joined_at)

    def state_dict(self) -> dict[str, int | str]:
        """Save it with a checkpoint, and pass it as `state=` to take no older version."""
        version = self.version
        return {"version": version.number, "digest": version.digest}

    def leave(self, durable_within_s: float = 0) -> None:
        """Hands in the last work, and leaves the run. The weights stay as they are.

        With zero it waits for the hub's receipt, for up to a minute. Otherwise it waits that long
        for the work to be in an acknowledged version. It raises RefusedError or UnavailableError
        if the work wasn't confirmed; the site has left then too.
        """
        if not durable_within_s >= 0:
            raise HeadwaterError(f"durable_within_s is {durable_within_s}; give zero or more")
        if self._final:
            return
        within_ms = round(min(durable_within_s, LONGEST_WAIT_S) * 1000)
        if self._is_leaving:  # A signal's handler has come during the first call, which will close.
            self._native.leave(within_ms)
            return
        self._record.add("leaving")
        error = "interrupted"
        try:
            self._before_leaving()
            self._is_leaving = True
            self._native.leave(within_ms)
            self._after_leaving()
            error = ""
        except HeadwaterError as failure:
            error = str(failure)
            raise
        finally:
            self._record.add("leave", ok=not error, error=error, busy_share=self.busy_share)
            self.close()

    def close(self) -> None:
        """Leaves at once, and drops the work that hasn't been sent."""
        if self._final:
            return
        atexit.unregister(self._at_exit)
        self._final = self.version, self.progress
        self._stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if error is None:
            self.leave()
        else:
            self.close()

    def _stop(self) -> None:
        self._native.close()
        self._pump.join()
        self._record.close()

    def _before_leaving(self) -> None:
        """Brings the memory that the library reads up to date."""

    def _after_leaving(self) -> None:
        """Raises if the loop did some work that the library couldn't send."""

    def _count_step(self, tokens: int) -> None:
        self._steps += 1
        (began, inside_before_s), now = self._last_step, time.monotonic()
        self._last_step = now, self._inside_s
        client_s = self._inside_s - inside_before_s
        times = {"began": began, "nominal_s": now - began - client_s, "client_s": client_s}
        self._record.add(
            "step", step=self._steps, tokens=tokens, version=self.version.number, **times
        )

    @contextmanager
    def _timed(self) -> Iterator[None]:
        started = time.monotonic()
        try:
            yield
        finally:
            self._inside_s += time.monotonic() - started

    def _at_exit(self) -> None:
        if os.getpid() != self._pid:  # A forked child has none of the library's threads.
            return
        if hasattr(sys, "last_value"):  # An exception may have left a step half done.
            self.close()
            return
        try:
            self.leave()
        except HeadwaterError as error:
            say(logging.WARNING, str(error))
