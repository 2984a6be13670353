"""Reads a stream's rows in chunks, in this process or in a DataLoader's worker."""

import io
import itertools
import pickle
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils.data import DataLoader

from headwater.pytorch.model.sampled import flat_of

CHUNK_ROWS = 256


def rows_of(stream: Any, in_worker: bool) -> Iterator[object]:
    """A worker sends a chunk as bytes. As it is, each tensor in it would keep a file open."""
    if in_worker:
        sent = DataLoader(stream, CHUNK_ROWS, num_workers=1, collate_fn=_pickled)
        return itertools.chain.from_iterable(map(pickle.loads, sent))
    return itertools.chain.from_iterable(DataLoader(stream, CHUNK_ROWS, collate_fn=list))


class _Pickler(pickle.Pickler):
    def reducer_override(self, thing: object) -> Any:
        """torch would pickle a view with its whole batch, and can't load some types again."""
        if type(thing) is not torch.Tensor or thing.layout != torch.strided or thing.is_quantized:
            return NotImplemented
        values = flat_of(thing.detach().cpu().resolve_conj().contiguous())
        return _tensor_of, (values.view(torch.uint8).numpy(), thing.dtype, thing.shape)


def _tensor_of(raw: Any, dtype: torch.dtype, shape: torch.Size) -> torch.Tensor:
    tensor = torch.empty(shape, dtype=dtype, device="cpu")
    flat_of(tensor).view(torch.uint8).numpy()[:] = raw
    return tensor


def _pickled(rows: list[object]) -> bytes:
    _Pickler(sent := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(rows)
    return sent.getvalue()
