"""Keeps a site's schedules at the run's step, whatever a checkpoint has put into them."""

import logging
from collections.abc import Callable, Sequence

from headwater.clock import Clock, Note, Reading, step_at
from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.steps.schedules import Computed, Schedulers, schedule_of

Schedule = Schedulers | Computed
Key = tuple[Schedule, int, int]  # With the length of its steps, and its start.


class Following:
    def __init__(self, saved: Sequence[Note], most: Callable[[int], int]) -> None:
        """`saved` are the notes in the site's state, and `most` gives the highest of all ranks."""
        self._saved, self._most = saved, most
        self._schedules: dict[object, Schedule] = {}
        self._clocks: dict[Key, Clock] = {}
        self._notes: dict[Key, Note] = {}

    @property
    def notes(self) -> Sequence[Note]:
        return [*self._notes.values()] or self._saved

    def move(self, given: object, now: Reading, length: int, start: int, end: int | None) -> int:
        """Returns the run's step. All ranks must call it."""
        found = schedule_of(given)
        schedule = self._schedules.setdefault(found.key, found)
        key = schedule, length, start
        is_first = key not in self._clocks
        if is_first:
            self._saved = [_without_lead(each, start) for each in self._saved]
            if schedule.noted:
                schedule.note(_without_lead(schedule.noted, start))
        if begins_again := self._is_of_another_phase(schedule, start):
            schedule.note(self._notes.get(key) or Note(0, now.run, length, start, now.rewinds))
            if not is_first:
                schedule.start_again()
        earlier = self._saved_note(key) if is_first else self._notes[key]
        if is_first:
            self._check_not_ahead(key, earlier, now)
            self._clocks[key] = Clock(now)
            # The next note then shows whether the run has gone back.
            schedule.note(earlier or Note(0, now.run, length, start))
        step = self._most(step_at(self._clocks[key].read(now), length))
        held = step if end is None else min(step, end)
        rates = earlier.rates if earlier else ()
        if is_first and isinstance(schedule, Schedulers):
            if schedule.step and not begins_again:
                schedule.resume(held)
            else:
                rates = self._begin(schedule, start, held, earlier)
        self._notes[key] = Note(0, now.run, length, start, now.rewinds, rates)
        schedule.note(self._notes[key])
        schedule.move_to(held)
        return step

    def _is_of_another_phase(self, schedule: Schedule, start: int) -> bool:
        """Only a first phase goes on from steps outside the run. So a later one needs no note."""
        starts = {each.start for each in ([schedule.noted] if schedule.noted else self._saved)}
        return (start not in starts if starts else start > 0) and schedule.step > 0

    def _saved_note(self, key: Key) -> Note | None:
        """The site's state has it too, for a scheduler that wasn't saved, or saves only a count.

        Several alike are in the order in which the loop first gave them.
        """
        schedule, length, start = key
        if schedule.noted and schedule.noted.start == start:
            return schedule.noted
        alike = [each for each in self._saved if (each.length, each.start) == (length, start)]
        taken, own = sum(each[1:] == key[1:] for each in self._notes), schedule.step * length
        ordered = alike[taken:] + alike[:taken]
        return min(ordered, key=lambda each: own and abs(each.run - own), default=None)

    def _check_not_ahead(self, key: Key, noted: Note | None, now: Reading) -> None:
        """Steps that a crash or a rewind took away are made again. Others need a `start`."""
        schedule, length, start = key
        own = schedule.step * length
        # Unless the run has gone back, a note from further on is another run's.
        has_followed = noted and noted.length == length and noted.run <= now.run
        is_ahead = own > max(0, now.likely) and not has_followed and not now.rewinds
        has_begun = self._most(now.run + start > 0)
        if not self._most(is_ahead) or (start and has_begun):
            return
        found = f"this scheduler has made {schedule.step} steps, and is ahead of the run"
        cure = f"If the job began before the run, {_give(-own)}"
        if not has_begun or isinstance(schedule, Schedulers):
            raise HeadwaterError(f"{found}. {cure}. After a restart, give join its state=")
        # This kind can't save a note, so those may be steps that a crash has lost.
        say(logging.WARNING, f"{found}, so it goes back. {cure}")

    def _begin(
        self, schedule: Schedulers, start: int, step: int, noted: Note | None
    ) -> Sequence[float]:
        """Sets step 0's rates, since a loaded optimizer has later ones. Returns `Note.rates`."""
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


def _without_lead(note: Note, start: int) -> Note:
    """A lead is the same as an earlier start, which all sites can be given."""
    lead = round(note.lead)
    if lead and start == note.start:
        raise HeadwaterError(
            "this checkpoint's schedule was ahead of the run, which other sites can't know. To "
            f"keep its place, {_give(start - lead)}"
        )
    return note._replace(lead=0, run=note.run + lead, start=note.start - lead)


def _give(start: int) -> str:
    return f"give every site's catch_up start={start}, which is start_step= for a Trainer"
