"""Follows a site's tickets from the loop's word to the step that the library counts.

Each rank names its own samples. Usually each has named its whole part of the same batches. A number
in the step's vote shows that, and only otherwise do the ranks gather their tickets.
"""

import threading
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol
from weakref import WeakSet, WeakValueDictionary

import numpy as np
import numpy.typing as npt

from headwater import _native
from headwater.batches import digest_of
from headwater.errors import HeadwaterError
from headwater.samples.tickets import (
    NAME_THEM,
    NO_STUBS,
    SERIAL,
    SUPPLY,
    Stubs,
    distinct,
    groups_of,
    without,
)

Numbers = npt.NDArray[np.int64]
# Stands for the batches of which a rank has named its whole part.
Mark = int
NO_BATCH, UNEVEN = 0, -1


class Broadcast(Protocol):
    def __call__(self, numbers: Numbers, is_patient: bool = False) -> None:
        """Overwrites them with the first rank's. A patient call outwaits a hub that is away."""


class Peers(Protocol):
    """The ranks of a site, of which all make the same calls."""

    rank: int
    count: int

    def gather(self, thing: Any) -> list[Any]: ...
    def broadcast(self, channel: object = None) -> Broadcast | None: ...
    def common_mark(self, mark: Mark) -> Mark | None: ...


@dataclass
class Host:
    """All that the supplies need of their site."""

    peers: Peers | None  # None for a site of one process.
    library: Callable[[], _native.Site]  # It changes if the site joins again.
    version: Callable[[], int]
    has_left: Callable[[], bool]
    is_forked: Callable[[], bool]
    # For a loop that has nothing to train: they end its last step, send that, and take in the news.
    end_open_step: Callable[[], None]
    idle: Callable[[], None]
    after_wait: Callable[[], None]


class Holder(Protocol):
    """A supply, as the register sees it."""

    number: int
    is_shared: bool  # Several ranks take its batches.
    is_mirrored: bool  # All of them must also know what became of each sample.

    @property
    def holds_any(self) -> bool: ...
    def check(self) -> None: ...
    def whole_batches(self, own: Stubs) -> list[Stubs] | None: ...
    def before_plan(self, stubs: Stubs) -> None: ...
    def use(self, stubs: Stubs, lacks_peers: bool = False) -> None: ...
    def skip(self, stubs: Stubs) -> None: ...
    def after_step(self) -> None: ...


class Namer(Protocol):
    """Keeps tickets for a later step, on the loop's behalf."""

    def remove(self, stubs: Stubs) -> None: ...


Named = dict[Holder, Stubs]


class Register:
    def __init__(self, host: Host) -> None:
        self.host = host
        self.lock = threading.RLock()  # A loader's thread may take batches during a step.
        self.supplies: WeakValueDictionary[int, Holder] = WeakValueDictionary()  # By number.
        self.holding: set[Any] = set()  # The supplies that have work for a step.
        self.on_give_back: WeakSet[Namer] = WeakSet()
        self.has_told_of_end = False
        self.steps = 0  # Those with tokens.
        # The last update was refused only for failed samples. The first rank's library knows that.
        self.ends_with_last_try = False
        self.loops_thread: threading.Thread | None = None
        self._named: Named | None = None  # For an optimizer's step that may come.
        self._unstepped: Named = {}  # The last that were named, if no step has followed.
        self._own: Named = {}  # A step has trained them, and only this rank knows.
        self._trained: Named = {}  # All ranks know, and the library has yet to count the step.
        self._given_back: Named = {}  # Of mirrored supplies. Only this rank knows.
        self._wholes: list[Stubs] = []  # The batches that the last mark stands for.
        self._latest = self._last_trained = NO_STUBS  # As the loop gave them.

    @property
    def is_in_block(self) -> bool:
        return self._named is not None

    @property
    def names_any(self) -> bool:
        return bool(self._named)

    @property
    def holds_any(self) -> bool:
        """Whether the loop may be working on batches that no step holds yet."""
        return any(each.holds_any for each in self.holding.copy())

    @property
    def has_trained(self) -> bool:
        return bool(self._own or self._trained)

    def name(self, stubs: Stubs) -> None:
        """Until `forget`, an optimizer's step trains these."""
        named, last = self._by_supply(stubs), self._last_trained
        if 0 < len(last) < len(stubs) and np.array_equal(last, stubs[: len(last)]):
            raise HeadwaterError(
                "this step names all of the last step's batches again, and more. Clear your list "
                "of batches whenever you clear the gradients"
            )
        for supply in self.holding.copy():
            supply.check()
        self._named = self._unstepped = named
        self._latest, self.loops_thread = stubs, threading.current_thread()

    def forget(self) -> None:
        self._named = None

    def before_step(self) -> None:
        if self._named is None and self.holds_any:
            raise HeadwaterError(
                f"this step doesn't say which of the run's batches it trains. {NAME_THEM}. A step "
                "on other data goes in `with site.training():`"
            )

    def on_training(self) -> None:
        """An optimizer has stepped."""
        if self._named:
            self._own = _joined(self._own, self._named)
            self._named, self._unstepped, self._last_trained = {}, {}, self._latest

    def on_skipped_step(self) -> None:
        """On every rank. No optimizer has stepped on the last that were named."""
        skipped, self._unstepped = self._unstepped, {}
        self._skip(skipped)

    def on_dropped_step(self) -> None:
        """On every rank. The steps that have yet to be counted never will be."""
        dropped, self._own, self._trained = _joined(self._own, self._trained), {}, {}
        self._skip(dropped)

    def give_back(self, stubs: Stubs) -> None:
        """That is the loop's last word on them, also inside a block that has named them."""
        for namer in self.on_give_back:
            namer.remove(stubs)
        if self._named:
            self._named = _less(self._named, stubs)
        self._unstepped = _less(self._unstepped, stubs)
        named = self._by_supply(stubs)
        mirrored = {x: named.pop(x) for x in [*named] if x.is_mirrored}
        with self.lock:
            self._given_back = _joined(self._given_back, mirrored)
            for supply, own in named.items():
                supply.skip(own)

    def share_given_back(self) -> None:
        """On every rank, since one of them may have given rows back by itself."""
        with self.lock:
            given, self._given_back = self._given_back, {}
        if self._has_mirrors:
            self._skip({x: stubs for x, stubs in given.items() if x in self.holding})

    def before_plan(self) -> None:
        """On every rank. The plan depends on the files that the step ends."""
        self.share_given_back()
        if self._has_mirrors or not self.host.peers:
            self.settle()
        for supply, stubs in _joined(self._own, self._trained).items():
            if supply in self._trained or not supply.is_shared:
                supply.before_plan(stubs)

    def mark(self) -> Mark:
        """For the step's vote."""
        return self._mark_of(self._own)

    def settle(self, common: Mark | None = None) -> None:
        """On every rank, before the step is counted. `common` is the result of their vote."""
        if (found := self._of_all_ranks(self._own, common)) is not None:
            self._own, self._trained = {}, _joined(self._trained, found)

    def on_step(self) -> None:
        """Comes right before the library's step, if that has tokens."""
        with self.lock:
            own, trained, self._own, self._trained = self._own, self._trained, {}, {}
            for supply, stubs in _joined(own, trained).items():
                supply.use(stubs, lacks_peers=supply.is_shared and supply in own)
            self.steps, self.ends_with_last_try = self.steps + 1, False
            for supply in self.holding.copy():
                supply.after_step()

    @property
    def _has_mirrors(self) -> bool:
        return any(each.is_mirrored for each in self.holding.copy())

    def _skip(self, named: Named) -> None:
        of_all = self._of_all_ranks(named) if self._has_mirrors else None
        with self.lock:
            for supply, stubs in (of_all or named).items():
                supply.skip(stubs)

    def _of_all_ranks(self, own: Named, common: Mark | None = None) -> Named | None:
        """None while the ranks are apart."""
        if not (peers := self.host.peers):
            return own
        if common is None and (common := peers.common_mark(self._mark_of(own))) is None:
            return None
        found = self._wholes
        if common == UNEVEN:
            shared = [stubs for supply, stubs in own.items() if supply.is_shared]
            found = peers.gather(np.concatenate([NO_STUBS, *shared]))
        return _joined(own, self._by_supply(np.concatenate([NO_STUBS, *found])))

    def _mark_of(self, named: Named) -> Mark:
        wholes = [x.whole_batches(stubs) for x, stubs in named.items() if x.is_shared]
        if None in wholes:
            return UNEVEN
        self._wholes = [stubs for each in wholes for stubs in each or ()]
        batches = sorted(each[0, :SERIAL].tobytes() for each in self._wholes)
        return digest_of(batches) % 2**62 + 1 if batches else NO_BATCH

    def _by_supply(self, stubs: Stubs) -> Named:
        named = {}
        for number, own in groups_of(stubs, SUPPLY):
            if not (supply := self.supplies.get(number)):
                raise HeadwaterError("this ticket is another site's, or its batches were closed")
            named[supply] = distinct(own)
        return named


def _less(named: Named, gone: Stubs) -> Named:
    return {x: left for x, stubs in named.items() if len(left := without(stubs, gone))}


def _joined(some: Named, more: Named) -> Named:
    both = {x: distinct(np.concatenate([some[x], more[x]])) for x in some.keys() & more.keys()}
    return some | more | both
