"""The arithmetic of our stand-ins' central tier, shared by real runs and virtual time."""

import ctypes
from pathlib import Path

import numpy as np

BLOCK_VALUES = 128
CHUNK_VALUES = 16_384

_library = Path(__file__).resolve().parents[2] / "build/bench/rivals/librivals_codec.so"
_shim = ctypes.CDLL(str(_library))
_pointer, _size = ctypes.c_void_p, ctypes.c_size_t
_shim.EncodeRun.argtypes = [ctypes.c_double, _pointer, _size, _pointer, _size]
_shim.EncodeRun.restype = _size
_shim.AddRun.argtypes = [ctypes.c_char_p, _size, _pointer, _size]


def padded(values: np.ndarray) -> np.ndarray:
    return np.pad(values, (0, -len(values) % BLOCK_VALUES))


def chunks(count: int) -> list[slice]:
    return [slice(at, min(count, at + CHUNK_VALUES)) for at in range(0, count, CHUNK_VALUES)]


class Coder:
    """One sender's codec, with error feedback: fp16 at 16 bits, and Headwater's otherwise."""

    def __init__(self, bits: float, count: int) -> None:
        self._bits = bits
        self._residual = np.zeros(count, np.float32)

    def encode(self, chunk: slice, values: np.ndarray) -> bytes:
        rest = self._residual[chunk]
        rest += values
        if self._bits == 16:
            halves = rest.astype(np.float16)
            rest -= halves
            return halves.tobytes()
        out = np.empty(rest.nbytes, np.uint8)
        size = _shim.EncodeRun(self._bits, rest.ctypes.data, len(rest), out.ctypes.data, len(out))
        return out[:size].tobytes()

    def decode(self, chunk: slice, run: bytes) -> np.ndarray:
        if self._bits == 16:
            return np.frombuffer(run, np.float16).astype(np.float32)
        values = np.zeros(chunk.stop - chunk.start, np.float32)
        _shim.AddRun(run, len(run), values.ctypes.data, len(values))
        return values


class Center:
    """Averages the regions' deltas and takes a Nesterov step, a chunk at a time."""

    def __init__(self, weights: np.ndarray, bits: float, rate: float, momentum: float) -> None:
        self.weights = weights.copy()
        self._coder = Coder(bits, len(weights))
        self._velocity = np.zeros_like(weights)
        self._rate, self._momentum = rate, momentum

    def step(self, chunk: slice, runs: list[bytes]) -> bytes:
        delta = np.mean([self._coder.decode(chunk, run) for run in runs], axis=0)
        self._velocity[chunk] = self._momentum * self._velocity[chunk] + delta
        step = self._rate * (delta + self._momentum * self._velocity[chunk])
        run = self._coder.encode(chunk, step)
        self.weights[chunk] += self._coder.decode(chunk, run)
        return run
