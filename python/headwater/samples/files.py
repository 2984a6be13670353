"""Follows each row of a stream's files to the step that trains it.

To the library a file is a batch, which begins with the step that holds its first row, and is used
with the step that holds its last.
"""

import itertools
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from copy import copy
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from headwater.data import Data
from headwater.errors import HeadwaterError
from headwater.samples.readings import ENDED, FAILED, Key, Reading
from headwater.samples.register import Numbers, Register
from headwater.samples.supply import Iteration, Out, Part, Supply
from headwater.samples.tickets import LINE, Stubs

MOST_TRIES = 3  # As for a batch, in src/client/site/stock.h.
# A loss scale begins too high, and halves with each skip, so the first steps need many tries.
MOST_SKIPS = 32
# An empty file takes no step. A site that has lost its storage would rush through the whole pass.
PAUSE_FOR_EACH_EMPTY_S = 0.01
LONGEST_PAUSE_S = 0.25
MOST_EMPTY = 1000

Line = int  # Stands for a row. Its high bits number the file, and the others count that one's rows.
ROW_BITS = 34


@dataclass(eq=False)
class File:
    number: int
    handle: int
    index: int
    place: int
    reader: Iterator[Any]
    rows_read: int = 0
    untrained: int = 0  # Rows that have been read. Until the file's end, one is read ahead.
    has_failed: bool = False  # Steps won't hold all of its rows.
    unclear: set[int] = field(default_factory=set)  # For Reading.add_row.


class Files(Supply):
    """Gives `size` rows at a time, from `at_once` files in turn. Repeats fill up to `least`."""

    def __init__(
        self,
        register: Register,
        data: Data | Sequence[Data],
        read: Callable[[int], Iterable[Any]],
        size: int,
        at_once: int,
        *,
        least: int = 1,
        part: Part = (0, 1),
        alone: bool = False,
        key: Key | None = None,
    ) -> None:
        self._key = key
        self._reading: Reading | None = None  # If other ranks read the files too.
        super().__init__(register, data, 1, part=part, alone=alone)
        self.is_mirrored = self.is_shared
        self._read, self._at_once = read, at_once
        self._most_rows, self._fewest_rows = size, least
        self._numbers = itertools.count(1)
        self._empty = 0  # Files in a row.

    def _open(self) -> None:
        self._files: dict[int, File] = {}  # By number. The library has yet to hear of their end.
        self._planned: list[File] = []  # They end with the step that is under way.
        self._rows: dict[Line, Any] = {}  # Those that were read, and that no step holds.
        self._fronts: deque[Line] = deque()  # The next of each open file.
        self._ready: dict[Line, None] = {}  # In the order in which they come.
        self._skipped: list[list[Line]] = []  # They come after the next step.
        self._skips: Counter[Line] = Counter()
        if self.is_shared and (peers := self._host.peers):
            self._reading = Reading(peers, self._key)
        super()._open()

    def begin_iteration(self) -> Iteration:
        with self._lock:
            if any(each._has_work() for each in self._kin()[1:] if isinstance(each, Files)):
                raise HeadwaterError(
                    "an earlier stream still has files of this set open. Keep one stream for all "
                    "epochs, or call close() on the earlier one, whose open files then begin again"
                )
        return super().begin_iteration()

    def take_rows(self, iteration: Iteration | None = None) -> tuple[list[Any], Stubs]:
        """The whole site's batch. It is empty at the data's end."""
        self._check_caller()
        self._follow_site()
        if self.is_mirrored:
            self._compare()
            self.register.share_given_back()
        while True:
            with self._lock:
                lines = self._next_lines() if self._has_work() else []
                if lines or self._has_work():
                    return self._hand_out_lines(lines, iteration)
            if not self._wait():
                return self._hand_out_lines([], iteration)
            with self._lock:
                self._open_files()

    def before_plan(self, stubs: Stubs) -> None:
        with self._lock:
            if len(self._files) > len(self._fronts):  # One has been read to its end.
                lines = self._rows.keys() & stubs[:, LINE].tolist()
                self._plan(self._count(np.fromiter(lines, np.int64)))

    def skip(self, stubs: Stubs) -> None:
        """A file that the library has been told ends comes again."""
        for file in self._planned:
            self._drop_lines(file)
            self._give_back(self._files.pop(file.number).handle)
        self._planned = []
        super().skip(stubs)

    def _next_lines(self) -> list[Line]:
        self._end_barred_files()
        self._open_files()
        ready, fronts = self._ready, self._fronts
        while len(ready) < self._most_rows:
            if len(self._skipped) >= (MOST_SKIPS if fronts or ready else 1):
                self._retry_skipped()
            elif fronts:
                ready[line := fronts.popleft()] = None
                if not self._read_on(self._files[line >> ROW_BITS]):
                    self._open_files()  # Before the step, so the library knows whether more follow.
            else:
                break
        lines = [*itertools.islice(ready, self._most_rows)]
        self._ready = dict.fromkeys(itertools.islice(ready, self._most_rows, None))
        return lines

    def _hand_out_lines(
        self, lines: list[Line], iteration: Iteration | None
    ) -> tuple[list[Any], Stubs]:
        self._compare()
        self.has_run_out = not lines
        fills = [*itertools.islice(itertools.cycle(lines), max(0, self._fewest_rows - len(lines)))]
        rows = [*map(self._rows.get, lines), *(copy(self._rows[each]) for each in fills)]
        samples = np.zeros((len(rows), 3), np.int64)
        samples[:, 2] = lines + fills
        positions = np.searchsorted([*self._files], samples[:, 2] >> ROW_BITS)
        files = [(each.index, each.place) for each in self._files.values()]
        samples[:, :2] = np.array(files, np.int64).reshape(-1, 2).take(positions, axis=0)
        return rows, self._hand_out(0, samples, iteration)

    def _count(self, lines: Numbers) -> dict[File, int]:
        numbers, counts = np.unique(lines >> ROW_BITS, return_counts=True)
        return dict(
            zip(map(self._files.__getitem__, numbers.tolist()), counts.tolist(), strict=True)
        )

    def _plan(self, counts: dict[File, int]) -> None:
        """For a step with so many rows of each file."""
        for file, count in counts.items():
            if file not in self._planned:
                ends = count == file.untrained and not file.has_failed
                self._planned += [file] * ends
                if self._sampler:
                    self._sampler.begin(file.handle)
                    self._sampler.use(file.handle if ends else 0)

    def _use(self, stubs: Stubs) -> None:
        pop = self._rows.pop
        is_new = np.array([pop(x, self) is not self for x in stubs[:, LINE].tolist()], bool)
        self._plan(counts := self._count(stubs[is_new, LINE]))
        for file, count in counts.items():
            file.untrained -= count
        again = stubs[~is_new]
        while len(again):  # A file is listed as often as any of its rows is repeated.
            self.doubt(again)
            again = np.delete(again, np.unique(again[:, LINE], return_index=True)[1], axis=0)
        for file in self._planned:
            del self._files[file.number]
        self._planned = []
        self._retry_skipped()

    def _return(self, out: Out, is_try: bool) -> None:
        left = dict.fromkeys(out.stubs[out.is_untrained, LINE].tolist())
        if not (lines := [each for each in left if each in self._rows]):
            return
        if not is_try:
            self._put_first(lines)
            return
        self._skipped.append(lines)
        self._skips.update(lines)
        for line in lines:
            if self._skips[line] >= (MOST_TRIES if self.register.steps else MOST_SKIPS):
                file = self._files[line >> ROW_BITS]
                file.untrained, file.has_failed = file.untrained - 1, True
                del self._rows[line]

    def _retry_skipped(self) -> None:
        skipped, self._skipped = self._skipped, []
        self._put_first([line for lines in skipped for line in lines])
        self._skips = Counter({x: count for x, count in self._skips.items() if x in self._rows})

    def _put_first(self, lines: list[Line]) -> None:
        """It also leaves out those that a late ticket has named."""
        kept = [each for each in (*lines, *self._ready) if each in self._rows]
        self._ready.clear()
        self._ready.update(dict.fromkeys(kept))

    def _has_work(self) -> bool:
        self._pass_over_failed()
        return bool(self._files)

    def _let_go(self) -> None:
        """Open files stay."""

    def _drop_lines(self, file: File) -> None:
        self._rows = {x: row for x, row in self._rows.items() if x >> ROW_BITS != file.number}
        self._fronts = deque(line for line in self._fronts if line in self._rows)
        self._put_first([])
        file.untrained = 0

    def _end_barred_files(self) -> None:
        if not (files := [self._files[line >> ROW_BITS] for line in self._fronts]):
            return
        own = [bool(self._sampler and self._sampler.is_barred(each.handle)) for each in files]
        for file in itertools.compress(files, self._from_first_rank(np.array(own, np.int64))):
            self._drop_lines(file)
            file.has_failed = True

    def _open_files(self) -> None:
        self._pass_over_failed()
        while len(self._fronts) < self._at_once and (drawn := self._draw(may_wait=False)).handle:
            index, place = drawn.samples[0].tolist()
            file = File(
                next(self._numbers), drawn.handle, index, place, _rows_of(self._read, index)
            )
            self._files[file.number] = file
            self.register.holding.add(self)
            self._empty = 0 if self._read_on(file) else self._empty + 1
            if self._empty:
                file.has_failed = True
                self._pass_over_failed()
                if self._empty >= MOST_EMPTY:
                    raise HeadwaterError(
                        f"the last {MOST_EMPTY} files had no rows; check this site's storage"
                    )
                time.sleep(min(self._empty * PAUSE_FOR_EACH_EMPTY_S, LONGEST_PAUSE_S))

    def _read_on(self, file: File) -> bool:
        try:
            if (row := next(file.reader, file)) is file:
                self._note(file, ENDED)
                return False
            if self._reading:
                self._reading.add_row(file.index, row, file.unclear)
        except BaseException:  # The file is read no further.
            file.has_failed = True
            self._note(file, FAILED)
            raise
        self._fronts.append(line := file.number << ROW_BITS | file.rows_read)
        self._rows[line] = row
        file.rows_read += 1
        file.untrained += 1
        return True

    def _note(self, file: File, event: int) -> None:
        if self._reading:
            self._reading.add(file.index, event)

    def _compare(self) -> None:
        if self._reading:
            self._reading.compare()

    def _from_first_rank(self, numbers: Numbers) -> Numbers:
        self._compare()
        return super()._from_first_rank(numbers)

    def _pass_over_failed(self) -> None:
        for file in [
            each for each in self._files.values() if each.has_failed and not each.untrained
        ]:
            self._give_back(self._files.pop(file.number).handle, is_try=True)


def _rows_of(read: Callable[[int], Iterable[Any]], index: int) -> Iterator[Any]:
    yield from read(index)
