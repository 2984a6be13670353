"""Follows each batch from the library to the step that trains it.

Only a site's first rank asks the library. It tells the others what it got.
"""

import enum
import logging
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np
import numpy.typing as npt

from headwater import _native
from headwater.data import Data
from headwater.errors import HeadwaterError
from headwater.events import say

if TYPE_CHECKING:
    from headwater.site import Site

Numbers = npt.NDArray[np.int64]
COMING_POLL_S = 0.001
ENDING_POLL_S = 0.02


class Outlook(enum.IntEnum):
    """Supply of include/headwater/data.h."""

    READY = 0
    WAIT = 1
    ENDING = 2
    DONE = 3


@dataclass(eq=False)
class Taken:
    id: int
    indices: Numbers
    # Whether the loop has it, so that the next step holds it.
    is_received: Callable[[], bool] = lambda: False
    comes_again: bool = False  # It is a file, and a step on it was skipped.

    def receive(self) -> None:
        self.is_received = lambda: True


class Supply:
    """Every rank makes the same calls, unless it is `alone`. A batch has `least` to `size` samples.

    With `by_files`, the loop trains on one batch for many steps.
    """

    def __init__(
        self,
        site: "Site",
        data: Data | Sequence[Data],
        size: int,
        *,
        least: int = 1,
        per_step: int = 0,
        by_files: bool = False,
        alone: bool = False,
    ) -> None:
        self.site = site
        self._sets = list(data) if isinstance(data, Sequence) else [data]
        if not all(isinstance(each, Data) for each in self._sets):
            raise HeadwaterError("give a headwater.Data, such as Data.of(rows), or a list of them")
        self._size, self._least, self._by_files = size, least, by_files
        self._tell = None if alone else site._broadcast_for((self._sets, size, least), per_step > 0)
        self._asks = alone or site._rank == 0
        self._lock = threading.RLock()  # A loader's thread may take batches during a step.
        self._taken: list[Taken] = []
        self._skipped: list[Taken] = []
        self._planned: list[Taken] = []  # Files that end with the step that is under way.
        self._retried: set[int] = set()
        self._is_closed = False
        self.per_step = per_step  # So many more batches count as received at each step.
        self._accumulates = False  # A step has held several batches.
        self._stepped_in: int | None = None  # The iteration of the last step.
        self._spans_steps = False  # An iteration has gone on after a step.
        self.iteration = 0  # The number of the only one that may take batches.
        self._open()

    @property
    def passes_done(self) -> list[int]:
        done = self._sampler.passes_done() if self._sampler else [0] * len(self._sets)
        return [int(each) for each in self._from_first_rank(np.array(done, np.int64))]

    def begin_iteration(self) -> int:
        """Ends this site's earlier ones over these sets, since their batches would never come back.

        A loop that steps after each batch has only had a look at any that it still has. One that
        begins an iteration for each batch may be accumulating them.
        """
        for supply in {self, *self.site._supplies}:
            if not {*map(_identity, supply._sets)}.isdisjoint(map(_identity, self._sets)):
                supply.iteration += 1
                supply.give_back(received=False)
                if supply._stepped_in is None or (supply._spans_steps and not supply._accumulates):
                    supply.give_back(received=True)
        return self.iteration

    def take(self, may_wait: bool) -> Taken | None:
        """None at the data's end. Others may yet give samples back, so it waits for those if it
        may, and if no batch of this site's is untrained."""
        self._spans_steps |= self._stepped_in == self.iteration
        while True:
            outlook, is_idle, taken = self._ask()
            if outlook is Outlook.READY:
                if self._by_files and self._sampler:
                    self._sampler.begin(taken.id)
                return taken
            if outlook is Outlook.DONE or not (may_wait and is_idle):
                return None
            self.site._idle()
            time.sleep(ENDING_POLL_S)

    def remains(self) -> bool:
        if not all(taken.is_received() for taken in self._taken):
            return True
        if self._taken:
            raise HeadwaterError(
                "the pass can't end, since no step has followed this site's last batches. Step "
                "the optimizer on them, even if they are fewer than usual"
            )
        taken = self.take(may_wait=True)
        self.give_back(received=False)
        return taken is not None

    def receive(self, count: int) -> None:
        """The loop has so many more batches, in the order in which they were taken."""
        with self._lock:
            for taken in [each for each in self._taken if not each.is_received()][:count]:
                taken.receive()

    def give_back(self, received: bool) -> None:
        with self._lock:
            self._return(self._pop(received))

    def pass_over(self, taken: Taken) -> None:
        """It has nothing to train, so it needs no step."""
        with self._lock:
            self._taken.remove(taken)
            if self._sampler:
                self._sampler.pass_over(taken.id)

    def before_plan(self) -> None:
        """The plan of a step depends on the files that it ends."""
        if self._by_files:
            with self._lock:
                self._planned += self._use_received()

    def on_step(self, has_tokens: bool) -> None:
        """Comes right before the library's step. A batch with no tokens goes with the next one."""
        with self._lock:
            self.receive(self.per_step)
            held = self._use_received() if has_tokens else []
            self._planned.clear()
            self._accumulates |= len(held) > 1 or self._by_files
            self._stepped_in = self.iteration
            self._return(self._skipped)
            if not self._taken:
                self.site._supplies.discard(self)
            elif self._by_files and self._sampler:  # A site that stops asking loses its batches.
                self._sampler.give_back(self._sampler.take()[1])

    def on_skipped_step(self) -> None:
        """Its batches get one more try, once a step has succeeded. A loss scale falls with each
        overflow, so a batch that always overflows must not come back for ever."""
        with self._lock:
            self.receive(self.per_step)
            if self._by_files:
                for taken in self._taken:
                    taken.comes_again = taken.comes_again or self._retries(taken)
                self._return([*filter(self._retries, self._planned)])
                self._planned.clear()
                return
            for taken in self._pop(received=True):
                (self._skipped if self._retries(taken) else self._taken).append(taken)

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._taken.clear()
            self.site._supplies.discard(self)
            if self._sampler and not self.site._final:
                self._sampler.close()

    def _open(self) -> None:
        self._opened_at = self.site._native
        self._sampler: _native.Sampler | None = None
        if self._asks:
            sets = [_described(each) for each in self._sets]
            self._sampler = self._opened_at.open_data(sets, self._size, self._least)

    def _ask(self) -> tuple[Outlook, bool, Taken]:
        if self.site._is_forked:
            raise HeadwaterError(
                "a DataLoader's worker can't take batches. Pass site.batches(...) as the loader's "
                "batch_sampler, and it hands them to its workers"
            )
        if self._is_closed:
            raise HeadwaterError("these batches were closed; ask the site for new ones")
        if self._opened_at is not self.site._native:  # It has loaded a state, and joined again.
            self._open()
        message = np.zeros(4 + self._size, np.int64)
        while self._sampler:
            with self._lock:
                outlook, number, indices = self._sampler.take()
                if outlook != Outlook.READY and self._skipped:
                    self._return(self._skipped)
                elif outlook != Outlook.WAIT:
                    message[:4] = outlook, not self._taken, number, len(indices) // 8
                    message[4 : 4 + len(indices) // 8] = np.frombuffer(indices, np.int64)
                    break
            time.sleep(COMING_POLL_S)
        outlook, is_idle, number, count = self._from_first_rank(message)[:4].tolist()
        taken = Taken(number, message[4 : 4 + count])
        if count:
            with self._lock:
                self._taken.append(taken)
                self.site._supplies.add(self)
        return Outlook(outlook), bool(is_idle), taken

    def _from_first_rank(self, numbers: Numbers) -> Numbers:
        if self._tell:
            self._tell(numbers)
        return numbers

    def _retries(self, taken: Taken) -> bool:
        if not self._retried.issuperset(indices := taken.indices.tolist()):
            self._retried.update(indices)
            return True
        what = f"file {indices[0]}" if self._by_files else f"sample {indices[0]} and its batch"
        say(logging.WARNING, f"two steps on {what} were skipped, so the pass goes on without them")
        return False

    def _use_received(self) -> list[Taken]:
        held = self._pop(received=True)
        for taken in held:
            if self._sampler:
                (self._sampler.give_back if taken.comes_again else self._sampler.use)(taken.id)
        return held

    def _pop(self, received: bool) -> list[Taken]:
        found = [each for each in self._taken if each.is_received() == received]
        self._taken = [each for each in self._taken if each.is_received() != received]
        return found

    def _return(self, batches: list[Taken]) -> None:
        """Empties the list. The library hands them out again in the same order."""
        while batches:
            taken = batches.pop()
            if self._sampler:
                self._sampler.give_back(taken.id)


def _identity(data: Data) -> tuple[bytes | str, int]:
    return data.content or data.name, data.size


def _described(data: Data) -> tuple[object, ...]:
    name, weights = data.name.encode(errors="replace"), sorted(data.weights.items())
    return name, data.content, data.size, data.seed, data.block, data.passes or 0, weights
