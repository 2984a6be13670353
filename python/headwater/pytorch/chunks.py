"""Reads a stream's rows in chunks, in this process or in a DataLoader's worker."""

import io
import itertools
import pickle
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils.data import DataLoader

CHUNK_ROWS = 256


def rows_of(stream: Any, in_worker: bool) -> Iterator[object]:
    """A worker sends a chunk as bytes. As it is, each tensor in it would keep a file open."""
    if in_worker:
        sent = DataLoader(stream, CHUNK_ROWS, num_workers=1, collate_fn=_pickled)
        return itertools.chain.from_iterable(map(pickle.loads, sent))
    return itertools.chain.from_iterable(DataLoader(stream, CHUNK_ROWS, collate_fn=list))


class _Pickler(pickle.Pickler):
    def reducer_override(self, thing: object) -> Any:
        """A row's tensor may be a view of a whole batch, all of which would be pickled with it."""
        if type(thing) is torch.Tensor:
            return thing.detach().clone().__reduce_ex__(pickle.HIGHEST_PROTOCOL)  # type: ignore[no-untyped-call]
        return NotImplemented


def _pickled(rows: list[object]) -> bytes:
    _Pickler(sent := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(rows)
    return sent.getvalue()
