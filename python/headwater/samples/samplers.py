"""What a loop iterates over to get its part of the run's data."""

import logging
from collections.abc import Iterator
from typing import Generic

from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.samples.files import Files
from headwater.samples.supply import Supply
from headwater.samples.tickets import INDEX, Row, Rows, Stubs, indices_of, stubs_in


class Sampler:
    """With several ranks, all make the same calls at the same points of the loop."""

    def __init__(self, supply: Supply) -> None:
        self._supply = supply

    @property
    def passes_done(self) -> list[int]:
        """For each set, how many passes acknowledged versions hold whole."""
        return self._supply.passes_done

    def remain(self) -> bool:
        """Waits until the run has samples for this site, or has none left in any pass."""
        return self._supply.remains()

    def give_back(self, *batches: object) -> None:
        """The loop has skipped these batches or tickets. They come again after the next step."""
        if not batches:
            raise HeadwaterError("say what the loop has skipped, as in batches.give_back(batch)")
        self._supply.register.give_back(stubs_in(batches))

    def close(self) -> None:
        """Gives back all that no step holds, and asks for no more. Leaving does that too."""
        self._supply.close()

    def state_dict(self) -> dict[str, object]:
        """The run knows what is done, so it is empty. A StatefulDataLoader then skips nothing."""
        return {}

    def load_state_dict(self, state: object) -> None:
        pass


class Batches(Sampler):
    """Lists of indices, from `Site.batches`. Each index is its own ticket."""

    def __iter__(self) -> Iterator[list[int]]:
        return (indices_of(each[:, INDEX].tolist(), each) for each in self.stubs())

    def stubs(self) -> Iterator[Stubs]:
        """An iteration for a reader that keeps the tickets apart."""
        supply, iteration = self._supply, self._supply.begin_iteration()
        try:
            own, register = supply.take(iteration)[supply.own], supply.register
            if supply.is_over and register.steps and not register.has_told_of_end:
                register.has_told_of_end = True
                say(
                    logging.WARNING,
                    "this epoch is empty, since the run has made all passes over the data. For "
                    "more epochs, give their number, as in Data.of(rows, passes=3)",
                )
            while len(own):
                yield own
                own = supply.take(iteration)[supply.own]
        finally:
            iteration.is_dropped = True


class Stream(Sampler, Generic[Row]):
    """Lists of rows, from `Site.stream`. An iteration goes on where the last one stopped."""

    _supply: Files

    def __iter__(self) -> Iterator[Rows[Row]]:
        files, iteration = self._supply, self._supply.begin_iteration()
        try:
            while (taken := files.take_rows(iteration))[0]:
                yield Rows(taken[0][files.own], taken[1][files.own])
        finally:
            iteration.is_dropped = not files.is_mirrored
