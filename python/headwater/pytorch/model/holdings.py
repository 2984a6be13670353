"""Which rank of a site exchanges which values with the hub."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import DTensor

from headwater.pytorch.model.aliases import aliases_of
from headwater.pytorch.model.claims import Census, Claim, Pieces, Spec
from headwater.pytorch.model.places import Indexes, Piece, cut, held_indexes
from headwater.pytorch.model.sampled import flat_of, plain
from headwater.pytorch.model.selections import Selection
from headwater.pytorch.model.tensors import ModelTensor, Role
from headwater.pytorch.ranks import Ranks


class Relay(NamedTuple):
    """This rank's end of a Link."""

    turn: int  # All ranks relay in one order.
    values: slice  # Of `local`, flattened.
    pair: dist.ProcessGroup
    sender: int  # In the pair.


@dataclass(eq=False)
class Holding:
    """This rank's piece of one of the run's tensors. A fused tensor of the model has several."""

    spec: Spec
    tensor: ModelTensor  # An empty stand-in, if only other ranks have it.
    piece: Piece
    shape: tuple[int, ...]  # Of this rank's tensor, which a master may have only a range of.
    indexes: list[Indexes]  # Those that the piece has in that shape.
    replicas: dist.ProcessGroup | None = None  # The ranks whose `local` is the same.
    # For each replica, the slice of `local`, flattened, that it exchanges with the hub.
    dealt: list[slice] = field(default_factory=list)
    relays: list[Relay] = field(default_factory=list)

    @property
    def local(self) -> torch.Tensor:
        """Autograd doesn't notice writes to it, so a graph that is still needed stays usable."""
        return _local(self.tensor.value)

    @property
    def is_part(self) -> bool:
        return tuple(map(len, self.indexes)) != self.shape

    @cached_property
    def mine(self) -> Selection:
        return self.within(self.dealt[self.replicas.rank() if self.replicas else 0])

    def within(self, values: slice) -> Selection:
        """The piece's values among those of `local`."""
        first = self.tensor.first
        span = range(first + values.start, first + values.stop)
        return Selection(self.shape, self.indexes, span, first)

    def read(self) -> torch.Tensor:
        """The model's values that this rank exchanges. A view, if they lie side by side."""
        return self.mine.read(flat_of(self.local))

    def write(self, values: torch.Tensor) -> None:
        local = self.local
        flat = local.reshape(-1)
        self.mine.write(flat, values)
        if not local.is_contiguous():
            local.copy_(flat.view(local.shape))


def deal(ranks: Ranks, tensors: list[ModelTensor]) -> list[Holding]:
    """Gives every value to exactly one rank. All get a holding for each of the site's tensors."""
    aliases = aliases_of(ranks, tensors)
    own = _by_claim([each for tensor in tensors for each in _holdings_of(tensor, aliases)])
    contents = {
        claim: [(each.spec, each.within(slice(0, claim.values)).count) for each in parts]
        for claim, parts in own.items()
    }
    census = Census(ranks.gather(contents))
    wanted = [*map(tuple, census.holders.values()), *(link.pair for link in census.links)]
    groups = ranks.groups(wanted, _mesh_groups(tensors))
    for claim, parts in own.items():
        replicas = groups.get(tuple(census.holders.get(claim, ())))
        for holding in parts:
            holding.spec, holding.replicas = census.specs[holding.spec.name], replicas
    named = {holding.spec.name: holding for parts in own.values() for holding in parts}
    device = next(
        (x.value.device for x in tensors if x.role is Role.PARAMETER), torch.device("cpu")
    )
    holdings = [named.get(name) or _stand_in(spec, device) for name, spec in census.specs.items()]
    for replicas in dict.fromkeys(holding.replicas for holding in holdings):
        alike = [holding for holding in holdings if holding.replicas is replicas]
        _deal_among(replicas.size() if replicas else 1, alike)
    for turn, link in enumerate(census.links):
        for name, _ in link.pieces if ranks.rank in link.pair else ():
            holding = named[name]
            origin, sender = holding.tensor.first, link.pair.index(link.sender)
            values = slice(link.values.start - origin, link.values.stop - origin)
            holding.relays.append(Relay(turn, values, groups[link.pair], sender))
            if ranks.rank == link.receiver:
                holding.dealt = [slice(0, 0)]
    return holdings


def spread(holdings: list[Holding]) -> None:
    """Copies what each rank took from the hub to its replicas, and from masters to the model."""
    holdings = list({holding.tensor: holding for holding in holdings}.values())
    sends = []
    for holding in holdings:
        if holding.replicas is None:
            continue
        local = holding.local
        flat = flat_of(local.contiguous())
        for rank, part in enumerate(holding.dealt):
            if part.start < part.stop:
                raw, group = flat[part].view(torch.uint8), holding.replicas
                sends.append(dist.broadcast(raw, group_src=rank, group=group, async_op=True))
        if not local.is_contiguous():
            while sends:
                sends.pop().wait()
            local.copy_(flat.view(local.shape))
    for send in sends:
        send.wait()
    relays = [(relay, holding) for holding in holdings for relay in holding.relays]
    for relay, holding in sorted(relays, key=lambda each: each[0].turn):
        raw = flat_of(holding.local)[relay.values].view(torch.uint8)
        dist.broadcast(raw, group_src=relay.sender, group=relay.pair)
    for holding in holdings:
        if holding.tensor.copy is not None:
            rounded = holding.tensor.rounded
            rounded.copy_(holding.local.reshape(rounded.shape))


def clear_padding(holdings: list[Holding]) -> None:
    """After a reset. The run has no values for it, and a NaN there would ruin the next step."""
    for claim, parts in _by_claim(holdings).items():
        selections = [each.within(slice(0, claim.values)) for each in parts]
        if sum(each.count for each in selections) < claim.values:
            local = parts[0].local
            cleared = local.new_zeros(claim.values)
            for each in selections:
                each.write(cleared, each.read(flat_of(local)))
            local.copy_(cleared.view(local.shape))


def fill_copies(ranks: Ranks, holdings: list[Holding]) -> None:
    """Gives each parameter the ranges whose masters are other ranks', as its optimizer does after
    each step. All ranks must call it, after `spread`."""
    copies = {
        claim: _local(tensor.parameter)
        for claim, parts in _by_claim(holdings).items()
        if (tensor := parts[0].tensor).role is Role.PARAMETER or tensor.master
        if not tensor.is_emptied
    }
    senders: dict[Pieces, dict[int, slice]] = defaultdict(dict)  # By pieces, and then by rank.
    for rank, theirs in enumerate(ranks.gather(list(copies))):
        for pieces, first, values in theirs:
            senders[pieces][rank] = slice(first, first + values)
    ranged = {key: x for key, x in senders.items() if len({y.stop for y in x.values()}) > 1}
    groups = ranks.groups([tuple(each) for each in ranged.values()], [])
    own = {claim.pieces: copy for claim, copy in copies.items()}
    for pieces, spans in ranged.items():
        firsts = {(x.start, x.stop): at for at, x in enumerate(spans.values()) if x.start < x.stop}
        for (first, end), sender in firsts.items() if pieces in own else ():
            raw = flat_of(own[pieces])[first:end].view(torch.uint8)
            dist.broadcast(raw, group_src=sender, group=groups[tuple(spans)])


def _local(tensor: torch.Tensor) -> torch.Tensor:
    return (plain(tensor) if isinstance(tensor, DTensor) else tensor).data


def _holdings_of(tensor: ModelTensor, aliases: dict[str, list[str]]) -> Iterator[Holding]:
    like = torch.empty(tensor.shape, device="meta") if tensor.is_emptied else tensor.parameter
    shape, held = held_indexes(tensor.name, like, tensor.place)
    for part in tensor.parts(shape):
        kind = tensor.kind if len(part.shape) == len(shape) else "by shape"
        facts = tensor.role, tensor.value.dtype, kind, aliases.get(part.name, [])
        piece, indexes = cut(tensor.name, part, held)
        spec = Spec(part.name, part.shape, *facts)
        yield Holding(spec, tensor, piece, tuple(map(len, held)), indexes)


def _by_claim(holdings: list[Holding]) -> dict[Claim, list[Holding]]:
    by_tensor = defaultdict(list)
    for holding in holdings:
        by_tensor[holding.tensor].append(holding)
    claims = {}
    for tensor, parts in by_tensor.items():
        pieces = tuple(sorted((each.spec.name, each.piece) for each in parts))
        claims[Claim(pieces, tensor.first, parts[0].local.numel())] = parts
    return claims


def _mesh_groups(tensors: list[ModelTensor]) -> list[dist.ProcessGroup]:
    meshes = [each.parameter.device_mesh for each in tensors if isinstance(each.parameter, DTensor)]
    return [group for mesh in dict.fromkeys(meshes) for group in mesh.get_all_groups()]


def _stand_in(spec: Spec, device: torch.device) -> Holding:
    nothing = torch.empty(0, dtype=spec.dtype, device=device)
    tensor = ModelTensor(spec.name, nn.Module(), "", nothing, spec.role)
    return Holding(spec, tensor, Piece(spec.shape, ((),) * len(spec.shape)), (0,), [np.arange(0)])


def _deal_among(replicas: int, holdings: list[Holding]) -> None:
    sizes = {each.tensor: each.local.numel() for each in holdings}
    share = math.ceil(sum(n for x, n in sizes.items() if x.role is Role.PARAMETER) / replicas)
    before, dealt = 0, {}
    for tensor, size in sizes.items():
        cuts = [0] + [size] * replicas  # The first rank's buffers count, as they do in DDP.
        if tensor.role is Role.PARAMETER:
            cuts = [min(max(rank * share - before, 0), size) for rank in range(replicas + 1)]
            before += size
        dealt[tensor] = [slice(cuts[rank], cuts[rank + 1]) for rank in range(replicas)]
    for holding in holdings:
        holding.dealt = dealt[holding.tensor]
