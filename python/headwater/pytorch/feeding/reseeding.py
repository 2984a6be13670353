"""Gives a site random numbers of its own, and an order of data that the run can't hand out."""

import logging
import random
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np
import torch
from torch.utils.data import IterableDataset

from headwater.events import say

# No job has so many epochs, and a sampler's own seed can be added without passing 32 bits.
OFFSETS = range(2**24, 2**30)
# What skip, take and shard make of a stream of the package `datasets`.
BY_POSITION = ("SkipExamplesIterable", "TakeExamplesIterable", "StepExamplesIterable")
# In the names of what shuffle, and interleaving at random, add to such a stream.
SHUFFLING = ("Shuffl", "Randomly", "InterleavedShards")

SEEDS = ("seed", "initial_seed")

Parts = set[tuple[int, int]]  # Of the data: each is a rank, and the number of ranks.


def reseed_process(seed: int) -> None:
    """For dropout, masks and samplers with no generator. Ranks with equal seeds keep equal ones."""
    process_seed = (torch.initial_seed() + OFFSETS[seed % len(OFFSETS)]) % 2**32
    for set_seed in (torch.manual_seed, random.seed, np.random.seed):
        set_seed(process_seed)


def reshuffle(loader: object, seed: int, gather: Callable[[Parts], list[Parts]]) -> None:
    """Whatever shuffles takes its order from a seed, a generator, the epoch or the process.

    `gather` gives a thing of each of the site's ranks.
    """
    offset = OFFSETS[seed % len(OFFSETS)]
    streams = list(streams_in(getattr(loader, "dataset", None), set()))
    is_split = any(map(picks_by_position, streams))
    # Members that shuffle the data and then take a part each must all shuffle it alike.
    parts = set[tuple[int, int]]().union(*gather(_parts_taken([*_sources(loader), *streams])))
    is_shared = any((rank, count) not in parts for _, count in parts for rank in range(count))
    if is_split:
        say(
            logging.WARNING,
            "the stream picks its rows by position, so another order would be another split. It "
            "keeps its order in every epoch: give each member other files",
        )
    sources = {id(each): each for each in (*_sources(loader), *streams)}.values()
    for source in sources if is_split or not is_shared else ():
        generator: Any = getattr(source, "generator", None)
        if has_generator := isinstance(generator, torch.Generator):
            generator.manual_seed(generator.initial_seed() ^ offset)
        if not hasattr(type(source), "set_epoch"):
            continue
        seeds = [name for name in SEEDS if type(getattr(source, name, None)) is int]
        for name in () if is_split else seeds:
            vars(source)[name] = getattr(source, name) + offset
        # The epoch may be more than a seed, so it stays true unless nothing else picks the order.
        inner = [*_sources(source), *streams_in(source, set())]
        passes_on = any(each is not source and hasattr(each, "set_epoch") for each in inner)
        has_seed = not _is_of_datasets(source) and (seeds or has_generator or passes_on)
        if not has_seed and (is_split or not _never_shuffles(source)):
            source.set_epoch = partial(_set_epoch, source, None if is_split else offset)
            source.set_epoch(0)
    if not (is_split or is_shared) and any(map(_never_shuffles, streams)):
        say(logging.WARNING, "a stream never shuffles, so give each member other files of it")


def _sources(holder: object, depth: int = 4) -> Iterator[Any]:
    """Samplers and streams. The epoch of any other data set may mean more than its order."""
    for name in ("sampler", "batch_sampler", "dataset") * bool(depth):
        source = getattr(holder, name, None)
        if source is not None and (name != "dataset" or isinstance(source, IterableDataset)):
            yield source
            yield from _sources(source, depth - 1)


def streams_in(part: object, seen: set[int]) -> Iterator[Any]:
    """A stream, and all that it is made of."""
    is_stream = isinstance(part, IterableDataset) or _is_of_datasets(part)
    if not is_stream or id(part) in seen:
        return
    seen.add(id(part))
    yield part
    for held in getattr(part, "__dict__", {}).values():
        for each in held if isinstance(held, list | tuple) else [held]:
            yield from streams_in(each, seen)


def _is_of_datasets(part: object) -> bool:
    return type(part).__module__.startswith("datasets.")


def picks_by_position(stream: object) -> bool:
    """An epoch would shuffle the rows that it picks from."""
    held = getattr(stream, "__dict__", {})
    return type(stream).__name__ in BY_POSITION or bool(held.get("with_indices"))


def _never_shuffles(stream: object) -> bool:
    """A stream of `datasets` shuffles its files in any epoch but the first, unasked."""
    if not (_is_of_datasets(stream) and hasattr(stream, "set_epoch")):
        return False
    names = [type(part).__name__ for part in streams_in(stream, set())]
    return not any(word in name for name in names for word in SHUFFLING)


def _parts_taken(sources: list[object]) -> Parts:
    """By a DistributedSampler, by split_dataset_by_node, and by their like."""
    found = [
        (getattr(each, "rank", None), getattr(each, name, None))
        for each in sources
        for name in ("num_replicas", "world_size")
    ]
    return {(at, count) for at, count in found if isinstance(at, int) and isinstance(count, int)}


def _set_epoch(source: Any, offset: int | None, epoch: int) -> None:
    """One source may pass its epoch on to another, or back to itself."""
    own = 0 if offset is None else epoch if epoch >= offset else epoch + offset
    type(source).set_epoch(source, own)
