"""Stops a Trainer whose collator drops rows, which the run would count as trained.

A collator that packs rows also gives a shorter batch. The rows' own numbers tell the two apart.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch

from headwater.errors import HeadwaterError
from headwater.pytorch.feeding.ticketed import has_length

LEADING = 8  # So many of a row's numbers stand for it, since a collator may cut a row short.


class Checked:
    """Stands in for a loader's `collate_fn`, in a worker too."""

    def __init__(self, collate: Callable[[Any], Any]) -> None:
        self._collate = collate

    def __call__(self, rows: Any) -> Any:
        given = [*rows] if isinstance(rows, list) else None  # A collator may change the list.
        if given and any(row is None for row in given):
            raise HeadwaterError(
                "a row of the training set is None, and the run would count it as trained. Filter "
                "the data set instead, or pass data=False to HeadwaterCallback"
            )
        batch = self._collate(rows)
        if given and not (has_length(batch, len(given)) or _is_packed(given, batch)):
            raise HeadwaterError(
                f"the data collator was given {len(given)} rows, and its batch doesn't show them "
                "all. The run would count a dropped row as trained. Filter the data set instead, "
                "or pass data=False to HeadwaterCallback. If the batch holds every row in another "
                "shape, pass packs=True"
            )
        return batch


def _is_packed(rows: list[Any], batch: Any) -> bool:
    if batch is None:
        return False
    fields = batch.items() if isinstance(batch, Mapping) else ()
    tensors = {name: each for name, each in fields if torch.is_tensor(each) and each.ndim}
    lengths = {len(each) for each in tensors.values()}
    if any(length and length % len(rows) == 0 for length in lengths):  # As for pairs of answers.
        return True
    shown = [
        _holds(each, own)
        for name, each in tensors.items()
        if not each.is_floating_point() and (own := _numbers_of(rows, name))
    ]
    return any(shown) if shown else not any(1 < length < len(rows) for length in lengths)


def _numbers_of(rows: list[Any], name: str) -> list[Any]:
    """Empty unless each row has that field, with whole numbers that tell rows apart."""
    try:
        found = [np.asarray(row[name]).reshape(-1) for row in rows]
    except (LookupError, TypeError, ValueError, RuntimeError):
        return []
    are_whole = all(each.dtype.kind in "iu" for each in found)
    return found if are_whole and len(np.unique(np.concatenate(found))) > 2 else []


def _holds(field: torch.Tensor, rows: list[Any]) -> bool:
    if field.numel() == sum(map(len, rows)):
        return True
    starts = Counter(row[:LEADING].astype(np.int64).tobytes() for row in rows)
    # A batch may have time first.
    layouts = (each.cpu().long().numpy().tobytes() for each in (field, field.transpose(0, -1)))
    return any(all(x.count(start) >= count for start, count in starts.items()) for x in layouts)
