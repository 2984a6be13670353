"""Follows each batch from the library to the step that trains it.

A step holds only batches that reached the loop in its current iteration. Only a site's first rank
asks the library. It tells the others what it got.
"""

import enum
import itertools
import logging
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol, TypeVar
from weakref import WeakKeyDictionary

import numpy as np
import numpy.typing as npt

from headwater import _native
from headwater.data import Data
from headwater.errors import HeadwaterError
from headwater.events import say

if TYPE_CHECKING:
    from headwater.site import Site

Numbers = npt.NDArray[np.int64]
Thing = TypeVar("Thing")
Identity = tuple[bytes | str, int]  # Of a set.
COMING_POLL_S = 0.001
ENDING_POLL_S = 0.02

_numbers = itertools.count()
# The site's steps when it last left an iteration over the set with batches, but without a step.
_left_at: "WeakKeyDictionary[Site, dict[Identity, int]]" = WeakKeyDictionary()
# The sets whose last iteration was only a look, which was taken back. See `_what_is_left`.
_looked_at: "WeakKeyDictionary[Site, set[Identity]]" = WeakKeyDictionary()


class Broadcast(Protocol):
    def __call__(self, numbers: Numbers, is_patient: bool = False) -> None:
        """Overwrites them with the first rank's. A patient call outwaits a hub that is away."""


class Outlook(enum.IntEnum):
    """Supply of include/headwater/data.h."""

    READY = 0
    WAIT = 1
    ENDING = 2
    DONE = 3


class Left(enum.IntEnum):
    """The batches of an iteration that the loop will no longer train."""

    NOTHING = 0
    READ_AHEAD = 1
    ALL = 2


@dataclass(eq=False)
class Taken:
    id: int
    indices: Numbers


class Answer(NamedTuple):
    outlook: Outlook
    is_idle: bool  # The site has no batch of these sets.
    version: int
    taken: Taken


class Supply:
    """Every rank makes the same calls, unless it is `alone`. A batch has `least` to `size` samples.

    With `per_step`, a step holds only so many of the received batches, the oldest first.
    """

    _READ_AHEAD_CURE = "Pass per_step=, with the number of batches in each optimizer step"

    def __init__(
        self,
        site: "Site",
        data: Data | Sequence[Data],
        size: int,
        *,
        least: int = 1,
        per_step: int = 0,
        alone: bool = False,
        only_if_known: bool = False,
    ) -> None:
        self.site, self._number = site, next(_numbers)
        self._sets = list(data) if isinstance(data, Sequence) else [data]
        if not all(isinstance(each, Data) for each in self._sets):
            raise HeadwaterError("give a headwater.Data, such as Data.of(rows), or a list of them")
        self._identities = [(each.content or each.name, each.size) for each in self._sets]
        self._size, self._least, self._only_if_known = size, least, only_if_known
        self._tell = None if alone else site._broadcast_for((self._sets, size, least), per_step > 0)
        self._asks = alone or site._rank == 0
        self._lock = threading.RLock()  # A loader's thread may take batches during a step.
        self._ahead: list[Taken] = []  # The loop has yet to get them.
        self._received: list[Taken] = []
        self._trained = 0  # So many of those, the oldest, wait for their step to be counted.
        self._receivers: set[threading.Thread] = set()  # Since the last step.
        self._is_closed = False
        self.per_step = per_step
        # So many of the newest received batches are known not to have reached the loop.
        self.held_back: Callable[[], int] = int
        self.on_receiving: Callable[[], None] = lambda: None
        self._unreached: list[Taken] = []  # Those at the last step.
        self.iteration = 0  # The number of the only one that may take batches.
        self.has_reader: Callable[[], object] = lambda: True  # The loop still has that iteration.
        self.has_ended: Callable[[], bool] = lambda: True  # For the loop too, if it has run out.
        self._has_stepped = self.has_run_out = False  # In that iteration.
        # How many batches the loop had left after a skip, which it may yet call give_back for.
        self._left_by_skip: int | None = None
        self._had_no_tokens = False  # In a step since the last batch.
        self._has_failed_read = False  # Of which the other ranks don't know.
        self.is_over = False  # At the last request, the run had no sample left to train.
        self._open()

    @property
    def passes_done(self) -> list[int]:
        self._follow_site()
        done = self._sampler.passes_done() if self._sampler else [0] * len(self._sets)
        return [int(each) for each in self._from_first_rank(np.array(done, np.int64))]

    @property
    def has_likeness(self) -> bool:
        """Whether the run keeps one for the first set. Only the rank that asks knows."""
        return bool(self._sampler and self._sampler.has_likeness(0))

    @property
    def ahead(self) -> list[Taken]:
        return [*self._ahead]

    def begin_iteration(self) -> int:
        """Ends this site's earlier ones over these sets, and takes back all that no step holds."""
        self._check_process()
        self._follow_site()
        for supply in self._kin():
            with supply._lock, supply._sparing_open_step(supply is self):
                supply._end_iteration(self)
        return self.iteration

    def end_left_iterations(self) -> None:
        """Takes back what the loop has left of other sets, before it gets a batch of these.

        The first rank decides, since each rank drops its iterators in its own time.
        """
        others = sorted(self.site._supplies.copy() - {self}, key=lambda each: each._number)
        others = [each for each in others if each._has_all_ranks() and not each.per_step]
        if self.per_step or not others:
            return
        found = np.array([each._what_is_left() for each in others], np.int64)
        for supply, left in zip(others, self._from_first_rank(found), strict=True):
            with supply._lock:
                if left == Left.ALL:
                    with supply._sparing_open_step():
                        supply._take_back(heir=supply)
                    self.site._has_doubted_batches = True
                elif left == Left.READ_AHEAD:
                    supply._return_undelivered()

    def take(self, may_wait: bool) -> Taken | None:
        """None at the data's end. Others may yet give samples back, so it waits for those if it
        may, and if no batch of this site's is untrained."""
        versions, may_wait = set(), may_wait and self._has_all_ranks()
        while True:
            outlook, is_idle, version, taken = self._ask()
            versions.add(version)
            if outlook is Outlook.WAIT:
                time.sleep(COMING_POLL_S)
                continue
            self.has_run_out, self.is_over = outlook is not Outlook.READY, outlook is Outlook.DONE
            if outlook is Outlook.READY:
                break
            if may_wait and not (self.per_step or self._ahead) and self._end_open_step():
                continue
            if outlook is Outlook.DONE or not (may_wait and is_idle):
                break
            self.site._idle()
            time.sleep(ENDING_POLL_S)
        if len(versions) > 1 and self._has_all_ranks():
            self.site._after_wait()
        return taken if outlook is Outlook.READY else None

    def remains(self) -> bool:
        self._end_last_step()
        if self._received and self.has_run_out and not (self._ahead or self.per_step):
            raise self._needs_step()
        if any(each._holds_any() for each in self._kin()):
            return True
        taken = self.take(may_wait=True)
        self.return_ahead()
        return taken is not None

    def is_in_step(self) -> bool:
        """Whether the loop may be working on batches that no step holds yet."""
        return self._in_hand() > 0

    def receive(self, taken: Taken) -> None:
        with self._lock:
            if taken not in self._ahead:
                raise self.ended()
            self._ahead.remove(taken)
            self._received.append(taken)
            self.on_receiving()
            self._note_receiver()

    def receive_next(self, count: int) -> None:
        """The loop has so many more batches, in the order in which they were taken."""
        for taken in self._ahead[:count]:
            self.receive(taken)

    def return_ahead(self, taken: Taken | None = None) -> None:
        """The loop won't get this batch, or by default any that it doesn't have."""
        with self._lock:
            returned = [each for each in self._ahead if taken in (None, each)]
            self._ahead = [each for each in self._ahead if each not in returned]
            self._return(returned)

    def on_failed_read(self, taken: Taken) -> None:
        with self._lock:
            if self.site._rank_count > 1:
                self.receive(taken)
                self._has_failed_read = True
            elif taken in self._ahead:
                self._ahead.remove(taken)
                self._pass_over(taken)

    def on_training(self, steps: int) -> None:
        """An optimizer has stepped. So many steps have yet to be counted, with that one."""
        with self._lock:
            if self.is_in_step() and self.has_reader():
                _looked_at.get(self.site, set()).discard(self._identities[0])
            self._has_stepped = True
            self._trained = self._reached(steps * self.per_step)

    def before_plan(self) -> None:
        """Comes before the plan of a step that has tokens."""

    def on_step(self, has_tokens: bool) -> None:
        """Comes right before the library's step. A batch with no tokens goes with the next one."""
        with self._lock:
            self._has_stepped, self._left_by_skip = True, None
            self._had_no_tokens = not has_tokens
            if has_tokens:
                self._check_step()
                self._use_received()
            if not self._holds_any():
                self.site._supplies.discard(self)

    def on_skipped_step(self, is_sure: bool = True) -> None:
        """The site has seen that no step trains what the loop has, or at least not all of it."""
        with self._lock:
            for taken in () if is_sure else self._untrained():
                self._doubt(taken)
            self._skip(slice(self._trained, self._reached(self._trained + self.per_step)))
            self._left_by_skip = self._in_hand()

    def on_dropped_step(self, is_skip: bool) -> None:
        """The steps that have yet to be counted never will be. The loop can see only a skip."""
        with self._lock:
            dropped, self._trained = self._trained, 0
            self._skip(slice(dropped))
            self._left_by_skip = self._in_hand() if is_skip else None

    def give_back(self) -> None:
        """The loop says so, perhaps of a step that the site has already seen it skip."""
        with self._lock:
            if not (self.per_step and self._may_be_at_skip()):
                # A loop that accumulates may keep the gradients of all but the last.
                for taken in self._untrained(but_last=True):
                    self._doubt(taken)
                self.on_skipped_step()
            self._left_by_skip = None

    def close(self) -> None:
        with self._lock:
            if not (self._is_closed or self.site._final):
                self._take_back(heir=None)
                if self._sampler and self._opened_at is self.site._native:
                    self._close_sampler(self._sampler)
            self._is_closed = True
            self.site._supplies.discard(self)

    def reads_ahead(self, who: str) -> HeadwaterError:
        return HeadwaterError(
            f"{who} takes these batches ahead of the loop, so the site can't see which step trains "
            f"them. {self._READ_AHEAD_CURE}"
        )

    def ended(self) -> HeadwaterError:
        if self._is_closed:
            return HeadwaterError("these batches were closed; ask the site for new ones")
        return HeadwaterError(
            "a later iteration over these batches has ended this one; use one at a time"
        )

    def drop_read_ahead(self) -> None:
        """The site is about to join again, and the loop has none of these batches."""
        with self._lock:
            self._take_back(heir=None)

    def _close_sampler(self, sampler: _native.Sampler) -> None:
        sampler.close()

    def _needs_step(self) -> HeadwaterError:
        return HeadwaterError(
            "the pass can't end, since no step has followed this site's last batches. Step "
            "the optimizer on them, even if they are fewer than usual"
        )

    def _end_last_step(self) -> None:
        """Batches with no tokens wait for the next step. At the data's end, none comes."""
        self._end_open_step()
        if self._had_no_tokens and self.has_run_out:
            self.on_skipped_step(is_sure=False)

    def _end_open_step(self) -> bool:
        """Whether there was one, and it has ended. All ranks must take part."""
        if not (self._trained and self._has_all_ranks()):
            return False
        self.site._end_open_step()
        return not self._trained

    def _has_all_ranks(self) -> bool:
        return self.site._rank_count == 1 or bool(self._tell)

    def _kin(self) -> list["Supply"]:
        """This one, and the site's others that have batches of any of its sets."""
        sets = {*self._identities}
        others = self.site._supplies.copy() - {self}
        return [self, *(each for each in others if not sets.isdisjoint(each._identities))]

    def _holds_any(self) -> bool:
        return bool(self._ahead or self._received)

    def _in_hand(self) -> int:
        return max(0, len(self._received) - self.held_back())

    def _may_be_at_skip(self) -> bool:
        """The loop is past a skipped step once its own thread has got another batch."""
        if self._left_by_skip is None:
            return False
        return self._in_hand() <= self._left_by_skip or bool(self._receivers - {_loops_thread()})

    def _doubted(self) -> list[Taken]:
        """Those that the loop may have gradients of. It may as well have dropped them."""
        if self._received == self._unreached and not self.has_run_out:
            return []
        return self._received[: self._trained + self.per_step - 1 if self.per_step else None]

    def _untrained(self, but_last: bool = False) -> list[Taken]:
        """Those that the loop has worked on since an optimizer last stepped."""
        untrained = self._received[self._trained : self._reached(self._trained + self.per_step)]
        return untrained[:-1] if but_last else untrained

    def _what_is_left(self) -> Left:
        """A loop may also begin an iteration for each batch that it trains. It would get that batch
        for ever, so of the iterations that had no step, only the first in a row counts as a look.
        """
        if self.has_reader() or self._is_delivered():
            return Left.NOTHING
        if not self._untrained():
            return Left.READ_AHEAD
        if not self._has_stepped:
            looked_at = _looked_at.setdefault(self.site, set())
            if self._identities[0] in looked_at:
                return Left.READ_AHEAD
            looked_at.add(self._identities[0])
        return Left.ALL

    def _is_delivered(self) -> bool:
        """Whether the loop has got the whole iteration."""
        return self.has_run_out and not self._ahead and self.has_ended()

    def _return_undelivered(self) -> None:
        self.return_ahead()

    @contextmanager
    def _sparing_open_step(self, goes_on: bool = True) -> Iterator[None]:
        """What an optimizer has trained stays with its step, though others have yet to end that."""
        spared = pop(self._with_loop(), slice(self._trained * (goes_on and not self.per_step)))
        self._trained -= len(spared)
        try:
            yield
        finally:
            self._with_loop()[:0] = spared
            self._trained += len(spared)

    def _with_loop(self) -> list[Any]:
        return self._received

    def _end_iteration(self, heir: "Supply") -> None:
        has_only_looked = bool(self._doubted()) and not self._has_stepped
        left_at, steps = _left_at.setdefault(self.site, {}), self.site._steps
        if has_only_looked and left_at.get(self._identities[0]) == steps:
            self.on_skipped_step(is_sure=False)  # It would get the same batches for ever.
        self._take_back(heir)
        if has_only_looked:
            if left_at.get(self._identities[0]) == steps - 1:
                raise HeadwaterError(
                    "this loop begins several iterations for each step, and each would begin with "
                    "the batch of the one before. Keep one iter(batches), and call next on that"
                )
            left_at[self._identities[0]] = steps

    def _take_back(self, heir: "Supply | None") -> None:
        """Ends the iteration. The next one is that of `heir`."""
        self.iteration += 1
        self._has_stepped = self.has_run_out = self._has_failed_read = False
        self._left_by_skip = None
        self._receivers.clear()
        for taken in self._doubted():
            self._doubt(taken)
        self._hand_down(heir)
        self._trained = 0

    def _hand_down(self, heir: "Supply | None") -> None:
        self._return(self._received + self._ahead)
        self._received, self._ahead = [], []

    def _note_receiver(self) -> None:
        self._receivers.add(_loops_thread())
        self._had_no_tokens = False

    def _check_step(self) -> None:
        if self._has_failed_read:
            error = HeadwaterError(
                "this rank's read of a batch failed, and the other ranks can't see that. Skip such "
                "a step on every rank, and call give_back() on each"
            )
        elif self._receivers - {_loops_thread()} and not self.per_step:
            error = self.reads_ahead("another thread")
        else:
            self._receivers.clear()
            return
        self._take_back(heir=self)
        raise error

    def _use_received(self) -> None:
        for taken in pop(self._received, self._next_step()):
            if self._sampler:
                self._sampler.use(taken.id)

    def _next_step(self) -> slice:
        count = min(self._trained, self.per_step or self._trained)
        self._trained -= count
        return slice(count)

    def _skip(self, which: slice) -> None:
        self._has_stepped, self._has_failed_read = True, False
        self._skip_received(which)

    def _skip_received(self, which: slice) -> None:
        for taken in pop(self._received, which):
            self._pass_over(taken)

    def _reached(self, most: int) -> int:
        """How many of the received batches the loop has worked on. `most` is for `per_step`."""
        reached = self._in_hand()
        self._unreached = self._received[reached:]
        return min(reached, most) if self.per_step else reached

    def _doubt(self, taken: Taken) -> None:
        if self._sampler:
            self._sampler.doubt(taken.id)

    def _pass_over(self, taken: Taken) -> None:
        if self._sampler:
            self._sampler.pass_over(taken.id)

    def _return(self, batches: list[Taken]) -> None:
        """The library hands them out again in the same order."""
        for taken in reversed(batches):
            if self._sampler:
                self._sampler.give_back(taken.id)

    def _open(self) -> None:
        self._opened_at = self.site._native
        self._sampler: _native.Sampler | None = None
        if self._asks:
            sets = [_described(each) for each in self._sets]
            likenesses = [each.likeness for each in self._sets]
            self._sampler = self._opened_at.open_data(
                sets, self._size, self._least, likenesses, self._only_if_known
            )
            _say_warnings(self._sampler)
        if self._tell:  # The first rank has waited for the hubs.
            self._tell(np.zeros(1, np.int64), is_patient=True)

    def _follow_site(self) -> None:
        """It may have loaded a state, and joined again."""
        if self._opened_at is not self.site._native and not self._is_closed:
            self._open()

    def _check_process(self) -> None:
        if self.site._is_forked:
            raise HeadwaterError(
                "a DataLoader's worker can't take batches. Pass site.batches(...) as the loader's "
                "batch_sampler, and it hands them to its workers"
            )

    def _ask(self) -> Answer:
        self._check_process()
        if self._is_closed:
            raise self.ended()
        self._follow_site()
        message = np.zeros(5 + self._size, np.int64)
        head, samples = message[:5], message[5:]
        if self._sampler:
            with self._lock:
                outlook, number, indices = self._sampler.take()
                _say_warnings(self._sampler)
                is_idle = not (indices or any(each._holds_any() for each in self._kin()))
            head[:] = outlook, is_idle, self.site.version.number, number, len(indices) // 8
            samples[: len(indices) // 8] = np.frombuffer(indices, np.int64)
        self._from_first_rank(message)
        outlook, is_idle, version, number, count = head.tolist()
        taken = Taken(number, samples[:count])
        if count:
            with self._lock:
                self._ahead.append(taken)
                self.site._supplies.add(self)
        return Answer(Outlook(outlook), bool(is_idle), version, taken)

    def _from_first_rank(self, numbers: Numbers) -> Numbers:
        if self._tell:
            self._tell(numbers)
        return numbers


def pop(things: list[Thing], which: slice) -> list[Thing]:
    popped, things[which] = things[which], []
    return popped


def _loops_thread() -> threading.Thread:
    """A thread that Python didn't start, such as autograd's on a GPU, works for the main one."""
    thread = threading.current_thread()
    return threading.main_thread() if isinstance(thread, threading._DummyThread) else thread


def _say_warnings(sampler: _native.Sampler) -> None:
    for warning in sampler.take_warnings():
        say(logging.WARNING, warning)


def _described(data: Data) -> tuple[object, ...]:
    name, weights = data.name.encode(errors="replace"), sorted(data.weights.items())
    order = data.size, data.seed, data.block, data.passes or 0
    return name, data.content, *order, weights
