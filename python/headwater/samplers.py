"""What a loop iterates over to get its part of the run's data."""

import inspect
import threading
import traceback
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Generic, TypeVar

from headwater.errors import HeadwaterError
from headwater.supply import Supply, Taken

Row = TypeVar("Row")
Part = tuple[int, int]  # Of a site's batch: which one, and of how many.

# These hold a batch back, where we can't see when the loop gets it.
PREFETCHERS = ("accelerate.data_loader", ".loops.fetchers")


class Sampler:
    """With several ranks, all make the same calls at the same points of the loop."""

    def __init__(self, supply: Supply, part: Part) -> None:
        self._supply = supply
        self._part, self._parts = part

    @property
    def passes_done(self) -> list[int]:
        """For each set, how many passes acknowledged versions hold whole."""
        return self._supply.passes_done

    def remain(self) -> bool:
        """Waits until the run has samples for this site, or has done all passes."""
        return self._supply.remains()

    def give_back(self) -> None:
        """The loop has skipped what it got since its last step, and wants that trained later."""
        self._supply.on_skipped_step()

    def close(self) -> None:
        """Gives back all that no step holds, and asks for no more. Leaving does that too."""
        self._supply.close()

    def _begin(self) -> Callable[[bool], Taken | None]:
        """Ends any earlier iteration. Returns how the new one takes a batch."""
        number = self._supply.begin_iteration()

        def take(may_wait: bool) -> Taken | None:
            if number != self._supply.iteration:
                raise HeadwaterError(
                    "a later iteration over these batches has ended this one; use one at a time"
                )
            return self._supply.take(may_wait)

        return take

    def _is_apart(self) -> bool:
        """Whether another thread than this one makes the steps."""
        return self._supply.site._stepping_thread not in (None, threading.get_ident())


class Batches(Sampler):
    """Lists of indices, from `Site.batches`. It is also a `batch_sampler` for a DataLoader."""

    def __iter__(self) -> Iterator[list[int]]:
        take, supply = self._begin(), self._supply
        loader = None if supply.per_step else _prefetching_loader()
        while True:
            if self._is_apart() and not supply.per_step:
                raise _needs_per_step("another thread")
            if not (taken := take(not supply.per_step)):
                return
            if loader:
                taken.is_received = _was_delivered(loader())
            elif not supply.per_step:
                taken.receive()
            yield taken.indices[self._part :: self._parts].tolist()


class Stream(Sampler, Generic[Row]):
    """Lists of rows, from `Site.stream`. An iteration goes on where the last one stopped."""

    def __init__(
        self,
        supply: Supply,
        part: Part,
        read: Callable[[int], Iterable[Row]],
        size: int,
        at_once: int,
        on_last_row: Callable[[Taken], None] = Taken.receive,
    ) -> None:
        super().__init__(supply, part)
        self._read, self._size, self._at_once = read, size * self._parts, at_once
        self._batches: Iterator[list[Row]] | None = None  # It has the files that are half read.
        self._on_last_row = on_last_row
        self._iteration = 0
        self._last: list[Row] = []
        self._first_at = self._last_at = 0  # The site's steps when those batches were given out.
        self._accumulates = False

    def __iter__(self) -> Iterator[list[Row]]:
        supply, site = self._supply, self._supply.site
        if self._iteration != supply.iteration or self._first_at == site._steps:
            self._batches = None
        if self._batches and self._last_at == site._steps and not self._accumulates:
            yield self._last  # The loop only had a look at it.
        while rows := self._next():
            self._accumulates |= self._last_at == site._steps
            self._last, self._last_at = rows, site._steps
            yield rows

    def _next(self) -> list[Row] | None:
        if self._is_apart():
            raise HeadwaterError(
                "another thread takes this stream's rows ahead of the loop, so the site can't see "
                "which step trains them. Read ahead in the function that reads a file instead"
            )
        batches, self._batches = self._batches, None  # An error in reading ends them.
        if not batches:
            batches = self._read_files(self._begin())
            self._iteration, self._first_at = self._supply.iteration, self._supply.site._steps
            self._last_at, self._accumulates = -1, False
        if rows := next(batches, None):
            self._batches = batches
        return rows

    def _read_files(self, take: Callable[[bool], Taken | None]) -> Iterator[list[Row]]:
        files: deque[tuple[Taken, Iterator[Row], Row]] = deque()  # Each with its next row.
        rows: list[Row] = []
        ended: list[Taken] = []  # The files that end with these rows.

        def read_on(taken: Taken, reader: Iterator[Row]) -> None:
            try:
                files.append((taken, reader, next(reader)))
            except StopIteration:
                (ended.append if rows else self._supply.pass_over)(taken)

        def open_files() -> None:
            while len(files) < self._at_once and (taken := take(True)):
                read_on(taken, iter(self._read(int(taken.indices[0]))))

        open_files()
        while files:
            taken, reader, row = files.popleft()
            rows.append(row)
            read_on(taken, reader)
            if taken in ended[-1:]:  # Before the step, so the library knows whether more follow.
                open_files()
            if len(rows) == self._size or not files:
                while ended:
                    self._on_last_row(ended.pop())
                yield rows[self._part :: self._parts] or rows[-1:]
                rows.clear()
                if not files:
                    open_files()


def _needs_per_step(who: str) -> HeadwaterError:
    return HeadwaterError(
        f"{who} takes these batches ahead of the loop, so the site can't see which step trains "
        "them. Pass per_step=, with the number of batches in each optimizer step"
    )


def _prefetching_loader() -> Callable[[], Any] | None:
    """The iterator of the DataLoader that is calling, if that has workers."""
    found = None
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        module = frame.f_globals.get("__name__", "")
        if module.endswith(PREFETCHERS):
            raise _needs_per_step(module.partition(".")[0])
        if frame.f_code.co_name == "_try_put_index":
            found = weakref.ref(frame.f_locals["self"])
    return found


def _was_delivered(loader: Any) -> Callable[[], bool]:
    """For the batch that the loader is about to send to a worker."""
    task, outstanding = loader._send_idx, loader._task_info
    return lambda: task not in outstanding
