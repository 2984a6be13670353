"""An 8-bit ring all-reduce over gloo's sends.

torchft's own 8-bit all-reduce needs a GPU. It is also an all-to-all, so each site of a region sends
its own copy over the region's link, where a ring with adjacent ranks sends one.
"""

import torch
from torch.nn import functional

BLOCK_VALUES = 256
BLOCK_BYTES = BLOCK_VALUES + 2


def pack(blocks: torch.Tensor) -> torch.Tensor:
    scales = (blocks.abs().amax(1, keepdim=True) / 126).clamp(min=1e-30).bfloat16()
    codes = (blocks / scales.float()).round().to(torch.int8)
    return torch.cat([codes, scales.view(torch.int8)], dim=1)


def unpack(packed: torch.Tensor) -> torch.Tensor:
    scales = packed[:, BLOCK_VALUES:].contiguous().view(torch.bfloat16)
    return packed[:, :BLOCK_VALUES] * scales.float()


def ring_sum(group: torch.distributed.ProcessGroup, values: torch.Tensor) -> torch.Tensor:
    rank, count = group.rank(), group.size()
    padding = -len(values) % (count * BLOCK_VALUES)
    parts = functional.pad(values, (0, padding)).view(count, -1, BLOCK_VALUES)
    inbox = torch.empty(2 * count - 2, parts.shape[1], BLOCK_BYTES, dtype=torch.int8)
    # gloo sends nothing until the receiver has asked, so asking early saves a round trip a hop.
    receives = [group.recv([slot], (rank - 1) % count, hop) for hop, slot in enumerate(inbox)]
    sends, outgoing = [], pack(parts[rank])
    for hop, receive in enumerate(receives):
        sends.append(group.send([outgoing], (rank + 1) % count, hop))
        receive.wait()
        part, outgoing = parts[(rank - hop - 1) % count], inbox[hop]
        if hop < count - 1:
            outgoing = pack(part + unpack(outgoing))
        part.copy_(unpack(outgoing))
    for send in sends:
        send.wait()
    return parts.flatten()[: len(values)]
