"""A ring all-reduce of 8 or 4 bits a value, over gloo's sends.

torchft's own 8-bit all-reduce needs a GPU. It is also an all-to-all, so each site of a region sends
its own copy over the region's link, where a ring with adjacent ranks sends one.
"""

from datetime import timedelta

import torch
from torch.nn import functional

BLOCK_VALUES = 256
# Rings that run side by side, so that a link carries one's part while the other's is summed.
LANES = 2
# At 4 bits it pays to clip the largest values: the levels then span 3 standard deviations each way.
LEVEL_OVER_RMS = 0.4


def pack(blocks: torch.Tensor, bits: int) -> torch.Tensor:
    """Each block becomes its codes, and then the distance between two levels in bf16."""
    if bits == 8:
        level = blocks.abs().amax(1, keepdim=True) / 127
    else:
        level = blocks.norm(dim=1, keepdim=True) * (LEVEL_OVER_RMS / BLOCK_VALUES**0.5)
    level, top = level.clamp(min=1e-30).bfloat16(), 2**bits - 1
    codes = (blocks / level.float() + top / 2).round().clamp(0, top).to(torch.uint8)
    if bits == 4:
        codes = codes[:, 0::2] * 16 + codes[:, 1::2]
    return torch.cat([codes, level.view(torch.uint8)], dim=1)


def unpack(packed: torch.Tensor, bits: int) -> torch.Tensor:
    codes, level = packed[:, :-2], packed[:, -2:].contiguous().view(torch.bfloat16)
    if bits == 4:
        codes = torch.stack([codes // 16, codes % 16], dim=2).flatten(1)
    return torch.mul(codes - (2**bits - 1) / 2, level.float())


def ring_sum(
    group: torch.distributed.ProcessGroup, values: torch.Tensor, bits: int, patience: timedelta
) -> tuple[torch.Tensor, torch.Tensor]:
    """The sum, which is the same on every rank, and what this rank's rounding left out of it."""
    rank, count = group.rank(), group.size()
    padding = -len(values) % (count * LANES * BLOCK_VALUES)
    parts = functional.pad(values, (0, padding)).view(count, LANES, -1, BLOCK_VALUES).clone()
    left_out, hops = torch.zeros_like(parts), 2 * count - 2
    inbox = torch.empty(
        hops, LANES, parts.shape[2], BLOCK_VALUES * bits // 8 + 2, dtype=torch.uint8
    )
    # gloo sends nothing until the receiver has asked, so asking early saves a round trip a hop.
    receives = {
        (hop, lane): group.recv([inbox[hop, lane]], (rank - 1) % count, hop * LANES + lane)
        for hop in range(hops)
        for lane in range(LANES)
    }
    sends = []
    for hop in range(hops + 1):
        for lane in range(LANES):
            place = (rank - hop) % count, lane
            if hop > 0:
                receives[hop - 1, lane].wait(patience)
                packed = inbox[hop - 1, lane]
            # A part gathers each rank's values on its first lap, and is only passed on after that.
            if hop < count:
                total = parts[place] + unpack(packed, bits) if hop > 0 else parts[place]
                packed = pack(total, bits)
                left_out[place] = total - unpack(packed, bits)
            if hop < hops:
                sends.append(group.send([packed], (rank + 1) % count, hop * LANES + lane))
            parts[place] = unpack(packed, bits)
    for send in sends:
        send.wait(patience)
    return parts.flatten()[: len(values)], left_out.flatten()[: len(values)]
