"""Hands the library's batches to the loop, and takes back those that no step has named.

Only the loop's word makes a sample done, and a ticket stays good after its batch was taken back.
So the time at which that happens decides only whether a sample is repeated, never whether it is
lost. Only a site's first rank asks the library. It tells the others what it got.
"""

import enum
import logging
import secrets
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from headwater import _native
from headwater.data import Data
from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.samples.register import Broadcast, Numbers, Register
from headwater.samples.tickets import (
    BATCH,
    INDEX,
    LINE,
    NO_STUBS,
    SERIAL,
    SUPPLY,
    WIDTH,
    Stubs,
    batches_of,
)

Part = tuple[int, int]  # Of a site's batch: which one, and of how many.
COMING_POLL_S = 0.001
ENDING_POLL_S = 0.02
PATIENT_POLLS = 250  # After these, a site that waits lets go of its other sets' batches.
# A sampler that sorts a pool of batches may keep one back for so many steps, with no repeat.
PATIENCE_STEPS = 256
UNUSED_STEPS = 8  # After these, an iteration that the loop has dropped is taken back.
MOST_STEPS_WITH_GAPS = 32


class Outlook(enum.IntEnum):
    """Supply of include/headwater/data.h."""

    READY = 0
    WAIT = 1
    ENDING = 2
    DONE = 3


@dataclass(eq=False)
class Iteration:
    newest_trained: int = 0  # A batch.
    used_at: int = 0  # The site's steps when it last gave a batch, or one was trained.
    has_run_out: bool = False
    age: int = 0  # The others that have begun since it last gave a batch.
    is_dropped: bool = False  # Python has closed it. Ranks see that at different times.

    @property
    def is_left(self) -> bool:
        """A prefetcher that cycles begins anew before the loop has the last batch."""
        return self.age > 1 if self.has_run_out else self.age > 0 or self.is_dropped


class Out:
    """A batch that the loop was handed, and that steps don't hold whole."""

    def __init__(self, handle: int, stubs: Stubs, iteration: Iteration) -> None:
        self.handle, self.stubs, self.iteration = handle, stubs, iteration  # The library's id.
        self.number, self.step = int(stubs[0, BATCH]), iteration.used_at
        self.is_untrained = np.ones(len(stubs), bool)
        self.is_open = self.is_untrained.copy()  # Neither trained nor given back.
        self.is_untouched = True

    @property
    def is_overtaken(self) -> bool:
        return self.number < self.iteration.newest_trained

    @property
    def is_gap(self) -> bool:
        """Whether the loop may have forgotten to name it."""
        return self.is_untouched and (self.is_overtaken or not self.iteration.newest_trained)


class Drawn(NamedTuple):
    handle: int
    samples: Numbers  # Each row has an index and a place.


class Supply:
    """All ranks make the same calls, unless it is `alone`.

    The site's batch has `least` to `size` samples, of which this rank trains its `part`.
    """

    def __init__(
        self,
        register: Register,
        data: Data | Sequence[Data],
        size: int,
        *,
        least: int = 1,
        part: Part = (0, 1),
        from_thread: bool = False,
        alone: bool = False,
        only_if_known: bool = False,
    ) -> None:
        self.register, self._host, self._lock = register, register.host, register.lock
        self._sets = list(data) if isinstance(data, Sequence) else [data]
        if not all(isinstance(each, Data) for each in self._sets):
            raise HeadwaterError("give a headwater.Data, such as Data.of(rows), or a list of them")
        self._identities = frozenset((x.content or x.name, x.size) for x in self._sets)
        self._size, self._least, self._only_if_known = size, least, only_if_known
        self.own = slice(part[0], None, part[1])
        self._thread, self._from_thread = threading.current_thread(), from_thread
        self._tell = None if alone else self._broadcast()
        self._asks = alone or not self._host.peers or self._host.peers.rank == 0
        self.is_shared, self.is_mirrored = bool(self._tell), False
        self._out: dict[int, Out] = {}  # By number.
        self._serial = 1
        self._iteration = Iteration()  # For a caller that has none of its own.
        self._gaps = self._steps_with_gaps = 0
        self._is_closed = False
        self.has_run_out = False
        self.is_over = False  # At the last request, the run had no sample left to train.
        self.number = self._agreed(secrets.randbits(62))
        self._open()
        register.supplies[self.number] = self

    @property
    def passes_done(self) -> list[int]:
        self._follow_site()
        done = self._sampler.passes_done() if self._sampler else [0] * len(self._sets)
        return [int(each) for each in self._from_first_rank(np.array(done, np.int64))]

    @property
    def progress(self) -> tuple[int, int]:
        """The first set's DataProgress of data.h. Only the rank that asks knows."""
        return self._sampler.progress() if self._sampler else (0, 0)

    @property
    def has_likeness(self) -> bool:
        """Whether the run keeps one for the first set. Only the rank that asks knows."""
        return bool(self._sampler and self._sampler.has_likeness(0))

    @property
    def holds_any(self) -> bool:
        return bool(self._out)

    def begin_iteration(self) -> Iteration:
        self._check_caller()
        with self._lock:
            for each in {out.iteration for out in self._outs_of_kin()}:
                each.age += 1
        return Iteration()

    def take(self, iteration: Iteration | None = None, may_wait: bool = True) -> Stubs:
        """The whole site's batch. It is empty at the data's end."""
        return self._hand_out(*self._draw(may_wait), iteration)

    def remains(self) -> bool:
        self._check_caller()
        self._follow_site()
        self._host.end_open_step()
        with self._lock:
            for each in {out.iteration for out in self._outs_of_kin()}:
                each.age += each.has_run_out
            has_work = any(each._has_work() for each in self._kin())
        return bool(self._agreed(has_work)) or self._wait(is_loop=True)

    def check(self) -> None:
        if self._steps_with_gaps >= MOST_STEPS_WITH_GAPS:
            raise HeadwaterError(
                f"each of the last {MOST_STEPS_WITH_GAPS} steps has left out a batch. If the loop "
                "skips so many on purpose, call give_back with each. If it accumulates, name all "
                "of a step's batches, as in site.training(list_of_batches)"
            )

    def whole_batches(self, own: Stubs) -> list[Stubs] | None:
        """The site's batches, if these are this rank's whole part of each."""
        found = []
        for batch, stubs in batches_of(own):
            out = self._out.get(batch)
            if not (out and np.array_equal(out.stubs[self.own, SERIAL], stubs[:, SERIAL])):
                return None
            found.append(out.stubs)
        return found

    def before_plan(self, stubs: Stubs) -> None:
        """Comes before the plan of the step that trains them."""

    def use(self, stubs: Stubs, lacks_peers: bool = False) -> None:
        """If it `lacks_peers`, the other ranks may have trained the rest of these batches."""
        self._follow_site()
        self._use(stubs)
        has_moved_on = False
        for out, positions in self._find(stubs):
            out.is_untrained[positions] = out.is_open[positions] = out.is_untouched = False
            iteration = out.iteration
            iteration.newest_trained = max(iteration.newest_trained, out.number)
            iteration.used_at = self.register.steps
            has_moved_on |= not iteration.age
            if lacks_peers:
                self.doubt(out.stubs[out.is_open])
            if not out.is_open.any():
                self._return(self._out.pop(out.number), is_try=True)
        for supply in self._kin() if has_moved_on else ():
            supply._take_back(lambda out: out.iteration.age > 0)

    def skip(self, stubs: Stubs) -> None:
        """The library takes a batch back once the loop has had its say on all of it."""
        for out, positions in self._find(stubs):
            out.is_open[positions] = out.is_untouched = False
            if not out.is_open[slice(None) if self.is_mirrored else self.own].any():
                self._return(self._out.pop(out.number), is_try=True)

    def doubt(self, stubs: Stubs) -> None:
        """The next step may hold them, and makes none of them done. The ledger lists repeats."""
        if self._sampler and len(stubs):
            self._sampler.doubt_samples(np.unique(stubs[:, INDEX:LINE], axis=0))

    def after_step(self) -> None:
        def is_due(out: Out) -> bool:
            if out.iteration.is_dropped and out.iteration.used_at < steps - UNUSED_STEPS:
                return True
            return out.step < steps - PATIENCE_STEPS and (out.is_overtaken or out.iteration.is_left)

        steps = self.register.steps
        self._take_back(is_due)
        gaps = sum(each.is_gap for each in self._out.values())
        self._steps_with_gaps = self._steps_with_gaps + 1 if gaps > self._gaps else 0
        self._gaps = gaps
        if not self._has_work():
            self.register.holding.discard(self)

    def close(self) -> None:
        with self._lock:
            if not (self._is_closed or self._host.has_left()):
                self._follow_site()
                self._take_back(lambda _: True)
                if self._sampler:
                    self._sampler.close()
            self._is_closed = True
            self.register.holding.discard(self)
            self.register.supplies.pop(self.number, None)

    def _has_work(self) -> bool:
        return bool(self._out)

    def _find(self, stubs: Stubs) -> list[tuple[Out, Numbers | slice]]:
        """The batches that are still out, with the positions of these in each."""
        found = [(self._out[at], own) for at, own in batches_of(stubs) if at in self._out]
        return [
            (out, slice(None) if len(own) == len(out.stubs) else own[:, SERIAL] - out.number)
            for out, own in found
        ]

    def _hand_out(self, handle: int, samples: Numbers, iteration: Iteration | None) -> Stubs:
        """`samples` has a stub's last columns."""
        iteration = iteration or self._iteration
        iteration.has_run_out = not len(samples)
        if iteration.has_run_out:
            return NO_STUBS
        stubs = np.zeros((len(samples), WIDTH), np.int64)
        stubs[:, INDEX : INDEX + samples.shape[1]] = samples
        with self._lock:
            first, self._serial = self._serial, self._serial + len(stubs)
            stubs[:, SUPPLY], stubs[:, BATCH] = self.number, first
            stubs[:, SERIAL] = np.arange(first, self._serial)
            iteration.age, iteration.used_at = 0, self.register.steps
            self._out[first] = Out(handle, stubs, iteration)
            self.register.holding.add(self)
        return stubs

    def _take_back(self, is_due: Callable[[Out], bool], is_at_end: bool = False) -> None:
        """The loop may have trained a batch that it passed by, so the ledger lists that one.

        It has had a try at such a batch, and at one that it would otherwise get for ever.
        """
        for out in reversed([*filter(is_due, self._out.values())]):
            del self._out[out.number]
            if out.is_overtaken:
                self.doubt(out.stubs[out.is_open])
            is_stuck = is_at_end and out.step == self.register.steps
            was_in_vain = (
                out.iteration.has_run_out or is_stuck
            ) and not out.iteration.newest_trained
            self._return(out, is_try=out.is_overtaken or was_in_vain)

    def _left_at_end(self) -> set[Out]:
        """While a prefetcher has newer batches on their way, an overtaken one may be so too."""
        outs = self._outs_of_kin()
        left = {out for out in outs if out.iteration.is_left}
        return {*outs} if all(out in left or out.is_overtaken for out in outs) else left

    def _use(self, stubs: Stubs) -> None:
        for batch, own in batches_of(stubs):
            if self._sampler:
                handle = out.handle if (out := self._out.get(batch)) else 0
                self._sampler.use_samples(handle, own[:, INDEX:LINE])

    def _return(self, out: Out, is_try: bool) -> None:
        self._give_back(out.handle, is_try)

    def _give_back(self, handle: int, is_try: bool = False) -> None:
        if self._sampler:
            (self._sampler.pass_over if is_try else self._sampler.give_back)(handle)

    def _let_go(self) -> None:
        """The site that this one waits for may be waiting for these."""
        for out in self._out.values():
            self._give_back(out.handle)

    def _kin(self) -> list["Supply"]:
        """This one, and the site's others that have batches of any of its sets."""
        others = self.register.holding.copy() - {self}
        return [self, *(x for x in others if not self._identities.isdisjoint(x._identities))]

    def _outs_of_kin(self) -> list[Out]:
        return [out for each in self._kin() for out in each._out.values()]

    def _wait(self, is_loop: bool = False) -> bool:
        """Whether the run has more for this site."""
        handle = self._draw(may_wait=True, is_loop=is_loop).handle
        self._give_back(handle)
        return bool(handle)

    def _draw(self, may_wait: bool, is_loop: bool = False) -> Drawn:
        """Others may yet give samples back, so it waits for those if the loop has none in hand."""
        may_wait &= (is_loop or self._is_loops_thread) and (self.is_shared or not self._host.peers)
        versions, waits = set(), 0
        while True:
            outlook, has_left, is_idle, version, drawn = self._ask()
            versions.add(version)
            if outlook is Outlook.WAIT:
                time.sleep(COMING_POLL_S)
                continue
            self.has_run_out, self.is_over = outlook is not Outlook.READY, outlook is Outlook.DONE
            if outlook is Outlook.READY:
                break
            if has_left:
                with self._lock:
                    left = self._left_at_end()
                    for supply in self._kin():
                        supply._take_back(left.__contains__, is_at_end=True)
                continue
            if outlook is Outlook.DONE or not (may_wait and is_idle):
                break
            if (waits := waits + 1) == PATIENT_POLLS:
                with self._lock:
                    for supply in self.register.holding:
                        supply._let_go()
            self._host.end_open_step()
            self._host.idle()
            time.sleep(ENDING_POLL_S)
        if self.is_over and self.is_shared and (is_loop or self._is_loops_thread):
            is_last = self._sampler and self._sampler.ends_with_last_try()
            self.register.ends_with_last_try = bool(self._agreed(bool(is_last)))
        if len(versions) > 1 and may_wait:
            self._host.after_wait()
        return drawn

    def _ask(self) -> tuple[Outlook, bool, bool, int, Drawn]:
        self._check_caller()
        self._follow_site()
        message = np.zeros(7 + 2 * self._size, np.int64)
        head, pairs = message[:7], message[7:]
        if self._sampler:
            with self._lock:
                outlook, handle, taken = self._sampler.take()
                _say_warnings(self._sampler)
                has_left = not handle and bool(self._left_at_end())
                is_idle = not (handle or any(each._has_work() for each in self._kin()))
            count, version = len(taken) // pairs.itemsize, self._host.version()
            head[:] = self.number, outlook, has_left, is_idle, version, handle, count
            pairs[:count] = np.frombuffer(taken, np.int64)
        self._from_first_rank(message)
        number, outlook, has_left, is_idle, version, handle, count = head.tolist()
        if number != self.number:
            raise HeadwaterError(
                "this site's ranks are taking different batches. Take them at the same points of "
                "the loop on every rank, and end an earlier thread before you begin another"
            )
        drawn = Drawn(handle, pairs[:count].reshape(-1, 2))
        return Outlook(outlook), bool(has_left), bool(is_idle), version, drawn

    def _broadcast(self) -> Broadcast | None:
        if not (peers := self._host.peers):
            return None
        request = self._sets, self._size, self._least, self._from_thread
        if any(each != request for each in peers.gather(request)):
            raise HeadwaterError(
                "this site's ranks have different data, or ask for batches of different sizes. "
                "Give every rank the whole data: the site splits each batch among them"
            )
        return peers.broadcast((self._identities, self._size) if self._from_thread else None)

    def _open(self) -> None:
        self._opened_at = self._host.library()
        self._sampler: _native.Sampler | None = None
        self._out.clear()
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
        if self._opened_at is not self._host.library() and not self._is_closed:
            self._open()

    @property
    def _is_loops_thread(self) -> bool:
        return threading.current_thread() in (self._thread, self.register.loops_thread)

    def _check_caller(self) -> None:
        if self._host.is_forked():
            raise HeadwaterError(
                "a DataLoader's worker can't take batches. Pass site.batches(...) to "
                "headwater.loader, which hands them to its workers"
            )
        if self.is_shared and not (self._from_thread or self._is_loops_thread):
            raise HeadwaterError(
                "on several ranks, a thread other than the loop's can take only batches from "
                "site.batches(..., from_thread=True)"
            )
        if self._is_closed:
            raise HeadwaterError("these batches were closed; ask the site for new ones")

    def _agreed(self, number: int) -> int:
        return int(self._from_first_rank(np.array([number], np.int64))[0])

    def _from_first_rank(self, numbers: Numbers) -> Numbers:
        if self._tell:
            self._tell(numbers)
        return numbers


def _say_warnings(sampler: _native.Sampler) -> None:
    for warning in sampler.take_warnings():
        say(logging.WARNING, warning)


def _described(data: Data) -> tuple[object, ...]:
    name, weights = data.name.encode(errors="replace"), sorted(data.weights.items())
    order = data.size, data.seed, data.block, data.passes or 0
    return name, data.content, *order, weights
