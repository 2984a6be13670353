"""Where a site's schedule should stand, so that slow and fast sites end together."""

from collections import deque
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

KEPT_READINGS = 16


class Reading(NamedTuple):
    """The first three are in the units of one schedule."""

    run: float  # What acknowledged versions hold.
    own: float  # What this site has done since it joined.
    judged: float  # The part of that whose fate is known.
    rewinds: int = 0  # As in Progress.

    @property
    def likely(self) -> float:
        return self.run + self.own - self.judged


class Note(NamedTuple):
    """What a checkpoint keeps of a schedule that has followed the run."""

    lead: float  # Zero. Until 0.4.0, a schedule could stay so far ahead of the run.
    run: float  # Where the run stood when this was noted.
    length: int  # Of the schedule's steps.
    start: int
    rewinds: int = 0  # The run's, when this was noted.
    rates: Sequence[float] = ()  # Of its step 0, if they don't follow from `initial_lr`.


def step_at(position: float, length: int) -> int:
    return max(0, int((position + 0.5) // length))


class Clock:
    """The run's progress is known only up to its last version, which is some seconds old.

    So the clock counts the site's own steps, and is corrected only if that takes it further from
    the run than one version explains. A site that trains alone then keeps its own count. One
    that has proved faster than the run gets no room ahead, since it would use it up and end early.
    """

    def __init__(self, now: Reading) -> None:
        self._undone = 0.0  # The site's work up to the last rewind. No version will add any of it.
        self._is_fast = False
        self._set(now)

    def _set(self, now: Reading) -> None:
        self._position = now.likely
        self._own = now.own
        self._versions = deque([now], maxlen=KEPT_READINGS)

    def read(self, now: Reading) -> float:
        """It goes back only if the run does."""
        if now.rewinds != self._versions[-1].rewinds:
            self._undone = now.own
            self._set(now._replace(judged=now.own))
        now = now._replace(judged=max(now.judged, self._undone))
        if now.run != self._versions[-1].run:
            self._versions.append(now)
        least, most = self._bounds(now)
        counted = self._position + now.own - self._own
        self._is_fast |= counted > most + 0.5
        self._position = max(self._position, least, min(counted, most))
        self._own = now.own
        return self._position

    def _bounds(self, now: Reading) -> tuple[float, float]:
        first, last = self._versions[0], self._versions[-1]
        pairs = list(pairwise(self._versions))
        # News of a version may come before that of the site's part in it.
        own_doubt = max((new.judged - old.judged for old, new in pairs), default=0)
        runs_doubt = max((new.run - old.run for old, new in pairs), default=0)
        run, judged = last.run - first.run, last.judged - first.judged
        # Never above 1: after a pause the site looks slow, and a jump can't be taken back.
        pace = run / judged if judged > run + runs_doubt else 1
        doubt = max(pace * own_doubt, runs_doubt)
        likely = now.run + pace * (now.own - last.judged)
        return max(now.run, likely - doubt), likely + (0 if self._is_fast else doubt)
