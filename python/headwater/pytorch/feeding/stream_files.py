"""The files of a stream of the package `datasets`, numbered alike at every site."""

import os
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from copy import copy, deepcopy
from itertools import chain, groupby, islice
from typing import Any

import numpy as np
import torch
from torch.utils.data import DataLoader, TensorDataset

from headwater.batches import digest_of
from headwater.errors import HeadwaterError
from headwater.pytorch.feeding.reseeding import picks_by_position, streams_in
from headwater.samples.content import (
    Content,
    FileSamples,
    digest_of_rows,
    fixed_seeds,
    survey_of,
)

PROBED_FILES = 8
MOST_PROBED_ROWS = 4096
SHORT_BATCH = 3
MOST_OPENED_SHARDS = 1024
# The parts of a stream that treat each file by itself.
SHUFFLES = {"BufferShuffled", "InterleavedShards"}
CHANGES = SHUFFLES | {"RebatchedArrow", "SelectColumns", "Mapped", "Filtered", "Formatted"}
BY_FILE = CHANGES | {"", "Arrow", "VerticallyConcatenatedMultiSources"}

Shuffles = tuple[np.random.Generator, ...]
Cut = Callable[[str], str]  # Gives the part of a path that counts.


class StreamFiles:
    """`order` has the stream's index for each of the run's. Only a shuffle makes them differ.

    A shuffled stream's files count in the order of their names, unless `as_listed`.
    """

    def __init__(self, stream: Any, as_listed: bool = False) -> None:
        self._stream, self._parts = stream, _parts_of(stream)
        kinds = {*map(_kind_of, self._parts)}
        is_whole = type(stream).__module__.startswith("datasets.") and not stream._distributed
        if not (is_whole and kinds <= BY_FILE) or any(map(picks_by_position, self._parts)):
            raise HeadwaterError("the stream can't be read file by file")
        self.count: int = stream.num_shards
        self.order = [*range(self.count)]
        self._probes = [probe * self.count // PROBED_FILES for probe in range(PROBED_FILES)]
        if "BufferShuffled" in kinds:
            self.order = _as_listed([*enumerate(_shuffles_in(stream._ex_iterable))])
        if kinds & SHUFFLES and not as_listed:  # A folder lists its files in any order.
            source = stream._ex_iterable
            keys = [*zip(_names_in(source), _first_rows_in(source), strict=True)]
            self.order.sort(key=keys.__getitem__)

    def file(self, index: int) -> Any:
        """By the stream's own index. To interleave one Parquet file only sleeps for seconds."""
        return _without({"InterleavedShards"}, self._stream.shard(self.count, index))

    def check_tails(self) -> None:
        if any(getattr(each, "drop_last_batch", False) for each in self._parts):
            raise HeadwaterError("drop_last_batch would drop the last rows of each file")

    def drops_rests(self) -> bool:
        """Whether a batched map drops the rest of each batch, as one that packs rows may."""
        if not any(getattr(each, "batched", False) for each in self._parts):
            return False
        some = _without(SHUFFLES, self._stream.shard(1, 0))
        maps = (each for each in _parts_of(some) if getattr(each, "batched", False))
        with fixed_seeds():
            return any(_drops_rests(each) for each in maps if _kind_of(each) == "Mapped")

    def content(self) -> Content:
        """The digest depends on the shuffle, and the likeness doesn't."""
        probes = self._probes

        def first_row(probe: int) -> object:
            return next(iter(self.file(probes[probe])), None)

        def first_unshuffled_row(probe: int) -> object:
            return next(iter(_without(SHUFFLES, self.file(self.order[probes[probe]]))), None)

        digest, likeness = digest_of_rows(first_row, PROBED_FILES)
        if digest == digest_of_rows(lambda _: None, PROBED_FILES)[0]:
            raise HeadwaterError("the stream's files seem to be empty")
        if SHUFFLES & {*map(_kind_of, self._parts)}:
            _, likeness = digest_of_rows(first_unshuffled_row, PROBED_FILES)
        return digest, likeness

    def numbering(self, in_worker: bool) -> tuple[float, ...]:
        """A sketch for a stream that the user has named, whose rows may differ between sites.

        Its two numbers stand for the files' names and their stored rows. Either shows an order.
        """
        if self.count == 1:
            return ()
        of_names = ascii(self._names()).encode()
        of_rows = _read(self._stored_rows, in_worker)
        return tuple(float(digest_of([each])) for each in (of_names, of_rows))

    def _names(self) -> tuple[list[object], list[int]]:
        """In the run's order and without folders, and the order in which their paths sort."""
        source = self._stream._ex_iterable
        names, paths = [*_names_in(source)], [*_names_in(source, _padded)]
        by_path = sorted(range(self.count), key=lambda at: paths[self.order[at]])
        return [names[index] for index in self.order], by_path

    def _stored_rows(self, _: object) -> bytes:
        """Rows that can't be read, or that tell no files apart, are like no other site's."""
        found: dict[int, bytes] = {}
        with suppress(Exception), fixed_seeds():  # A bad file raises when its turn comes.
            for probe in dict.fromkeys(self._probes):
                found[probe] = self._first_stored_row(probe)
            if len({*found.values()}) > 1:
                return b"".join(found.values())
        return os.urandom(16)

    def _first_stored_row(self, number: int) -> bytes:
        source = _without(CHANGES, self.file(self.order[number]))._ex_iterable
        return digest_of_rows([next(iter(source), (None, None))[1]].__getitem__, 1)[0]

    def survey(self, in_worker: bool) -> bytes:
        """Of every file's size and some of its bytes, or else of every shard's first row.

        Files behind URLs would take too long to open, so their names stand for them.
        """
        words = [[*chain(*each)] for each in _names_in(self._stream._ex_iterable, str)]
        if any("://" in word for word in chain(*words)):
            return survey_of([*zip(*self._names(), strict=True)], are_names=True)
        paths = [next((x for x in each if os.sep in x and os.path.isfile(x)), "") for each in words]
        if all(paths):
            return survey_of(FileSamples([paths[index] for index in self.order]))
        return _read(self._survey_shards, in_worker) if self.count <= MOST_OPENED_SHARDS else b""

    def _survey_shards(self, _: object) -> bytes:
        with suppress(Exception), fixed_seeds():  # A bad file raises when its turn comes.
            rows = [*map(self._first_stored_row, range(self.count))]
            with fixed_seeds():
                if len({*rows}) > 1 and rows[0] == self._first_stored_row(0):
                    return survey_of(rows)
        return b""


def _read(function: Callable[[object], bytes], in_worker: bool) -> bytes:
    """In a worker, it leaves no file open that a DataLoader's workers would share."""
    options: dict[str, Any] = {"num_workers": int(in_worker), "generator": torch.Generator()}
    found: bytes
    [found] = DataLoader(TensorDataset(torch.zeros(1)), None, collate_fn=function, **options)
    return found


def _parts_of(stream: Any) -> list[Any]:
    return [each for each in streams_in(stream, set()) if type(each).__name__.endswith("Iterable")]


def _kind_of(part: object) -> str:
    return type(part).__name__.removesuffix("Iterable").removesuffix("Examples")


def _without(kinds: set[str], part: Any) -> Any:
    """For a shard, which has parts of its own. So this leaves its stream as it is."""
    if _kind_of(part) in kinds:
        return _without(kinds, part.ex_iterable)
    held = vars(part)
    for name in held.keys() & {"_ex_iterable", "ex_iterable"}:
        held[name] = _without(kinds, held[name])
    if "ex_iterables" in held:
        held["ex_iterables"] = [_without(kinds, each) for each in held["ex_iterables"]]
    return part


def _drops_rests(mapped: Any) -> bool:
    """Its function then gives fewer rows for short batches than for one long batch."""
    size = (
        mapped.batch_size if 0 < (mapped.batch_size or 0) < MOST_PROBED_ROWS else MOST_PROBED_ROWS
    )
    rows = [*islice(mapped.ex_iterable, size)]

    def count(batch_size: int) -> int:
        (probe := copy(mapped))._state_dict = None
        source = sys.modules[type(mapped).__module__].ExamplesIterable
        probe.ex_iterable, probe.batch_size = source(lambda: iter(rows), {}), batch_size
        return sum(1 for _ in probe)

    together = count(size)
    try:
        return count(min(size, SHORT_BATCH)) < together
    except Exception:  # It would meet such a batch at a file's end, too.
        return True


def _inner_parts(part: Any) -> list[Any]:
    return getattr(part, "ex_iterables", None) or [part.ex_iterable]


def _shuffles_in(part: Any) -> list[Shuffles]:
    """For each file, the generators of the shuffles that have moved it, the last one first."""
    if hasattr(part, "kwargs"):
        return [()] * int(part.num_shards)
    own = (part.generator,) if _kind_of(part) == "BufferShuffled" else ()
    return [own + inner for each in _inner_parts(part) for inner in _shuffles_in(each)]


def _as_listed(files: list[tuple[int, Shuffles]]) -> list[int]:
    """Undoes the shuffles. Each has kept its generator as it was before it permuted the files."""
    order = []
    for last, group in groupby(files, key=lambda file: file[1][:1]):
        moved = [(index, shuffles[1:]) for index, shuffles in group]
        if last:
            deepcopy(last[0]).shuffle(origins := [*range(len(moved))])
            order += _as_listed([file for _, file in sorted(zip(origins, moved, strict=True))])
        else:
            order += [index for index, _ in moved]
    return order


def _padded(path: str) -> str:
    """Numbers get one width, since sites may differ in that."""
    return re.sub("[0-9]+", lambda found: found[0].zfill(20), path)


def _base_name(path: str) -> str:
    return _padded(os.path.basename(path))


def _names_in(part: Any, cut: Cut = _base_name) -> Iterator[list[list[str]]]:
    """One for each file. Each list among a source's arguments has an item for each of its files."""
    if not hasattr(part, "kwargs"):
        for each in _inner_parts(part):
            yield from _names_in(each, cut)
        return
    lists = [each for _, each in sorted(part.kwargs.items()) if isinstance(each, list)]
    for index in range(part.num_shards):
        yield [_name_of(each[index], cut) for each in lists]


def _first_rows_in(part: Any) -> Iterator[str]:
    """One for each file. A table has no name, so the least first row of its shards is that of all.

    A shuffle may have moved the shards.
    """
    if not hasattr(part, "kwargs"):
        for each in _inner_parts(part):
            yield from _first_rows_in(each)
        return
    shards = [x for each in part.kwargs.values() if isinstance(each, list) for x in each]
    rows = (repr(x.with_format("arrow")[:1].to_pylist()) for x in shards if _is_table(x))
    yield from [min(rows, default="")] * int(part.num_shards)


def _is_table(source: object) -> bool:
    return type(source).__module__ == "datasets.arrow_dataset"


def _name_of(source: Any, cut: Cut, depth: int = 3) -> list[str]:
    """An object may refer to its parent, and so to all files. `depth` keeps those out."""
    if isinstance(source, str | os.PathLike | int):
        return [cut(str(source))]
    if isinstance(source, list | tuple):
        return [word for each in source if depth for word in _name_of(each, cut, depth - 1)]
    if type(source).__module__.startswith("datasets."):
        # A table's shard has no name, and what wraps a path also has the site's own settings.
        return _name_of(getattr(source, "args", ())[:1], cut, depth)
    if isinstance(held := getattr(source, "__dict__", source), dict):
        return _name_of([each for each in held.values() if not callable(each)], cut, depth)
    return [repr(source)]
