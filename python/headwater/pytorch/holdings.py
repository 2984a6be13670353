"""Which rank of a site exchanges which values with the hub."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import DTensor

from headwater.errors import HeadwaterError
from headwater.pytorch.aliases import aliases_of
from headwater.pytorch.places import Piece, piece_of
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.samples import flat_of, plain
from headwater.pytorch.tensors import ModelTensor, Role


class Spec(NamedTuple):
    """What every rank knows of a tensor, whether or not it has any of it."""

    name: str
    shape: tuple[int, ...]
    role: Role
    dtype: torch.dtype
    kind: str
    aliases: list[str]


@dataclass
class Holding:
    """This rank's piece of one tensor. The ranks of `replicas` all have the same one."""

    spec: Spec
    tensor: ModelTensor  # An empty stand-in, if only other ranks have it.
    piece: Piece
    replicas: dist.ProcessGroup | None = None
    # For each replica, the slice of the piece's values that it exchanges with the hub.
    dealt: list[slice] = field(default_factory=list)

    @property
    def local(self) -> torch.Tensor:
        """Autograd doesn't notice writes to it, so a graph that is still needed stays usable."""
        return _local(self.tensor.value)

    @property
    def mine(self) -> slice:
        return self.dealt[self.replicas.rank() if self.replicas else 0]

    def read(self) -> torch.Tensor:
        """The model's values that this rank exchanges. A copy if the tensor isn't contiguous."""
        return flat_of(self.local)[self.mine]

    def write(self, values: torch.Tensor) -> None:
        local = self.local
        flat = local.reshape(-1)
        flat[self.mine].copy_(values)
        if not local.is_contiguous():
            local.copy_(flat.view(local.shape))


def deal(ranks: Ranks, tensors: list[ModelTensor]) -> list[Holding]:
    """Gives every value to exactly one rank. All get a holding for each of the site's tensors."""
    aliases = aliases_of(ranks, tensors)
    own = {tensor.run_name: _holding_of(tensor, aliases[tensor.run_name]) for tensor in tensors}
    specs: dict[str, Spec] = {}
    holders: dict[str, dict[Piece, list[int]]] = defaultdict(lambda: defaultdict(list))
    for rank, theirs in enumerate(ranks.gather([(h.spec, h.piece) for h in own.values()])):
        for spec, piece in theirs:
            if (first := specs.setdefault(spec.name, spec))[:4] != spec[:4]:
                raise HeadwaterError(
                    f"{spec.name!r} differs between ranks: it is {_describe(first)} on one, and "
                    f"{_describe(spec)} on rank {rank}. Declare a plain shard's place in places="
                )
            if all(piece.sizes):
                holders[spec.name][piece].append(rank)
    for name, spec in specs.items():
        _check_covered(spec, list(holders[name]))

    meshes = [each.parameter.device_mesh for each in tensors if isinstance(each.parameter, DTensor)]
    groups = ranks.groups(
        [tuple(alike) for pieces in holders.values() for alike in pieces.values()],
        [group for mesh in dict.fromkeys(meshes) for group in mesh.get_all_groups()],
    )
    device = tensors[0].value.device
    holdings = [own.get(name) or _stand_in(spec, device) for name, spec in specs.items()]
    for holding in holdings:
        holding.spec = specs[holding.spec.name]
        holding.replicas = groups.get(tuple(holders[holding.spec.name].get(holding.piece, ())))
    for replicas in dict.fromkeys(holding.replicas for holding in holdings):
        alike = [holding for holding in holdings if holding.replicas is replicas]
        _deal_among(replicas.size() if replicas else 1, alike)
    return holdings


def spread(holdings: list[Holding]) -> None:
    """Copies what each rank took from the hub to its replicas, and from masters to the model."""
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
    for holding in holdings:
        if (copy := holding.tensor.copy) is not None:
            _local(copy).copy_(holding.local.reshape(_local(copy).shape))


def _local(tensor: torch.Tensor) -> torch.Tensor:
    return (plain(tensor) if isinstance(tensor, DTensor) else tensor).data


def _holding_of(tensor: ModelTensor, aliases: list[str]) -> Holding:
    piece = piece_of(tensor.name, tensor.parameter, tensor.place)
    facts = tensor.role, tensor.value.dtype, tensor.kind, aliases
    return Holding(Spec(tensor.run_name, piece.shape, *facts), tensor, piece)


def _stand_in(spec: Spec, device: torch.device) -> Holding:
    nothing = torch.empty(0, dtype=spec.dtype, device=device)
    tensor = ModelTensor(spec.name, nn.Module(), "", nothing, spec.role)
    return Holding(spec, tensor, Piece(spec.shape, ((),) * len(spec.shape)))


def _describe(spec: Spec) -> str:
    return f"a {spec.role.name.lower()} of {spec.dtype} and the shape {list(spec.shape)}"


def _check_covered(spec: Spec, pieces: list[Piece]) -> None:
    """The hub checks this exactly, but can't name the tensor."""
    held, values = sum(math.prod(piece.sizes) for piece in pieces), math.prod(spec.shape)
    if held != values:
        raise HeadwaterError(
            f"the ranks' pieces of {spec.name!r} have {held} values, and the whole has {values}. "
            "Pieces must be equal or apart, and group= must have every rank that holds one"
        )


def _deal_among(replicas: int, holdings: list[Holding]) -> None:
    sizes = [each.local.numel() * (each.tensor.role is Role.PARAMETER) for each in holdings]
    share = math.ceil(sum(sizes) / replicas)
    before = 0
    for holding, size in zip(holdings, sizes, strict=True):
        cuts = [min(max(rank * share - before, 0), size) for rank in range(replicas + 1)]
        if holding.tensor.role is not Role.PARAMETER:  # The first rank's count, as they do in DDP.
            cuts = [0] + [holding.local.numel()] * replicas
        holding.dealt = [slice(cuts[rank], cuts[rank + 1]) for rank in range(replicas)]
        before += size
