"""The kernels against NumPy, written from docs/internals/formats.md."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

PROBE = Path(__file__).parents[2] / "build/test-bin/numeric_probe"
BF16, FP16, INT64 = 1, 2, 3


def probe(values, *words):
    command = [PROBE, *map(str, words)]
    return subprocess.run(command, input=values.tobytes(), capture_output=True, check=True).stdout


def sample(count=128 * 300):
    random = np.random.default_rng(1)
    sizes = np.exp(random.normal(size=count // 128)).repeat(128)
    return (random.standard_t(3, count) * sizes).astype(np.float32)


def encode(values, bits, verb="encode"):
    out = probe(values, verb, bits)
    residual, decoded = np.frombuffer(out, np.float32, 2 * values.size).reshape(2, -1)
    return residual, decoded, out[2 * values.nbytes :]


def from_bf16(halves):
    return (halves.astype(np.uint32) << 16).view(np.float32)


def parse_blocks(encoded, bits):
    """Returns each block's step and levels."""
    assert encoded[0] == bits
    blocks = np.frombuffer(encoded[1:], [("step", "<u2"), ("planes", "u1", (bits, 16))])
    stream = np.unpackbits(blocks["planes"], axis=1, bitorder="little")
    codes = (stream.reshape(-1, 8, bits, 16) << np.arange(bits)[:, None]).sum(axis=2)
    center = 128 if bits == 8 else (2**bits - 1) / 2
    return from_bf16(blocks["step"])[:, None], codes.reshape(-1, 128) - center


@pytest.mark.parametrize("bits", [2, 3, 4, 8])
def test_block_codec_picks_the_nearest_level_of_an_absmax_grid(bits):
    values = sample()
    residual, decoded, encoded = encode(values, bits)
    steps, levels = parse_blocks(encoded, bits)
    np.testing.assert_array_equal(decoded, (steps * levels).ravel())
    np.testing.assert_array_equal(residual, values - decoded)

    blocks = values.reshape(-1, 128).astype(np.float64)
    top = 127 if bits == 8 else 2 ** (bits - 1) - 0.5
    ratio = steps * top / np.abs(blocks).max(axis=1, keepdims=True)
    assert ratio.min() > 1 - 1e-7
    assert ratio.max() < 1 + 2**-7

    scaled = blocks / steps
    expected = np.rint(scaled) if bits == 8 else np.floor(scaled) + 0.5
    near_a_tie = np.abs(np.abs(scaled - expected) - 0.5) < 1e-4
    np.testing.assert_array_equal(levels[~near_a_tie], expected[~near_a_tie])
    assert np.abs(scaled - levels).max() < 0.5001


def test_lossless_is_a_header_and_the_values():
    values = sample()
    assert encode(values, 32)[2] == b"\x20" + values.tobytes()


def test_outer_step_is_nesterov_to_the_bit():
    step, velocity, weights = state = sample()[: 3 * 10_007].reshape(3, -1)
    rate, momentum = np.float32(0.3), np.float32(0.9)
    velocity = momentum * velocity + step
    weights = weights + rate * (step + momentum * velocity)
    assert probe(state, "outer", 0.3, 0.9) == velocity.tobytes() + weights.tobytes()


def test_momentum_never_rests_on_a_denormal():
    state = np.array([0, 1.2e-38, 1], np.float32)
    assert np.frombuffer(probe(state, "outer", 0.3, 0.9), np.float32).tolist() == [0, 1]


@pytest.mark.parametrize("count", [0, 1, 255, 256, 10_007])
def test_sum_of_squares(count):
    values = sample()[:count] * np.float32(1e25)
    expected = np.square(values.astype(np.float64)).sum()
    assert np.frombuffer(probe(values, "squares"))[0] == pytest.approx(expected, rel=1e-12)


def rounding_cases():
    """Every sign, exponent and leading mantissa, on and beside each tie of both 16-bit types."""
    high = np.arange(1 << 20, dtype=np.uint32) << 12
    return np.concatenate([high, high + 1, high - 1]).view(np.float32)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_fp16():
    halves = np.arange(1 << 16, dtype=np.uint16).view(np.float16)
    wide = np.frombuffer(probe(halves, "widen", FP16), np.float32)
    np.testing.assert_array_equal(wide, halves.astype(np.float32))
    values = rounding_cases()
    narrow = np.frombuffer(probe(values, "narrow", FP16), np.float16)
    np.testing.assert_array_equal(narrow, values.astype(np.float16))


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_bf16():
    halves = np.arange(1 << 16, dtype=np.uint16)
    assert probe(halves, "widen", BF16) == from_bf16(halves).tobytes()
    values = rounding_cases()
    exact = values.astype(np.float64)
    last_place = np.ldexp(1.0, np.maximum(np.frexp(exact)[1], -125) - 8)
    expected = (np.rint(exact / last_place) * last_place).astype(np.float32)
    narrow = np.frombuffer(probe(values, "narrow", BF16), np.uint16)
    np.testing.assert_array_equal(from_bf16(narrow), expected)


def test_int64_rounds_to_even_and_saturates():
    values = np.array([0.5, 1.5, -2.5, 1e30, -np.inf, np.nan], np.float32)
    narrow = np.frombuffer(probe(values, "narrow", INT64), np.int64)
    assert narrow.tolist() == [0, 2, -2, 2**63 - 1, -(2**63), 0]
    wide = np.frombuffer(probe(narrow, "widen", INT64), np.float32)
    np.testing.assert_array_equal(wide, narrow.astype(np.float32))
