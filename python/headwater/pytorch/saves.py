"""Knows a checkpoint when it comes back, in a model whose steps the samples miss.

A write to a few rows may be a load, or a part of training. It is a load if it makes every parameter
what it was at an earlier step. Nothing tells when a loop takes a copy, so every step is noted.
"""

from array import array

import numpy as np

from headwater.batches import digest_of

MOST_STATES = 2**21


class Saves:
    def __init__(self) -> None:
        self._digests, self._steps = array("Q"), array("Q")

    def note(self, sums: list[int], step: int) -> None:
        self._digests.append(_digest_of_sums(sums))
        self._steps.append(step)
        if len(self._steps) > MOST_STATES:
            del self._digests[: MOST_STATES // 2], self._steps[: MOST_STATES // 2]

    def is_back(self, sums: list[int], step: int) -> bool:
        """A clamp may take back each single step, so the weights must have been away for two."""
        digest = _digest_of_sums(sums)
        if not self._digests or digest == self._digests[-1]:
            return False
        met = np.flatnonzero(np.frombuffer(self._digests, np.uint64) == np.uint64(digest))
        return len(met) > 0 and step - self._steps[met[-1]] > 1


def _digest_of_sums(sums: list[int]) -> int:
    return digest_of([repr(sums).encode()])
