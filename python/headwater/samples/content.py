"""Tells data sets apart by what they hold."""

import hashlib
import itertools
import math
import os
import pickle
import random
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import numpy as np
import numpy.typing as npt

from headwater._native import Surveyor
from headwater.errors import HeadwaterError
from headwater.samples.likeness import Likeness, Sketcher
from headwater.settings import FilePath

# Runs know their sets by the digest, so what goes into it must never change.
MOST_ROWS = 4096
MOST_BYTES = 2**24
FILE_BYTES = 2048  # From a file's start, and from its middle.
# In Surveyor's amounts. A set is read whole if its head shows that it has no more than 1 GiB of
# 64-bit numbers.
HEAD, WHOLE = 2**22, 2**27
ROWS_AT_ONCE = 64

Content = tuple[bytes, Likeness]
Array = npt.NDArray[Any]


def content_of(rows: Any) -> Content:
    """Of anything that has rows by index."""
    digest, likeness = digest_of_rows(rows.__getitem__, len(rows), sketcher := Sketcher())
    return digest, likeness._replace(survey=survey_of(rows, sketcher.unit))


def survey_of(rows: Any, unit: float = 1, are_names: bool = False) -> bytes:
    """Of all the rows in their order, or of a large set's first ones.

    `are_names` says that the rows only name the samples, so that the set isn't read whole.
    """
    surveyor = Surveyor(unit)
    with fixed_seeds():
        read = _survey(surveyor, rows, 0, HEAD)
        if surveyor.amount() * len(rows) <= WHOLE * read:
            read = _survey(surveyor, rows, read, 2 * WHOLE)
    return surveyor.finish(read == len(rows) and not are_names)


def _survey(surveyor: Surveyor, rows: Any, first: int, until_amount: int) -> int:
    """Returns the first row that it hasn't added."""
    while first < len(rows) and surveyor.amount() < until_amount:
        if (table := _table_of(rows, first)) is not None:
            first += surveyor.add_rows(table, until_amount)
            continue
        for fields in _rows_from(rows, first):
            if surveyor.amount() >= until_amount:
                break
            for field in fields:
                (surveyor.add_bytes if isinstance(field, bytes) else surveyor.add)(field)
            surveyor.end_row()
            first += 1
    return first


def _table_of(rows: Any, first: int) -> Array | None:
    """Many rows of a plain array at once."""
    is_array = type(rows) in (np.ndarray, np.memmap) and rows.dtype.kind in "biufc"
    torch = sys.modules.get("torch")
    if not (is_array or (torch and type(rows) is torch.Tensor and rows.layout == torch.strided)):
        return None
    [some] = leaves_of(rows[first : first + 1 + 2**18 // (1 + math.prod(rows.shape[1:]))])
    numbers: Array = _field_of(some)
    return numbers.reshape(len(some), numbers.size // len(some))


def _rows_from(rows: Any, first: int) -> Iterator[list[Any]]:
    """The fields of each. One that can't be read has none, and raises when its turn comes."""
    indices, some = range(first, min(first + ROWS_AT_ONCE, len(rows))), None
    if type(rows).__module__ == "datasets.arrow_dataset" and rows.format["type"] != "custom":
        with suppress(Exception):  # It is several times as fast so.
            some = rows.__getitems__(indices)
    for index in indices:
        try:
            yield [*map(_field_of, leaves_of(some[index - first] if some else rows[index]))]
        except Exception:
            yield []


def _field_of(leaf: Any) -> Any:
    """Bytes, or an array of 64-bit numbers."""
    if isinstance(leaf, str):
        return leaf.encode(errors="surrogatepass")
    if isinstance(leaf, np.ndarray | list | tuple) or type(leaf) in (bool, int, float):
        kind = (array := np.asarray(leaf)).dtype.kind
        if kind in "biufc":
            array = np.stack([array.real, array.imag], -1) if kind == "c" else array
            return np.ascontiguousarray(array, np.int64 if kind in "biu" else np.float64)
    return leaf if isinstance(leaf, bytes) else bytes_of(leaf, Sketcher())


def digest_of_rows(
    row_at: Callable[[int], object], size: int, sketcher: Sketcher | None = None
) -> Content:
    """Of rows that are spread over the whole set, however few of them it reads."""
    sketcher = sketcher or Sketcher()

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
        return content_of(rows)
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


class FileSamples:
    def __init__(self, paths: Sequence[FilePath]) -> None:
        self._paths = paths

    def __len__(self) -> int:
        return len(self._paths)

    def __getitem__(self, index: int) -> object:
        return sample_of_file(self._paths[index])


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
    for leaf in leaves_of(value):
        if not (sketcher and isinstance(leaf, set | frozenset) and not leaf):
            yield bytes_of(leaf, sketcher)


def bytes_of(leaf: Any, sketcher: Sketcher | None) -> bytes:
    if isinstance(leaf, np.ndarray):
        return sketcher.outline_of(leaf) if sketcher else leaf.tobytes()
    if sketcher and isinstance(leaf, set | frozenset):  # Each process has its own order.
        return b"\0".join(sorted(b"\0".join(_parts_of(each)) for each in leaf))
    if sketcher and {*map(type, leaf if isinstance(leaf, list | tuple) else [leaf])} == {float}:
        return sketcher.outline_of(np.array(leaf))
    if isinstance(leaf, list | tuple | str | bytes | None) or type(leaf) in (bool, int, float):
        return ascii(leaf).encode()
    return pickle.dumps(leaf, protocol=4)


def leaves_of(value: Any) -> Iterator[Any]:
    """Arrays, lists of numbers, and single things."""
    if isinstance(value, str | bytes | None) or type(value) in (bool, int, float, set, frozenset):
        yield value
    elif isinstance(value, Mapping):
        for key in sorted(value, key=str):
            yield from leaves_of((key, value[key]))
    elif isinstance(value, list | tuple):
        if {*map(type, value)} <= {int, float}:
            yield value
        else:
            yield from itertools.chain.from_iterable(map(leaves_of, value))
    elif (torch := sys.modules.get("torch")) and torch.is_tensor(value):
        dense = value.detach().cpu().to_dense()
        yield (dense.double() if dense.is_floating_point() else dense).numpy()
    elif hasattr(value, "__array__") or hasattr(value, "__array_interface__"):
        array = np.asarray(value)
        yield from leaves_of(array.tolist()) if array.dtype.hasobject else [array]
    elif getattr(value, "__dict__", None):
        yield from leaves_of(vars(value))
    else:
        yield value
