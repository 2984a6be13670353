"""The block codec of src/numeric/block_codec.cc in torch's operations, with the same bits.

Values come in rows of one block. Each formula keeps its bits if a compiler fuses a multiply with
an add, or divides approximately.
"""

import functools
import operator
from typing import NamedTuple

import torch

BLOCK_VALUES = 128
COLUMNS = 16
WORDS = COLUMNS // 4  # Of one plane.
LOSSLESS = 32
SMALLEST_STEP = 2.0**-120
NAN_BITS = 0x7FC0  # Of a bf16.
FINE_BITS, FINE_MASK, FINE_STRIDE, EXACT_BITS = 16, 0xFFFF, 25033, 7


class Blocks(NamedTuple):
    """Lossless blocks have their values for planes, and ignore their steps."""

    steps: torch.Tensor  # [blocks, 1], the bits of a bf16 as int16.
    planes: torch.Tensor  # [blocks, 4 * bits], their bytes as int32.

    @staticmethod
    def empty(count: int, bits: int, device: torch.device, pinned: bool = False) -> "Blocks":
        make = functools.partial(torch.empty, device=device, pin_memory=pinned)
        return Blocks(
            make(count, 1, dtype=torch.int16), make(count, WORDS * bits, dtype=torch.int32)
        )

    @staticmethod
    def random(count: int, bits: int, device: torch.device) -> "Blocks":
        """Small values. It leaves the loop's own generator alone."""
        blocks, generator = Blocks.empty(count, bits, device), torch.Generator(device)
        blocks.steps.random_(0x3800, 0x3C00, generator=generator)
        blocks.planes.view(torch.uint8).random_(generator=generator)
        return blocks


def bits_of(blocks: Blocks) -> int:
    """The compilers of torch 2.6 and 2.7 can't trace a property of a named tuple."""
    return blocks.planes.shape[1] // WORDS


def decode(blocks: Blocks) -> torch.Tensor:
    bits = bits_of(blocks)
    if bits == LOSSLESS:
        return blocks.planes.view(torch.float32)
    planes = blocks.planes.view(torch.uint8)
    if bits == 5:
        codes = _unpack(planes[:, : 4 * COLUMNS], 4) | _unpack(planes[:, 4 * COLUMNS :], 1) << 4
    else:
        codes = _unpack(planes, bits)
    levels: torch.Tensor = codes.float() - 2 ** (bits - 1)
    return levels * (blocks.steps.int() << 16).view(torch.float32)


def encode(values: torch.Tensor, into: Blocks) -> None:
    """At 4, 5 or 8 bits, or lossless. A block that isn't finite gets a NaN for its step."""
    bits = bits_of(into)
    if bits == LOSSLESS:
        into.planes.copy_(values.view(torch.int32))
        return
    center = 2 ** (bits - 1)
    largest = values.abs().amax(1, keepdim=True)
    is_finite = largest.isfinite()
    step = (largest.double() / (center - 1)).float().clamp(max=2.0**127 / center)
    rounded_up = (step.view(torch.int32) + 0xFFFF) >> 16
    step_bits = torch.where(is_finite & (step >= SMALLEST_STEP), rounded_up, 0)
    step = (step_bits << 16).view(torch.float32)
    inverse = torch.where(step_bits == 0, 0, step.double().reciprocal().float())
    levels = (values * inverse).clamp(-center, center - 1)
    codes = torch.where(is_finite, _round_at_random(levels, largest) + center, 0).to(torch.uint8)
    into.steps.copy_(torch.where(is_finite, step_bits, NAN_BITS))
    # Four columns at a time. A compiler must then store the codes as bytes, and not the levels.
    words = codes.view(torch.int32)
    if bits == 5:
        packed = torch.cat([_pack(words & 0x0F0F0F0F, 4), _pack(words >> 4 & 0x01010101, 1)], 1)
    else:
        packed = _pack(words, bits)
    into.planes.copy_(packed)


def _round_at_random(levels: torch.Tensor, largest: torch.Tensor) -> torch.Tensor:
    fine = (levels * 2**FINE_BITS).int()
    near = (fine.abs().clamp(min=FINE_MASK) >> EXACT_BITS).clamp(max=FINE_MASK >> 1)
    bits = largest.view(torch.int32)
    places = torch.arange(BLOCK_VALUES, dtype=torch.int32, device=levels.device)
    lift = (((bits ^ bits >> FINE_BITS) & FINE_MASK) + places) * FINE_STRIDE & FINE_MASK
    rounded: torch.Tensor = (fine + lift.clamp(near, FINE_MASK - near)) >> FINE_BITS
    return rounded


def _pack(words: torch.Tensor, width: int) -> torch.Tensor:
    """A block is 8 rows of 16 columns. A byte holds a column's codes of some rows, first lowest."""
    rows = words.view(-1, width, 8 // width, WORDS).unbind(2)
    shifted = [row << width * index for index, row in enumerate(rows)]
    packed: torch.Tensor = functools.reduce(operator.or_, shifted)
    return packed.flatten(1)


def _unpack(planes: torch.Tensor, width: int) -> torch.Tensor:
    shifts = torch.arange(0, 8, width, device=planes.device).to(torch.uint8)
    codes = planes.view(-1, width, 1, COLUMNS) >> shifts[:, None] & (1 << width) - 1
    return codes.flatten(1)
