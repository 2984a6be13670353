"""How the processes of a site stay in step."""

from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from typing import NamedTuple, TypeVar

import torch
import torch.distributed as dist
from torch.distributed import distributed_c10d

from headwater.errors import HeadwaterError
from headwater.records import Plan
from headwater.samples.register import NO_BATCH, UNEVEN, Broadcast, Mark, Numbers

VOTE_NUMBERS = 14
# Ranks merge once all have a new model. One that got the last model late would wait for ever.
HAS_MODEL, LACKS_MODEL, IS_OVERDUE = range(3)
MOST_UNMERGED_STEPS = 16

Thing = TypeVar("Thing")
Group = dist.ProcessGroup
Members = tuple[int, ...]  # Ranks of the site.


class Vote(NamedTuple):
    """What a rank wants of a step, or what all have agreed on."""

    plan: Plan
    change: int  # Of steps/edits.py.
    frozen_changed: bool
    has_trained: bool
    tokens: int = 0
    mark: Mark = NO_BATCH


class Ranks:
    """Every rank of the site makes the same calls in the same order."""

    def __init__(self, group: dist.ProcessGroup | None) -> None:
        if group is None and dist.is_available() and dist.is_initialized():
            group = dist.group.WORLD
        self.rank, self.count = (group.rank(), group.size()) if group else (0, 1)
        self._group = group if self.count > 1 else None
        self._members = dist.get_process_group_ranks(self._group) if self._group else []
        self._made: dict[Group, timedelta] = {}  # Each with its timeout.
        self._channels: dict[object, Group] = {}
        self._is_patient = False
        # Plans are agreed on the CPU, so that no rank has to wait for its device.
        self._control = self._group and self._new_group(tuple(range(self.count)), "gloo")
        self.apart = False  # Some rank has run out of batches.
        self._stepping_out: dist.Work | None = None
        self._unmerged_steps = 0

    def first_ranks(self, thing: Thing, rank: int = 0) -> Thing:
        things = [thing]
        if self._control:
            self._follow_timeout()
            dist.broadcast_object_list(things, group_src=rank, group=self._control)
        return things[0]

    @contextmanager
    def waiting_for_hub(self) -> Iterator[None]:
        """Ranks outwait each other's downloads in this block, however short the job's timeout."""
        self._is_patient = True
        try:
            yield
            self.most(0)  # None goes on to the job's own collectives before the others.
        finally:
            self._is_patient = False

    def broadcast(self, channel: object = None) -> Broadcast | None:
        """Each `channel` has a group of its own, so that a thread may use it during a vote."""
        if not self._control:
            return None
        if channel is not None and channel not in self._channels:
            self._channels[channel] = self._new_group(tuple(range(self.count)), "gloo")
        group = self._channels.get(channel, self._control)

        def tell(numbers: Numbers, is_patient: bool = False) -> None:
            self._set_timeout([group], is_patient)
            dist.broadcast(torch.from_numpy(numbers), group_src=0, group=group)

        return tell

    def gather(self, thing: Thing) -> list[Thing]:
        things = [thing] * self.count
        if self._control:
            self._follow_timeout()
            dist.all_gather_object(things, thing, self._control)
        return things

    def most(self, number: int) -> int:
        return (self._maxima(number) or [number])[0]

    def common_mark(self, mark: Mark) -> Mark | None:
        """None while the ranks are apart."""
        found = self._maxima(mark, -mark)
        return None if found is None else _common(*found)

    def agree(self, vote: Vote) -> Vote | None:
        """None while the ranks are apart."""
        model = HAS_MODEL if self._unmerged_steps < MOST_UNMERGED_STEPS else IS_OVERDUE
        model = model if vote.plan.merge else LACKS_MODEL
        wishes = model, not vote.plan.seal, vote.plan.refused_update
        agreed = self._maxima(*wishes, *vote[1:], -vote.mark)
        if agreed is None:
            return None
        model, no_seal, refused, change, *flags, tokens, most, minus_least = agreed
        plan = Plan(model != LACKS_MODEL, not no_seal, refused)
        self._unmerged_steps = self._unmerged_steps + 1 if vote.plan.merge > plan.merge else 0
        frozen_changed, has_trained = map(bool, flags)
        mark = _common(most, minus_least)
        return Vote(plan, change, frozen_changed, has_trained, tokens, mark)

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

    def groups(self, wanted: list[Members], known: list[Group]) -> dict[Members, Group]:
        """A group for each of `wanted` that has this rank and another.

        One that its ranks all know already is used again, since a new one takes device memory.
        """
        if not self._group:
            return {}
        rank_of = {member: rank for rank, member in enumerate(self._members)}
        own = {
            tuple(rank_of.get(member, -1) for member in dist.get_process_group_ranks(group)): group
            for group in [*known, self._group]
        }
        theirs = self.gather(list(own))
        groups = {
            ranks: own.get(ranks)
            if all(ranks in theirs[rank] for rank in ranks)
            else self._new_group(ranks, dist.get_backend(self._group))
            for ranks in dict.fromkeys(wanted)
            if len(ranks) > 1
        }
        return {ranks: group for ranks, group in groups.items() if self.rank in ranks and group}

    def _new_group(self, ranks: Members, backend: str) -> Group:
        members = [self._members[rank] for rank in ranks]
        # Such a group is found only by ranks that have made equally many groups before.
        is_local = self.count < dist.get_world_size()
        timeout = _timeout_of(self._group, is_patient=True)
        group: Group = dist.new_group(members, timeout, backend, use_local_synchronization=is_local)
        if self.rank in ranks:
            self._made[group] = timeout
        return group

    def _follow_timeout(self) -> None:
        """A job may change its timeout later, as around an evaluation."""
        self._set_timeout(list(self._made), self._is_patient)

    def _set_timeout(self, groups: list[Group], is_patient: bool) -> None:
        timeout = _timeout_of(self._group, is_patient)
        for group in groups:
            if self._made[group] != timeout:
                self._made[group] = timeout
                distributed_c10d._set_pg_timeout(timeout, group)

    def _maxima(self, *numbers: int) -> list[int] | None:
        if not self._control:
            return list(numbers)
        if self.apart:
            return None
        votes, work = self._reduce([0, len(numbers), -len(numbers), *numbers])
        work.wait()
        apart, most, minus_fewest, *maxima = votes.tolist()
        self.apart = bool(apart)
        if not apart and most != -minus_fewest:
            raise HeadwaterError(
                "this site's ranks are in different calls. Make each optimizer step, and each call "
                "of site.editing() or site.catch_up(), on every rank"
            )
        return None if apart else maxima[: len(numbers)]

    def _reduce(self, numbers: list[int]) -> tuple[torch.Tensor, dist.Work]:
        """Every vote has the same length, so stepping out answers any of them."""
        self._follow_timeout()
        votes = torch.tensor(numbers + [0] * (VOTE_NUMBERS - len(numbers)), device="cpu")
        return votes, dist.all_reduce(votes, dist.ReduceOp.MAX, self._control, async_op=True)


def _common(most: Mark, minus_least: Mark) -> Mark:
    return most if most == -minus_least else UNEVEN


def _timeout_of(group: Group | None, is_patient: bool) -> timedelta:
    """The job's. A patient one is at least torch's default."""
    backends = [group._get_backend(device) for device in group._device_types] if group else []
    options = [getattr(backend, "options", None) for backend in backends]
    timeouts: list[timedelta] = [each._timeout for each in options if each]
    return max(timeouts + [distributed_c10d.default_pg_timeout] * (is_patient or not timeouts))
