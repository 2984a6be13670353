"""A slow decoder of the dithered format, from docs/internals/formats.md, against the real one."""

import functools
import hashlib
import heapq
import itertools
import math
import struct

import numpy as np
import pytest
from test_reference import encode, probe, sample

F32 = np.float32


def tail(degrees, edge):
    sine = edge / math.sqrt(degrees + edge * edge)
    total, term = 0.0, 1.0
    for index in range(1, degrees // 2 + 1):
        total += term
        term = term * (1 - sine * sine) * (2 * index - 1) / (2 * index)
    return (1 - sine * total) / 2


def digit_chances(fields, model, field):
    size = math.prod([0.08 if fields == 4 else 0.35] + [1.26] * (model // 3))
    chances = [0.0] * 2 ** (8 // fields)
    for part in range(4):
        offset = (field + (part + 0.5) / 4) / (2 * fields)
        edges = [j / 2 + offset if j % 2 else j / 2 + 0.5 - offset for j in range(len(chances))]
        tails = [tail((2, 6, 32)[model % 3], edge / size) for edge in edges]
        above = [1, *(near + far for near, far in itertools.pairwise(tails)), 0]
        for digit, (more, less) in enumerate(itertools.pairwise(above)):
            chances[digit] += max(0, more - less) / 4
    return chances


def huffman_lengths(weights):
    lengths, ages = [0] * 256, itertools.count(256)
    trees = sorted((weight, symbol, [symbol]) for symbol, weight in enumerate(weights))
    while len(trees) > 1:
        one, other = heapq.heappop(trees), heapq.heappop(trees)
        heapq.heappush(trees, (one[0] + other[0], next(ages), one[2] + other[2]))
        for symbol in one[2] + other[2]:
            lengths[symbol] += 1
    return lengths


@functools.cache
def code(fields, model):
    """Maps each word, as a length and a number, to its symbol."""
    last_field_first = [digit_chances(fields, model, field) for field in reversed(range(fields))]
    chances = [math.prod(reversed(each)) for each in itertools.product(*last_field_first)]
    tries = (huffman_lengths([max(1, int(p * 2**n)) for p in chances]) for n in range(14, 0, -1))
    lengths = next(each for each in tries if max(each) <= 14)
    words, word, last = {}, 0, 0
    for length, symbol in sorted(zip(lengths, range(256), strict=True)):
        word <<= length - last
        words[length, word] = symbol
        word, last = word + 1, length
    return words


class Bits:
    def __init__(self, data):
        self.left = iter(np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little").tolist())

    def number(self, width):
        return sum(next(self.left) << at for at in range(width))

    def zeros(self):
        return len(list(itertools.takewhile(lambda bit: not bit, self.left)))

    def golomb(self, order=0):
        width = order + self.zeros()
        return 2**width + self.number(width) - 2**order

    def signed(self):
        number = self.golomb()
        return (number + 1) // 2 if number % 2 else -number // 2

    def symbol(self, words):
        word = (0, 0)
        while word not in words:
            word = (word[0] + 1, 2 * word[1] + next(self.left))
        return words[word]


def read_map(plain, count):
    """Yields each coded value's place, scale, and whether it is rounded."""
    at, exponent, rounded = 0, 0, False
    while at < count:
        entry = plain.zeros()
        if entry == 4:
            rounded = not rounded
        elif entry == 3:
            at += plain.golomb(4) + 1
        else:
            length = plain.number(7) + 1 if entry else 128 - at % 128
            exponent += plain.signed()
            scale = F32(2.0 ** (exponent // 2)) * F32(math.sqrt(2) if exponent % 2 else 1)
            yield from ((at + index, scale, rounded) for index in range(length))
            at += length + (entry == 1)


def mixed(word):
    word = (word ^ word >> 16) * 0x85EBCA6B % 2**32
    word = (word ^ word >> 13) * 0xC2B2AE35 % 2**32
    return word ^ word >> 16


def read_levels(seed, plain, codes, planes):
    form, model = 0, 0
    for first in itertools.count(0, 128):
        if plain.number(1):
            model = plain.number(5)
            form += plain.signed()
        fields = 2 if form else 4
        width, base = 128 // fields, 2 ** (8 // fields)
        symbols = [codes[s // 4 % 4].symbol(code(fields, model)) for s in range(width)]
        low = [[planes.number(8) for _ in range(16)] for _ in range(form - 1)]
        for at in range(128):
            row, s = divmod(at, width)
            word = mixed((seed + first + s) % 2**32)
            field = (word + row) % fields
            own = word * (1, 0x9E3779B1, 0x2C1B3C6D, 0x297A2D39)[row] % 2**32
            sign = -1 if own >> 31 else 1
            dither = sign * (field + (own % 2**31 // 2**15 + 0.5) / 2**16) / (2 * fields)
            rank = symbols[s] // base**field % base
            rank += plain.golomb() if rank == base - 1 else 0
            for plane in reversed(low):
                rank = 2 * rank + (plane[at % 16] >> at // 16 & 1)
            yield F32(sign * ((rank + 1) // 2 if rank % 2 else -rank // 2)) - F32(dither)


def decode(frame, count):
    seed, coarseness, *sizes = struct.unpack_from("<IH6H", frame)
    edges = list(itertools.accumulate(sizes, initial=18))
    assert edges[-1] == len(frame)
    plain, *codes, planes = (Bits(frame[start:end]) for start, end in itertools.pairwise(edges))
    step = np.uint32(coarseness << 16).view(F32)
    values = np.zeros(count, F32)
    places = list(read_map(plain, count))
    levels = read_levels(seed, plain, codes, planes)
    for (at, scale, rounded), level in zip(places, levels, strict=False):
        values[at] = (np.rint(level) if rounded else level) * step * scale
    return values


def awkward_sample():
    values = sample(128 * 60)
    values[200:260] *= 1e-4
    values[500] = values[900:1500] = values[2000:2400:3] = values[-70:] = 0
    values[3000] *= 1e4
    return values


@pytest.mark.parametrize("bits", [0.5, 1.2, 1.6, 2.5, 4, 8])
def test_the_documented_format_decodes_to_the_same_bits(bits):
    values = awkward_sample()
    _, decoded, encoded = encode(values, bits, "dither")
    assert encoded[0] == 10
    np.testing.assert_array_equal(decode(encoded[1:], values.size), decoded)


def test_all_the_documented_codes_are_the_real_ones_and_those_of_the_stored_format():
    lengths = bytes(
        length
        for fields in (2, 4)
        for model in range(32)
        for (length, _), _ in sorted(code(fields, model).items(), key=lambda word: word[1])
    )
    assert probe(np.empty(0), "lengths") == lengths
    # Stored steps are decoded with these. Other codes need another format number.
    assert hashlib.sha256(lengths).hexdigest()[:16] == "aabb87caecbfc42b"
