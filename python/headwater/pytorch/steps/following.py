"""Keeps a site's schedules at the run's step, whatever a checkpoint has put into them."""

import logging
from collections.abc import Callable, Sequence

from headwater.clock import Clock, Lead, Reading, step_at
from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.steps.schedules import Computed, Schedulers, schedule_of

Schedule = Schedulers | Computed
Key = tuple[Schedule, int, int]  # With the length of its steps, and its start.


class Following:
    def __init__(self, saved: Sequence[Lead], most: Callable[[int], int]) -> None:
        """`saved` are the notes in the site's state, and `most` gives the highest of all ranks."""
        self._saved, self._most = saved, most
        self._schedules: dict[object, Schedule] = {}
        self._clocks: dict[Key, Clock] = {}
        self._notes: dict[Key, Lead] = {}

    @property
    def notes(self) -> Sequence[Lead]:
        return [*self._notes.values()] or self._saved

    def move(self, given: object, now: Reading, length: int, start: int, end: int | None) -> int:
        """Returns the run's step. All ranks must call it."""
        found = schedule_of(given)
        schedule = self._schedules.setdefault(found.key, found)
        key = schedule, length, start
        is_first = key not in self._clocks
        if begins_again := self._is_of_another_phase(schedule, start):
            schedule.note(self._notes.get(key) or Lead(0, now.run, length, start, now.rewinds))
            if not is_first:
                schedule.start_again()
        earlier = self._saved_note(key) if is_first else self._notes[key]
        if is_first:
            self._clocks[key] = Clock(now, self._lead_of(key, earlier, now))
            # The next note then shows whether the run has gone back.
            schedule.note(earlier or Lead(0, now.run, length, start))
        step = self._most(step_at(self._clocks[key].read(now), length))
        held = step if end is None else min(step, end)
        rates = earlier.rates if earlier else ()
        if is_first and isinstance(schedule, Schedulers):
            if schedule.step and not begins_again:
                schedule.resume(held)
            else:
                rates = self._begin(schedule, start, held, earlier)
        self._notes[key] = Lead(self._clocks[key].lead, now.run, length, start, now.rewinds, rates)
        schedule.note(self._notes[key])
        schedule.move_to(held)
        return step

    def _is_of_another_phase(self, schedule: Schedule, start: int) -> bool:
        """Only a first phase goes on from steps outside the run. So a later one needs no note."""
        starts = {each.start for each in ([schedule.noted] if schedule.noted else self._saved)}
        return (start not in starts if starts else start > 0) and schedule.step > 0

    def _saved_note(self, key: Key) -> Lead | None:
        """The site's state has it too, for a scheduler that wasn't saved, or saves only a count.

        Several alike are in the order in which the loop first gave them.
        """
        schedule, length, start = key
        if schedule.noted and schedule.noted.start == start:
            return schedule.noted
        alike = [each for each in self._saved if (each.length, each.start) == (length, start)]
        taken, own = sum(each[1:] == key[1:] for each in self._notes), schedule.step * length
        ordered = alike[taken:] + alike[:taken]
        return min(ordered, key=lambda each: own and abs(each.ahead + each.run - own), default=None)

    def _lead_of(self, key: Key, noted: Lead | None, now: Reading) -> float:
        """After a restart the schedule's own step says nothing, since the run has gone on."""
        schedule, length, start = key
        own = schedule.step * length
        has_begun, is_ahead = map(self._most, (now.run + start > 0, own > max(0, now.likely)))
        # Unless the run has gone back, a note from further on is another run's.
        if noted and noted.length == length and (noted.run <= now.run or now.rewinds):
            return noted.ahead
        if not is_ahead or now.rewinds or (start and has_begun):
            return 0
        found = f"this scheduler has made {schedule.step} steps, and is ahead of the run"
        cure = f"give every site start=-{own}, which is start_step= for a Trainer"
        if isinstance(schedule, Schedulers):
            say(logging.WARNING, f"{found}. It stays so. For all to have one schedule, {cure}")
            return max(0, own - now.likely)
        if not has_begun:  # After a restart, its lead would look like steps that a crash has lost.
            raise HeadwaterError(f"{found}. If the job began before the run, {cure}")
        say(logging.WARNING, f"{found}, so it goes back. A job that began earlier needs start=")
        return 0

    def _begin(
        self, schedule: Schedulers, start: int, step: int, noted: Lead | None
    ) -> Sequence[float]:
        """Sets step 0's rates, since a loaded optimizer has later ones. Returns `Lead.rates`."""
        for other, _, its_start in self._notes:
            if its_start == start and isinstance(other, Schedulers) and schedule.is_beside(other):
                schedule.start_beside(other)
                return ()
        starts = {each.start for each in (*self._saved, *self._notes.values())}
        is_new_phase = bool(starts) and start not in starts
        if not noted and (is_new_phase or step == 0 or not schedule.has_trained):
            return schedule.unusual_first_rates()  # The optimizer has had none of this schedule.
        schedule.start_again()
        return noted.rates if noted else ()
