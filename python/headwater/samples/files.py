"""Follows each row of a stream's files to the step that trains it.

To the library a file is a batch, which begins with the step that holds its first row, and is used
with the step that holds its last.
"""

import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import compress
from typing import TYPE_CHECKING, Any

import numpy as np

from headwater import _native
from headwater.data import Data
from headwater.errors import HeadwaterError
from headwater.samples.supply import Supply, Taken, pop

if TYPE_CHECKING:
    from headwater.site import Site

MOST_TRIES = 3  # As for a batch, in src/client/site/stock.h.
# A loss scale begins too high, and halves with each skip, so the first steps need many tries.
MOST_SKIPS = 32
# An empty file takes no step. A site that has lost its storage would rush through the whole pass.
PAUSE_FOR_EACH_EMPTY_S = 0.01
LONGEST_PAUSE_S = 0.25
MOST_EMPTY = 1000


@dataclass(eq=False)
class File:
    taken: Taken
    reader: Iterator[Any]
    untrained: int = 0  # Rows that have been read. Until the file's end, one is read ahead.


@dataclass(eq=False, slots=True)
class Line:
    row: Any
    file: File
    skips: int = 0


@dataclass
class Reading:
    """Where a site stands in its open files. It passes from one iteration to the next."""

    fronts: deque[Line] = field(default_factory=deque)  # The next row of each open file.
    ready: deque[Line] = field(default_factory=deque)
    skipped: list[list[Line]] = field(default_factory=list)  # They come after the next step.
    failed: list[File] = field(default_factory=list)  # Steps won't hold all of their rows.


class Files(Supply):
    """Gives lists of `size` rows, from `at_once` files in turn."""

    _READ_AHEAD_CURE = "Read ahead in the function that reads a file instead"

    def __init__(
        self,
        site: "Site",
        data: Data | Sequence[Data],
        read: Callable[[int], Iterable[Any]],
        size: int,
        at_once: int,
        alone: bool = False,
    ) -> None:
        super().__init__(site, data, 1, alone=alone)
        self._read, self._rows, self._at_once = read, size, at_once
        self._reading = Reading()
        self._lines_ahead: list[Line] = []
        self._lines: list[Line] = []  # The loop has them.
        self._planned: list[File] = []  # They end with the step that is under way.
        self._empty = 0  # Files in a row.
        self._closed_samplers: list[_native.Sampler] = []  # Of streams whose files it may have.

    def take_rows(self) -> list[Any]:
        """It is empty at the data's end."""
        reading = self._reading
        self._end_barred_files()
        self._open_files()
        while len(reading.ready) < self._rows:
            if len(reading.skipped) >= (MOST_SKIPS if reading.fronts or reading.ready else 1):
                self._retry_skipped()
            elif reading.fronts:
                reading.ready.append(line := reading.fronts.popleft())
                if not self._read_on(line.file):
                    self._open_files()  # Before the step, so the library knows whether more follow.
            else:
                break
        lines = [reading.ready.popleft() for _ in range(min(self._rows, len(reading.ready)))]
        self._lines_ahead += lines
        self.has_run_out = not lines
        return [line.row for line in lines]

    def receive_next(self, count: int) -> None:
        """It counts rows. If fewer were taken, the loop has them several times."""
        with self._lock:
            if len(self._lines_ahead) < count:
                for file in dict.fromkeys(line.file for line in self._lines_ahead):
                    self._doubt(file.taken)
            self._lines += self._lines_ahead[:count]
            del self._lines_ahead[:count]
            self._note_receiver()

    def repeat_last_row(self, count: int) -> None:
        """So many more ranks train it, since they would have none."""
        for _ in range(count):
            self._doubt(self._lines[-1].file.taken)

    def return_rows_ahead(self) -> None:
        self._reading.ready.extendleft(reversed(self._lines_ahead))
        self._lines_ahead = []

    def remains(self) -> bool:
        self._end_last_step()
        if self._lines and self.has_run_out:
            raise self._needs_step()
        self._pass_over_failed()
        return super().remains()

    def is_in_step(self) -> bool:
        return bool(self._lines)

    def before_plan(self) -> None:
        """The plan depends on the files that the step ends."""
        with self._lock:
            self._check_step()
            for file, count in Counter(line.file for line in self._lines[: self._trained]).items():
                ends = count == file.untrained and file not in self._planned + self._reading.failed
                self._planned += [file] * ends
                if self._sampler:
                    self._sampler.begin(file.taken.id)
                    self._sampler.use(file.taken.id if ends else 0)

    def _use_received(self) -> None:
        self.before_plan()
        for line in pop(self._lines, self._next_step()):
            line.file.untrained -= 1
        for file in self._planned:
            self._ahead.remove(file.taken)
        self._planned = []
        self._retry_skipped()

    def _reached(self, most: int) -> int:
        return len(self._lines)

    def _skip_received(self, which: slice) -> None:
        again = []
        for line in self._pop_lines(which):
            line.skips += 1
            if line.skips < (MOST_TRIES if self.site._tokens else MOST_SKIPS):
                again.append(line)
            else:
                line.file.untrained -= 1
                self._fail(line.file)
        if again:
            self._reading.skipped.append(again)

    def _retry_skipped(self) -> None:
        while self._reading.skipped:
            self._reading.ready.extendleft(reversed(self._reading.skipped.pop()))

    def _doubted(self) -> list[Taken]:
        return [*dict.fromkeys(line.file.taken for line in self._lines)]

    def _untrained(self, but_last: bool = False) -> list[Taken]:
        lines = self._lines[self._trained :]
        kept = lines[: (len(lines) - 1) // self._rows * self._rows] if but_last else lines
        return [*dict.fromkeys(line.file.taken for line in kept)]

    def _is_delivered(self) -> bool:
        return self.has_run_out

    def _return_undelivered(self) -> None:
        """The next iteration goes on in the open files."""

    def _with_loop(self) -> list[Any]:
        return self._lines

    def _hand_down(self, heir: Supply | None) -> None:
        self.return_rows_ahead()
        self._reading.ready.extendleft(reversed(self._pop_lines(slice(None))))
        reading, files = self._reading, self._ahead
        self._reading, self._ahead = Reading(), []
        if isinstance(heir, Files) and heir._continues(self):
            heir._reading, heir._ahead = reading, files
            if files:
                self.site._supplies.add(heir)
        else:
            self._return(files)

    def _close_sampler(self, sampler: _native.Sampler) -> None:
        """That gives back all files that it took, so it waits for a stream that may have some."""
        samplers, self._closed_samplers = [sampler, *self._closed_samplers], []
        for heir in self._kin()[1:]:
            if isinstance(heir, Files) and heir._ahead and heir._identities == self._identities:
                heir._closed_samplers += samplers
                return
        for each in samplers:
            each.close()

    def _continues(self, earlier: "Files") -> bool:
        """A loop may make its function anew for each epoch. Any other gives other rows."""
        is_remade = self._rows == earlier._rows and _code_of(self._read) == _code_of(earlier._read)
        is_alike = is_remade or self._read == earlier._read
        return is_alike and self._identities == earlier._identities and not self._ahead

    def _pop_lines(self, which: slice) -> list[Line]:
        """For a step that won't come. A file that the library has been told ends comes again."""
        lines = [line for line in pop(self._lines, which) if line.file not in self._planned]
        for file in self._planned:
            self.return_ahead(file.taken)
        self._planned = []
        return lines

    def _end_barred_files(self) -> None:
        """The rows that the loop has stay with it."""
        reading, sampler = self._reading, self._sampler
        if not (files := [line.file for line in reading.fronts]):
            return
        own = [bool(sampler and sampler.is_barred(file.taken.id)) for file in files]
        for file in compress(files, self._from_first_rank(np.array(own, np.int64))):
            for lines in reading.fronts, reading.ready, *reading.skipped:
                kept = [line for line in lines if line.file is not file]
                file.untrained -= len(lines) - len(kept)
                lines.clear()
                lines.extend(kept)
            self._fail(file)

    def _open_files(self) -> None:
        self._pass_over_failed()
        while len(self._reading.fronts) < self._at_once and (taken := self.take(may_wait=True)):
            file = File(taken, _rows_of(self._read, int(taken.indices[0])))
            self._empty = 0 if self._read_on(file) else self._empty + 1
            if self._empty:
                self._fail(file)
                self._pass_over_failed()
                if self._empty >= MOST_EMPTY:
                    raise HeadwaterError(
                        f"the last {MOST_EMPTY} files had no rows; check this site's storage"
                    )
                time.sleep(min(self._empty * PAUSE_FOR_EACH_EMPTY_S, LONGEST_PAUSE_S))

    def _read_on(self, file: File) -> bool:
        try:
            self._reading.fronts.append(Line(next(file.reader), file))
        except StopIteration:
            return False
        except BaseException:  # It ends the reader too.
            self._fail(file)
            raise
        file.untrained += 1
        return True

    def _fail(self, file: File) -> None:
        if file not in self._reading.failed:
            self._reading.failed.append(file)

    def _pass_over_failed(self) -> None:
        for file in [each for each in self._reading.failed if not each.untrained]:
            self._reading.failed.remove(file)
            self._ahead.remove(file.taken)
            self._pass_over(file.taken)


def _code_of(read: object) -> object:
    read = getattr(read, "func", read)
    return getattr(read, "__code__", type(read))


def _rows_of(read: Callable[[int], Iterable[Any]], index: int) -> Iterator[Any]:
    yield from read(index)
