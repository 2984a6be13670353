"""Shows whether a site's ranks have read the same rows.

Each rank of a stream trains the rows at its own positions. If they read a file differently, some of
its rows are at no rank's positions.
"""

import marshal
import secrets
import zlib
from collections.abc import Callable
from typing import Any

import numpy as np

from headwater.errors import HeadwaterError
from headwater.samples.content import bytes_of, leaves_of
from headwater.samples.likeness import Sketcher
from headwater.samples.register import UNEVEN, Peers

Key = Callable[[Any], object]
ENDED, FAILED = -1, -2
MARSHAL_VERSION = 2  # Later ones depend on how an object is referred to.


class Reading:
    """A checksum of all that this rank has read."""

    def __init__(self, peers: Peers, key: Key | None) -> None:
        self._peers, self._key = peers, key
        self._sum = 0
        self._files: set[int] = set()  # Those that were read since the ranks last agreed.

    def add_row(self, file: int, row: object, unclear: set[int]) -> None:
        """`unclear` has the checksums of the file's rows of which a part can't be compared.

        The other parts must tell such rows apart. If they don't, the ranks can't agree.
        """
        checksum, is_whole = _checksum_of(self._key(row) if self._key else row)
        if not is_whole:
            checksum = secrets.randbits(32) if checksum in unclear else checksum
            unclear.add(checksum)
        self.add(file, checksum)

    def add(self, file: int, event: int) -> None:
        self._sum = zlib.crc32(event.to_bytes(8, "little", signed=True), self._sum)
        self._files.add(file)

    def compare(self) -> None:
        """Between a read and the ranks' next message, since unequal reads part their calls."""
        if self._files and self._peers.common_mark(self._sum) == UNEVEN:
            raise HeadwaterError(
                "this site's ranks have read different rows, or rows that can't be compared, in "
                f"one of the files {sorted(self._files)[:8]}. Some rows might never be trained. "
                "Let every rank read the same rows in the same order, and shuffle them with a seed "
                "that all ranks share. If they do, and the rows differ only by augmentation or the "
                "like, say what tells rows apart, as in site.stream(..., key=lambda row: row['id'])"
            )
        self._files.clear()


def _checksum_of(row: object) -> tuple[int, bool]:
    """And whether it covers the whole row."""
    checksum, is_whole = 0, True
    try:
        for leaf in leaves_of(row):
            try:
                checksum = zlib.crc32(_buffer_of(leaf), checksum)
            except Exception:  # A row may hold any object.
                is_whole = False
    except Exception:
        is_whole = False
    return checksum, is_whole


def _buffer_of(leaf: Any) -> Any:
    if isinstance(leaf, np.ndarray):
        return np.ascontiguousarray(leaf).view(np.uint8)
    if type(leaf) in (int, float, str, bytes, list, tuple):
        return marshal.dumps(leaf, MARSHAL_VERSION)
    return bytes_of(leaf, Sketcher() if isinstance(leaf, set | frozenset) else None)
