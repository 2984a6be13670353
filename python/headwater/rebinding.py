"""Finds an array that a NumPy loop can no longer reach, as after `w = w - step`.

The site can't see the loop's names, but Python counts the references to an object.
"""

import gc
import sys
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from itertools import pairwise
from typing import Any

import numpy as np
import numpy.typing as npt

from headwater.errors import HeadwaterError


class Rebinding:
    def __init__(self, given: Mapping[str, npt.NDArray[Any]], names: dict[str, list[str]]) -> None:
        """`names` has all those of each array."""
        self._given = {"dict": given if isinstance(given, dict) else {}}
        self._names = names
        self._things: dict[int, object] = {}  # By id: the arrays, and all that they are views of.
        self._chains: dict[str, list[int]] = {}
        for key in names:
            self._note(key, given[key])
        links = {link for each in self._chains.values() for link in pairwise(each)}
        self._own = Counter(base for _, base in links)
        self._were_named = self._named()

    @contextmanager
    def own_references(self) -> Iterator[None]:
        """The references that this block leaves are the site's."""
        self._own.subtract({each: _references(self._things, each) for each in self._things})
        yield
        self._own.update({each: _references(self._things, each) for each in self._things})

    def check(self) -> None:
        has_dict, named = _references(self._given, "dict") > 0, self._named()
        for key in self._chains:
            is_as_given = self._entries(key) and (has_dict or key not in self._were_named)
            if not (is_as_given or key in named):
                raise HeadwaterError(
                    f"only the site still has the array {key!r}, so steps can't change it. Keep "
                    "the array, and update it in place: `w -= step`, not `w = w - step`"
                )

    def _note(self, key: str, array: npt.NDArray[Any]) -> None:
        if chain := {id(each): each for each in _ways_to(array)}:
            self._things |= chain
            self._chains[key] = list(chain)

    def _entries(self, key: str) -> int:
        found = map(self._given["dict"].get, self._names[key])
        return sum(id(each) == self._chains[key][0] for each in found)

    def _named(self) -> set[str]:
        """The arrays whose memory the loop reaches other than through the dict."""
        own = self._own.copy()
        own.update({chain[0]: self._entries(key) for key, chain in self._chains.items()})
        held = {each for each in self._things if _references(self._things, each) > own[each]}
        return {key for key, chain in self._chains.items() if not held.isdisjoint(chain)}


def _ways_to(thing: object) -> list[object]:
    """It, and each of its bases. It is empty if others may share the memory, as with a file's."""
    if isinstance(thing, bytes | bytearray):
        return [thing]
    if isinstance(thing, np.ndarray):
        if thing.flags.owndata:
            return [thing]
        bases = _ways_to(thing.base)
    elif type(thing).__name__ in ("memoryview", "managedbuffer"):
        bases = [each for base in gc.get_referents(thing) for each in _ways_to(base)]
    else:
        return []
    return bases and [thing, *bases]


def _references(holder: Mapping[Any, object], key: object) -> int:
    """To an entry, apart from the holder's."""
    lone = {key: object()}
    return sys.getrefcount(holder[key]) - sys.getrefcount(lone[key])
