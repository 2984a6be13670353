"""A slow decoder of the entropy format, from docs/internals/formats.md, against the real one."""

import functools
import itertools
import math
import struct

import numpy as np
import pytest
from test_reference import encode, sample


def normalized(weights):
    total = functools.reduce(float.__add__, weights)
    return [weight / total for weight in weights]


def magnitude_chances(heavy, mean):
    low, high = 2.0**-10, 2.0**22
    for _ in range(12):
        spread = math.sqrt(low * high)
        squares = [m * m for m in range(1, 32 + int(8 * mean))]
        shape = [
            (spread / (spread + n)) ** 2 if heavy else (spread / (1 + spread)) ** n for n in squares
        ]
        chances = normalized([0.5, *shape])
        below = sum(m * chance for m, chance in enumerate(chances)) < mean
        low, high = (spread, high) if below else (low, spread)
    return chances


def deal(chances):
    """Returns, for each slot, its symbol, that symbol's slots and its place among them."""
    spare = 4096 - np.count_nonzero(chances)
    slots = [1 + int(chance * spare) if chance else 0 for chance in chances]
    slots[np.argmax(slots)] += 4096 - sum(slots)
    return [(symbol, count, place) for symbol, count in enumerate(slots) for place in range(count)]


@functools.cache
def model(number):
    size, heavy = divmod(number - 1, 2)
    fields, escape = (4, 2) if size < 11 else (4, 3) if size < 15 else (2, 15)
    digits = [1 / 4096 if digit <= escape else 0.0 for digit in range(2 ** (8 // fields))]
    for magnitude, chance in enumerate(magnitude_chances(heavy, 2 ** (size / 2 - 7))):
        digits[min(magnitude, escape)] += chance
    tuples = itertools.product(normalized(digits), repeat=fields)
    table = deal([math.prod(reversed(chances)) for chances in tuples])
    return fields, escape, max(0, size // 2 - 7), table


CHANGES = deal(normalized([4.0] + [8 / (32 + min(c, 55 - c) ** 2) for c in range(1, 55)]))


class Frame:
    def __init__(self, data):
        *levels, coded, plain = struct.unpack_from("<fffHH", data)
        self.one, self.two, self.step = np.float32(levels)
        assert len(data) == 16 + coded + plain
        self.states = list(struct.unpack_from("<II", data, 16))
        self.words = iter(np.frombuffer(data[24 : 16 + coded], "<u2").tolist())
        plain_bytes = np.frombuffer(data[16 + coded :], np.uint8)
        self.bits = iter(np.unpackbits(plain_bytes, bitorder="little").tolist())

    def symbol(self, table):
        quotient, slot = divmod(self.states.pop(0), 4096)
        symbol, count, place = table[slot]
        state = count * quotient + place
        self.states.append(state if state >= 65536 else state * 65536 + next(self.words))
        return symbol

    def value(self, digit, escape, order):
        sign = np.float32(1 - 2 * next(self.bits))
        if digit == escape:
            width = order + len(list(itertools.takewhile(lambda bit: not bit, self.bits)))
            digit += 2**width + sum(next(self.bits) << at for at in range(width)) - 2**order
        return sign * (self.one if digit == 1 else self.two + np.float32(digit - 2) * self.step)

    def fill(self, block, number):
        fields, escape, order, table = model(number)
        for position in range(128 // fields):
            symbol = self.symbol(table)
            for field in range(fields):
                symbol, digit = divmod(symbol, 2 ** (8 // fields))
                if digit:
                    block[position + field * 128 // fields] = self.value(digit, escape, order)


@pytest.mark.parametrize("bits", [0.1, 0.5, 1, 2.5, 3.9])
def test_the_documented_format_decodes_to_the_same_bits(bits):
    values = sample()
    residual, decoded, encoded = encode(values, bits)
    assert encoded[0] == 1
    frame, number = Frame(encoded[1:]), 0
    blocks = np.zeros_like(values).reshape(-1, 128)
    for block in blocks:
        number = (number + frame.symbol(CHANGES)) % 55
        if number:
            frame.fill(block, number)
    assert frame.states == [65536, 65536]
    np.testing.assert_array_equal(blocks.ravel(), decoded)
    np.testing.assert_array_equal(residual, values - decoded)
    assert np.abs(residual).max() < frame.step
