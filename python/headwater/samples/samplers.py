"""What a loop iterates over to get its part of the run's data."""

import weakref
from collections.abc import Iterator
from typing import Generic, TypeVar

from headwater.samples.deliveries import (
    Delivery,
    calling_loader,
    follow_prefetchers,
    is_cycled,
    is_resuming,
)
from headwater.samples.files import Files
from headwater.samples.supply import Supply

Row = TypeVar("Row")
Part = tuple[int, int]  # Of a site's batch: which one, and of how many.


class Reader:
    """Lives as long as the generator that holds it."""


class Sampler:
    """With several ranks, all make the same calls at the same points of the loop."""

    def __init__(self, supply: Supply, part: Part) -> None:
        self._supply = supply
        self._part, self._parts = part

    @property
    def passes_done(self) -> list[int]:
        """For each set, how many passes acknowledged versions hold whole."""
        return self._supply.passes_done

    def remain(self) -> bool:
        """Waits until the run has samples for this site, or has none left in any pass."""
        return self._supply.remains()

    def give_back(self) -> None:
        """The loop has skipped what it got since its last step, and wants that trained later."""
        self._supply.give_back()

    def close(self) -> None:
        """Gives back all that no step holds, and asks for no more. Leaving does that too."""
        self._supply.close()

    def state_dict(self) -> dict[str, object]:
        """The run knows what is done, so it is empty. A StatefulDataLoader then skips nothing."""
        return {}

    def load_state_dict(self, state: object) -> None:
        pass

    def _turns(self, loader: Delivery | None = None) -> Iterator[None]:
        """Ends any earlier iteration, and goes on until a later one ends this one.

        Within one iteration of a loader, its sampler may begin several. They count as one.
        """
        begun = loader.iterations if loader else {}
        if is_cycled(self._supply):
            begun[self._supply] = self._supply.iteration
        elif begun.get(self._supply) != self._supply.iteration:
            begun[self._supply] = self._supply.begin_iteration()
            follow_prefetchers(self._supply, loader)
        number = begun[self._supply]
        reader = loader or Reader()  # A loader may outlive its sampler's iteration.
        self._supply.has_reader = weakref.ref(reader)
        self._supply.has_ended = loader.has_ended if loader else lambda: True
        while number == self._supply.iteration:
            self._supply.end_left_iterations()
            yield
        raise self._supply.ended()


class Batches(Sampler):
    """Lists of indices, from `Site.batches`. It is also a `batch_sampler` for a DataLoader."""

    def __iter__(self) -> Iterator[list[int]]:
        supply, loader = self._supply, calling_loader()
        for _ in self._turns(loader):
            if not (taken := supply.take(may_wait=not supply.per_step)):
                return
            if loader:
                loader.expect(supply, taken)
            else:
                supply.receive(taken)
            yield taken.indices[self._part :: self._parts].tolist()


class Stream(Sampler, Generic[Row]):
    """Lists of rows, from `Site.stream`. An iteration goes on where the last one stopped."""

    _supply: Files

    def __iter__(self) -> Iterator[list[Row]]:
        files, may_resume = self._supply, True
        for _ in self._turns():
            if not (rows := files.take_rows()):
                return
            if may_resume := may_resume and is_resuming():
                files.return_rows_ahead()
            files.receive_next(len(rows))
            if len(rows) < self._parts and not may_resume:
                files.repeat_last_row(self._parts - len(rows))
            yield rows[self._part :: self._parts] or rows[-1:]
