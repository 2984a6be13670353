"""Sums up rows so that machines which round differently still find their data alike.

No digest can do that, since some value always lies at the border between two roundings. So all that
is exact goes into a digest, the outline. The other numbers go into a few sums with fixed random
signs, the sketch, which the run compares with a tolerance.
"""

import hashlib
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

# Runs know their sets by their likeness too, so what goes into it must never change.
SUMS = 8
# The relative error that rounding may have on average, for numbers of up to 32 bits, and of 64.
NARROW_ERROR = 2e-5
WIDE_ERROR = 1e-12


class Likeness(NamedTuple):
    """Of include/headwater/data.h."""

    outline: bytes
    sketch: tuple[float, ...]
    survey: bytes = b""


NO_LIKENESS = Likeness(b"", ())


class Sketcher:
    def __init__(self) -> None:
        self._outline = hashlib.blake2b(digest_size=16)
        self._arrays: list[npt.NDArray[np.float64]] = []
        self._errors: list[float] = []

    def add(self, parts: Iterable[bytes]) -> None:
        self._outline.update(b"\0".join(parts))

    def outline_of(self, array: npt.NDArray[Any]) -> bytes:
        """Keeps the array's numbers for the sketch, unless they are whole."""
        if array.dtype.kind == "c":
            array = np.stack([array.real, array.imag])
        if array.dtype.kind != "f" or np.array_equal(array, np.trunc(array), equal_nan=True):
            return array.tobytes()
        is_finite = np.isfinite(array)
        values = array[is_finite].astype(np.float64)
        with np.errstate(over="ignore"):
            is_narrow = np.array_equal(values, values.astype(np.float32))
        self._arrays.append(values)
        self._errors.append(NARROW_ERROR if is_narrow else WIDE_ERROR)
        return np.packbits([is_finite, np.isposinf(array), np.isneginf(array)]).tobytes()

    @property
    def unit(self) -> float:
        """A value near zero may be a difference of larger ones, so its error is judged by those."""
        return min(1.0, float(np.abs(np.concatenate(self._arrays or [np.ones(1)])).mean()))

    def likeness(self) -> Likeness:
        return Likeness(self._outline.digest(), self._sketch() if self._arrays else ())

    def _sketch(self) -> tuple[float, ...]:
        values = np.concatenate(self._arrays)
        errors = np.repeat(self._errors, [len(each) for each in self._arrays])
        unit = self.unit
        scaled = np.arcsinh(values / unit) / errors / np.sqrt(len(values))
        bits = np.frombuffer(hashlib.shake_128().digest(len(values)), np.uint8)
        sums = (np.where(bits & (1 << at), scaled, -scaled).sum() for at in range(SUMS))
        return float(np.log(unit) / errors.max()), *map(float, sums)
