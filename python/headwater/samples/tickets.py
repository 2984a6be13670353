"""What a loop shows to say which samples a step trains.

A ticket is a plain value. It may be pickled, queued, cut and shown late. It is no tensor, so no
framework moves it to a device.
"""

from collections.abc import Iterable
from contextlib import suppress
from typing import Any, TypeVar

import numpy as np
import numpy.typing as npt

from headwater import _native
from headwater.errors import HeadwaterError

Row = TypeVar("Row")

# One row for each sample that was handed out, or for each row of a file.
Stubs = npt.NDArray[np.int64]
# Its columns. A supply gives each stub a serial number, and a batch goes by that of its first.
# The library knows a sample by its index and its place. A file's rows also have a line's number.
SUPPLY, BATCH, SERIAL, INDEX, PLACE, LINE = range(WIDTH := 6)
NO_STUBS: Stubs = np.zeros((0, WIDTH), np.int64)

NAME_THEM = (
    "Put the step in `with site.training(batch):`, with each batch that it trains. For a "
    "DataLoader, headwater.loader(dataset, batches) gives pairs of a ticket and a batch"
)


class Ticket:
    """Stands for the samples of one batch, in their order.

    Index it with a slice, a list of positions or a mask to get a ticket for only those samples.
    """

    def __init__(self, stubs: Stubs) -> None:
        self.stubs = stubs

    def __len__(self) -> int:
        return len(self.stubs)

    def __getitem__(self, which: Any) -> "Ticket":
        which = which.tolist() if hasattr(which, "tolist") else which  # A mask may be on a device.
        return Ticket(self.stubs[which].reshape(-1, WIDTH))


class Book(dict[int, bytes]):
    """A batch's stubs, by their indices. It fills itself only if the loop takes the batch apart."""

    def __init__(self, numbers: list[int], stubs: Stubs) -> None:
        self.numbers, self.stubs = numbers, stubs

    def __missing__(self, number: int) -> bytes:
        self.update(found := dict(zip(self.numbers, _bytes_of(self.stubs), strict=True)))
        return found[number]


class Index(int):
    """A sample's index, which is also its ticket. It stays so if an offset is added."""

    book: dict[int, bytes]

    def __add__(self, offset: Any) -> Any:
        found = int(self) + offset
        return _lone_index(found, self.book[self]) if type(offset) is int else found

    __radd__ = __add__


class Rows(list[Row]):
    """A stream's batch."""

    def __init__(self, rows: Iterable[Row] = (), stubs: Stubs = NO_STUBS) -> None:
        super().__init__(rows)
        self.ticket = Ticket(stubs)


def indices_of(numbers: list[int], stubs: Stubs) -> list[int]:
    if len({*numbers}) < len(numbers):  # A small set's batch may have a sample of several passes.
        return [*map(_lone_index, numbers, _bytes_of(stubs))]
    return _native.with_attributes(Index, numbers, {"book": Book(numbers, stubs)})


def _lone_index(number: int, stub: bytes) -> Any:
    return _native.with_attributes(Index, [number], {"book": {number: stub}})[0]


def _bytes_of(stubs: Stubs) -> list[bytes]:
    rows: list[bytes] = np.ascontiguousarray(stubs).view(f"V{8 * WIDTH}").ravel().tolist()
    return rows


def stubs_in(thing: object) -> Stubs:
    if isinstance(thing, Rows):
        if len(thing) != len(thing.ticket):
            raise HeadwaterError(
                f"this batch came with {len(thing.ticket)} rows, and now has {len(thing)}. Name "
                "those that the step trains by their first positions, as in rows.ticket[[0, 2]]"
            )
        return thing.ticket.stubs
    if isinstance(thing, Ticket):
        return thing.stubs
    if isinstance(thing, Index):
        return stubs_in([thing])
    if not isinstance(thing, list | tuple):
        raise HeadwaterError(
            f"{thing!r:.40} is no ticket. Give a batch as site.batches or site.stream gave it, a "
            "ticket of headwater.loader, or a list of those"
        )
    first, last = (getattr(thing[at], "book", None) if thing else None for at in (0, -1))
    if first is last and isinstance(first, Book) and first.numbers == thing:
        return first.stubs
    with suppress(AttributeError):
        found = b"".join([each.book[each] for each in thing])
        return np.frombuffer(found, np.int64).reshape(-1, WIDTH)
    return stubs_in(thing[0]) if len(thing) == 1 else np.concatenate([*map(stubs_in, thing)])


def groups_of(stubs: Stubs, column: int) -> list[tuple[int, Stubs]]:
    """Those with each value in the column, by ascending value."""
    if not len(stubs):
        return []
    if (stubs[:, column] == stubs[0, column]).all():
        return [(int(stubs[0, column]), stubs)]
    stubs = stubs[np.argsort(stubs[:, column], kind="stable")]
    values, firsts = np.unique(stubs[:, column], return_index=True)
    return [*zip(values.tolist(), np.split(stubs, firsts[1:]), strict=True)]


def batches_of(stubs: Stubs) -> list[tuple[int, Stubs]]:
    """For the result of `distinct`."""
    is_one = len(stubs) and stubs[0, BATCH] == stubs[-1, BATCH]
    return [(int(stubs[0, BATCH]), stubs)] if is_one else groups_of(stubs, BATCH)


def without(stubs: Stubs, gone: Stubs) -> Stubs:
    for supply, own in groups_of(gone, SUPPLY):
        stubs = stubs[(stubs[:, SUPPLY] != supply) | ~np.isin(stubs[:, SERIAL], own[:, SERIAL])]
    return stubs


def distinct(stubs: Stubs) -> Stubs:
    """For those of one supply. They come in the order in which they were handed out."""
    if (stubs[1:, SERIAL] > stubs[:-1, SERIAL]).all():
        return stubs
    return stubs[np.unique(stubs[:, SERIAL], return_index=True)[1]]
