"""Finds a loop that puts new arrays in its dict, in place of writing to those of the site."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import numpy.typing as npt

from headwater.errors import HeadwaterError

Array = npt.NDArray[Any]


class Rebinding:
    """The dict may have got another use, so a new entry alone is no fault.

    It is one if a step then changes the entry, and has never changed the site's array since.
    """

    def __init__(self, given: Mapping[str, Array]) -> None:
        self._given = given
        # Any other mapping may make its arrays anew each time.
        self._watched = dict(given) if type(given).__getitem__ is dict.__getitem__ else {}
        self._copies: dict[str, tuple[Array, Array]] = {}  # Of the site's array, and of the entry.

    def check(self) -> None:
        """Comes at the end of the loop's step, and `note` after the library's."""
        for key, (own_before, entry_before) in self._copies.copy().items():
            own, entry = self._watched[key], self._other_entry(key)
            if not _are_equal(own, own_before):
                del self._watched[key], self._copies[key]
            elif entry is not None and not any(_are_equal(entry, x) for x in (own, entry_before)):
                raise HeadwaterError(
                    f"{key!r} was replaced by another array, whose changes can't be sent. Update "
                    f"it in place, as by arrays[{key!r}] -= step or arrays[{key!r}][...] = new"
                )

    def note(self) -> None:
        entries = ((key, self._other_entry(key)) for key in self._watched)
        self._copies = {key: (self._watched[key].copy(), x) for key, x in entries if x is not None}

    def _other_entry(self, key: str) -> Array | None:
        """A copy, in the type of the site's array."""
        own, entry = self._watched[key], self._given.get(key)
        if entry is own or not isinstance(entry, np.ndarray | np.generic):
            return None
        if entry.shape != own.shape or entry.dtype.kind not in "fiu":
            return None
        with np.errstate(all="ignore"):
            return np.array(entry, own.dtype)


def _are_equal(one: Array, other: Array) -> bool:
    return np.array_equal(one, other, equal_nan=True)
