"""A site of several processes: which rank holds what, and how they stay in step."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.tensor import DTensor, Replicate, Shard

from headwater.errors import HeadwaterError
from headwater.pytorch.edits import Change, Echo
from headwater.pytorch.samples import plain
from headwater.pytorch.tensors import ModelTensor, Role
from headwater.records import Plan

VOTE_NUMBERS = 7

Thing = TypeVar("Thing")


class Vote(NamedTuple):
    """What a rank wants of a step, or what all have agreed on."""

    plan: Plan
    change: Change
    echo: Echo
    frozen_changed: bool


@dataclass
class Holding:
    """This rank's values of one tensor. The ranks of `replicas` all have the same ones."""

    tensor: ModelTensor
    first: int = 0  # Where they begin in the whole tensor, flattened.
    replicas: dist.ProcessGroup | None = None
    # For each replica, the slice of these values that it exchanges with the hub.
    dealt: list[slice] = field(default_factory=list)

    @property
    def local(self) -> torch.Tensor:
        """Autograd doesn't notice writes to it, so a graph that is still needed stays usable."""
        whole = self.tensor.value
        return (plain(whole) if isinstance(whole, DTensor) else whole).data

    @property
    def mine(self) -> slice:
        return self.dealt[self.replicas.rank() if self.replicas else 0]


class Ranks:
    """Every rank of the site makes the same calls in the same order."""

    def __init__(self, group: dist.ProcessGroup | None) -> None:
        if group is None and dist.is_available() and dist.is_initialized():
            group = dist.group.WORLD
        self.rank, self.count = (group.rank(), group.size()) if group else (0, 1)
        self._group = group if self.count > 1 else None
        # Plans are agreed on the CPU, so that no rank has to wait for its device.
        self._control = self._group and dist.new_group(
            dist.get_process_group_ranks(self._group),
            backend="gloo",
            # Such a group is found only by ranks that have made equally many groups before.
            use_local_synchronization=self.count < dist.get_world_size(),
        )
        self.apart = False  # Some rank has run out of batches.
        self._stepping_out: dist.Work | None = None

    def first_ranks(self, thing: Thing, rank: int = 0) -> Thing:
        things = [thing]
        if self._control:
            dist.broadcast_object_list(things, group_src=rank, group=self._control)
        return things[0]

    def most(self, number: int) -> int:
        return (self._maxima(number) or [number])[0]

    def agree(self, vote: Vote) -> Vote | None:
        """None while the ranks are apart."""
        agreed = self._maxima(
            not vote.plan.merge, not vote.plan.seal, vote.plan.refused_update, *vote[1:]
        )
        if agreed is None:
            return None
        no_merge, no_seal, refused, change, echo, frozen_changed = agreed
        plan = Plan(not no_merge, not no_seal, refused)
        return Vote(plan, Change(change), Echo(echo), bool(frozen_changed))

    def step_out(self) -> None:
        """Answers the others' next vote in advance, with word that no more will come."""
        if self._control and not self.apart:
            self.apart = True
            self._stepping_out = self._reduce([1])[1]

    def step_in(self) -> None:
        """Every rank has stepped out."""
        if self._stepping_out:
            self._stepping_out.wait()
        self.apart, self._stepping_out = False, None

    def deal(self, tensors: list[ModelTensor]) -> list[Holding]:
        """Gives every value to exactly one rank, in even shares."""
        holdings = [self._holding(tensor) for tensor in tensors]
        for replicas in dict.fromkeys(holding.replicas for holding in holdings):
            alike = [holding for holding in holdings if holding.replicas is replicas]
            _deal_among(replicas.size() if replicas else 1, alike)
        return holdings

    def spread(self, holdings: list[Holding]) -> None:
        """Copies what each rank took from the hub to its replicas, which makes them identical."""
        sends = []
        for holding in holdings:
            if holding.replicas is None:
                continue
            local = holding.local
            flat = local.contiguous().view(-1)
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

    def _maxima(self, *numbers: int) -> list[int] | None:
        if not self._control:
            return list(numbers)
        if not self.apart:
            votes, work = self._reduce([0, *numbers])
            work.wait()
            self.apart = bool(votes[0])
        return None if self.apart else votes[1 : 1 + len(numbers)].tolist()

    def _reduce(self, numbers: list[int]) -> tuple[torch.Tensor, dist.Work]:
        """Every vote has the same length, so stepping out answers any of them."""
        votes = torch.tensor(numbers + [0] * (VOTE_NUMBERS - len(numbers)), device="cpu")
        return votes, dist.all_reduce(votes, dist.ReduceOp.MAX, self._control, async_op=True)

    def _holding(self, tensor: ModelTensor) -> Holding:
        whole = tensor.value
        if not isinstance(whole, DTensor):
            return Holding(tensor, replicas=self._group)
        mesh, placements = whole.device_mesh, tuple(whole.placements)
        if placements not in ((Shard(0),), (Replicate(), Shard(0))) or mesh.size() != self.count:
            raise HeadwaterError(
                f"{tensor.name!r} is placed as {placements} on {mesh.size()} of {self.count} "
                "ranks; only fully_shard's own placements over all of a site's ranks are supported"
            )
        last = mesh.ndim - 1
        rows = min(
            whole.shape[0], math.ceil(whole.shape[0] / mesh.size(last)) * mesh.get_local_rank(last)
        )
        replicas = mesh.get_group(0) if mesh.ndim == 2 else None
        return Holding(tensor, rows * math.prod(whole.shape[1:]), replicas)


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
