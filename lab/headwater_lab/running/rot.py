"""Flips bits on a replica's disk. It knows only the framing of docs/internals/formats.md."""

import contextlib
import random
import struct
from collections.abc import Iterator
from pathlib import Path

PREAMBLE_BYTES, HEADER_BYTES = 16, 40
FIRST_COPY_BYTES = 200  # Of the acceptor's record. The second lies a sector further on.
MOST_ENTRIES = 4


def records(data: bytes) -> Iterator[tuple[int, int, int]]:
    """Each record's tag, and where it begins and ends."""
    at = PREAMBLE_BYTES
    while at + HEADER_BYTES <= len(data):
        tag, length = struct.unpack_from("<qQ", data, at)
        if (end := at + HEADER_BYTES + length) > len(data):
            return
        yield tag, at, end
        at = end


def flip(file: Path, offset: int) -> None:
    with file.open("r+b") as opened:
        opened.seek(offset)
        byte = opened.read(1)
        opened.seek(offset)
        opened.write(bytes(value ^ 1 for value in byte))


def rot(disk: Path, rank: int, replicas: int, dice: random.Random) -> int:
    """Damages the ledger, the acceptor's file and every payload, and returns how many records.

    Each replica takes the entries and shards whose numbers leave its own remainder, so every record
    keeps a good copy. A running hub may delete a file meanwhile.
    """
    count = 0
    for file in (disk / "ledger.hw", *sorted(disk.glob("payloads/*.sealed"))):
        with contextlib.suppress(FileNotFoundError):
            own = [r for r in records(file.read_bytes()) if r[0] >= 0 and r[0] % replicas == rank]
            most = MOST_ENTRIES if file.name == "ledger.hw" else 1
            for _, begin, end in dice.sample(own, min(most, len(own))):
                flip(file, dice.randrange(begin, end))
                count += 1
    with contextlib.suppress(FileNotFoundError):
        flip(disk / "acceptor.hw", dice.randrange(FIRST_COPY_BYTES))
    return count
