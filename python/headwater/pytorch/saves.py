"""Knows a checkpoint when it comes back, in a model whose steps the samples miss.

A write to a few rows may be a load, or a part of training. It is a load if it makes every parameter
what it was when the site joined, or when the loop asked for the model's `state_dict`.
"""

from collections.abc import Callable

from headwater.batches import digest_of
from headwater.pytorch.samples import Values

MOST_SAVES = 1024


class Saves:
    def __init__(self, sum_bits: Callable[[], list[int]]) -> None:
        self._sum_bits = sum_bits
        # By the digests of its sample and of its sums: the last step at which a save was met.
        self._met: dict[tuple[int, int], int] = {}

    def note(self, sample: Values, sums: list[int], step: int) -> None:
        """Weights that are saved again may have just been loaded, which `is_back` has to find."""
        self._met.setdefault((digest_of([sample.tobytes()]), _digest_of_sums(sums)), step)
        if len(self._met) > MOST_SAVES:
            del self._met[next(iter(self._met))]

    def is_back(self, sample: Values, step: int) -> bool:
        """A clamp may take back each single step, so the weights must have been away for two."""
        seen = digest_of([sample.tobytes()])
        if all(seen != saved for saved, _ in self._met):
            return False
        key = seen, _digest_of_sums(self._sum_bits())
        if (met := self._met.get(key)) is None:
            return False
        self._met[key] = step
        return step - met > 1


def _digest_of_sums(sums: list[int]) -> int:
    return digest_of([repr(sums).encode()])
