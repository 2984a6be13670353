"""Numbers that stand for a step's data, by which `status` finds sites that do the same work."""

import hashlib
from collections.abc import Iterable
from typing import Any

import numpy as np
import numpy.typing as npt

# With fewer, the steps of different batches would often look alike.
FEWEST_SIGNS = 32
MOST_SIGNS = 64


def digest_of(parts: Iterable[bytes]) -> int:
    return int.from_bytes(hashlib.blake2b(b"\0".join(parts), digest_size=8).digest(), "big")


def digest_of_step(before: npt.NDArray[Any], after: npt.NDArray[Any]) -> int | None:
    """For a step whose batch wasn't seen, from a sample of the weights.

    Sites with the same batch have slightly different weights, so only directions are compared.
    """
    stride = max(1, len(after) // MOST_SIGNS)
    rose, fell = (after > before)[::stride], (after < before)[::stride]
    if np.count_nonzero(rose | fell) < FEWEST_SIGNS:
        return None
    return digest_of([rose.tobytes(), fell.tobytes()])
