"""Tells data sets apart by what they hold, without reading all of them."""

import hashlib
import itertools
import math
import os
import pickle
import random
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from typing import Any

import numpy as np

from headwater.errors import HeadwaterError
from headwater.samples.likeness import Likeness, Sketcher
from headwater.settings import FilePath

# Runs know their sets by the digest, so what goes into it must never change.
MOST_ROWS = 4096
MOST_BYTES = 2**24
FILE_BYTES = 2048  # From a file's start, and from its middle.

Content = tuple[bytes, Likeness]


def digest_of_rows(row_at: Callable[[int], object], size: int) -> Content:
    """Of rows that are spread over the whole set, however few of them it reads."""

    sketcher = Sketcher()

    def bytes_at(index: int) -> bytes:
        row = row_at(index)
        try:
            sketcher.add(_parts_of(row, sketcher))
            return b"\0".join(_parts_of(row))
        except Exception as error:  # A row may be any object.
            raise _unknown(f"row {index} has no digest ({error!r:.80})") from error

    with fixed_seeds():
        first = bytes_at(0)
    with fixed_seeds():
        if bytes_at(0) != first:
            raise _unknown("the first row differs each time that it is read")
        stride = next(n for n in itertools.count(size * 618 // 1000) if math.gcd(n, size) == 1)
        digest, read = hashlib.blake2b(first, digest_size=16), len(first)
        for count in range(1, min(size, MOST_ROWS)):
            if read >= MOST_BYTES:
                break
            digest.update(row := bytes_at(count * stride % size))
            read += len(row)
    return digest.digest(), sketcher.likeness()


def digest_in_worker(rows: Any, **options: Any) -> Content:
    """Leaves no file open that a DataLoader's workers would share. `options` are that loader's."""
    from torch.utils.data import DataLoader

    loader = DataLoader(rows, None, sampler=[0], num_workers=1, collate_fn=_in_worker, **options)
    found: Content | HeadwaterError
    [found] = loader
    if isinstance(found, HeadwaterError):
        raise found
    return found


def _in_worker(_: object) -> Content | HeadwaterError:
    rows = sys.modules["torch"].utils.data.get_worker_info().dataset
    try:
        return digest_of_rows(rows.__getitem__, len(rows))
    except HeadwaterError as error:
        return error


def _unknown(why: str) -> HeadwaterError:
    return HeadwaterError(
        f"{why}, so the run can't tell which sites have this data. Name it yourself, as in "
        "headwater.Data(name, size)"
    )


def sample_of_file(path: FilePath) -> tuple[int, bytes, bytes]:
    with open(path, "rb") as file:
        size, start = os.fstat(file.fileno()).st_size, file.read(FILE_BYTES)
        file.seek(size // 2)
        return size, start, file.read(FILE_BYTES)


@contextmanager
def fixed_seeds() -> Iterator[None]:
    """Rows that are augmented at random are then the same at every site."""
    with ExitStack() as undo:
        undo.callback(random.setstate, random.getstate())
        random.seed(0)
        undo.callback(np.random.set_state, np.random.get_state())
        np.random.seed(0)
        if torch := sys.modules.get("torch"):
            undo.callback(torch.set_rng_state, torch.get_rng_state())
            torch.default_generator.manual_seed(0)
        yield


def _parts_of(value: Any, sketcher: Sketcher | None = None) -> Iterator[bytes]:
    """A sketcher gets the numbers that may have been rounded, and the parts then lack them."""
    if isinstance(value, Mapping):
        for key in sorted(value, key=str):
            yield from _parts_of((key, value[key]), sketcher)
    elif sketcher and isinstance(value, set | frozenset):  # Each process has its own order.
        yield from sorted(b"\0".join(_parts_of(each)) for each in value)
    elif isinstance(value, list | tuple) and not {*map(type, value)} <= {int, float}:
        for each in value:
            yield from _parts_of(each, sketcher)
    elif sketcher and {*map(type, value if isinstance(value, list | tuple) else [value])} == {
        float
    }:
        yield sketcher.outline_of(np.array(value))
    elif isinstance(value, list | tuple | str | bytes | None) or type(value) in (bool, int, float):
        yield ascii(value).encode()
    elif (torch := sys.modules.get("torch")) and torch.is_tensor(value):
        dense = value.detach().cpu().to_dense()
        array = (dense.double() if dense.is_floating_point() else dense).numpy()
        yield from _parts_of(array, sketcher)
    elif hasattr(value, "__array__") or hasattr(value, "__array_interface__"):
        if (array := np.asarray(value)).dtype.hasobject:
            yield from _parts_of(array.tolist(), sketcher)
        else:
            yield sketcher.outline_of(array) if sketcher else array.tobytes()
    elif getattr(value, "__dict__", None):
        yield from _parts_of(vars(value), sketcher)
    else:
        yield pickle.dumps(value, protocol=4)
