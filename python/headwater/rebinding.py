"""Finds an array that a NumPy loop can no longer reach, as after `w = w - step`.

The site can't see the loop's names, but Python counts the references to an object.
"""

import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy.typing as npt

from headwater.errors import HeadwaterError


class Rebinding:
    def __init__(self, given: Mapping[str, npt.NDArray[Any]], names: dict[str, list[str]]) -> None:
        """`names` has all those of each array. A view is left out: its base may be in use."""
        self._given = {"dict": given if isinstance(given, dict) else {}}
        self._names = names
        self._arrays = {key: given[key] for key in names if given[key].flags.owndata}
        self._own = dict.fromkeys(self._arrays, 0)
        self._were_named = {key for key in self._arrays if self._other_references(key)}

    @contextmanager
    def own_references(self) -> Iterator[None]:
        """The references that this block leaves are the site's."""
        before = {key: _references(self._arrays, key) for key in self._arrays}
        yield
        self._own = {key: _references(self._arrays, key) - before[key] for key in before}

    def check(self) -> None:
        has_dict = _references(self._given, "dict") > 0
        for key in self._arrays:
            is_as_given = self._entries(key) and (has_dict or key not in self._were_named)
            if not (is_as_given or self._other_references(key)):
                raise HeadwaterError(
                    f"only the site still has the array {key!r}, so steps can't change it. Keep "
                    "the array, and update it in place: `w -= step`, not `w = w - step`"
                )

    def _entries(self, key: str) -> int:
        return sum(self._given["dict"].get(name) is self._arrays[key] for name in self._names[key])

    def _other_references(self, key: str) -> int:
        return _references(self._arrays, key) - self._own[key] - self._entries(key)


def _references(holder: Mapping[str, object], key: str) -> int:
    """To an entry, apart from the holder's."""
    lone = {key: object()}
    return sys.getrefcount(holder[key]) - sys.getrefcount(lone[key])
