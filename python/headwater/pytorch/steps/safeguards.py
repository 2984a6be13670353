"""Finds setups in which a merge wouldn't stay merged or work wouldn't arrive."""

import logging
from collections.abc import Callable

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.tensor import DTensor
from torch.utils.hooks import RemovableHandle, unserializable_hook

from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.devices.bus import is_capturing
from headwater.pytorch.model.holdings import Holding
from headwater.pytorch.model.sampled import Sampler, Values, as_values, spread_over
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.steps.edits import Edits

FEWEST_VALUES = 16  # Fewer could be near by chance.
FEWEST_PASSES = 8  # A few may come after the last step, as for a batch norm's statistics.
LONGEST_PROBE = 256  # Backward passes on other weights, as for a measure of sharpness.
ROUNDING = torch.finfo(torch.bfloat16).eps  # Of a master, on its way into the model.
SMALLEST = torch.finfo(torch.float16).smallest_normal


class IdleOptimizers:
    """Warns of a loop that trains with no optimizer, since no step comes that could raise."""

    def __init__(self, edits: Edits) -> None:
        self._edits = edits
        self._passes = 0  # Backward passes since the last optimizer step.
        self._has_warned = False
        self.close: Callable[[], None] = lambda: None
        if trained := [x.parameter for x in edits.parameters if x.parameter.requires_grad]:
            # Only the first kind of hook sees autograd.grad, and FSDP runs only the second.
            register: Callable[..., RemovableHandle] = trained[-1].register_hook
            if isinstance(trained[-1], DTensor):
                register = trained[-1].register_post_accumulate_grad_hook
            hook = unserializable_hook(lambda _: self._on_pass())  # type: ignore[no-untyped-call]
            self.close = register(hook).remove

    def forget(self) -> None:
        self._passes = 0

    def check(self) -> None:
        """Only warns, since a loop that probes other weights may make the same passes."""
        is_due = self._passes > FEWEST_PASSES and not self._has_warned
        if is_due and (not self._edits.are_as_left() or self._edits.drops_step):
            self._has_warned = True
            say(
                logging.WARNING,
                f"the weights changed in {self._passes} backward passes with no optimizer step. "
                "If that was training, it can't be sent: train through optimizer.step()",
            )

    def _on_pass(self) -> None:
        self._passes += 1
        if self._passes % LONGEST_PROBE == 0 and not is_capturing():
            self.check()


class Masters:
    """An optimizer that has replaced its masters, as in a load, trains ones that no one reads."""

    def __init__(self, edits: Edits) -> None:
        self._readings = edits.readings
        self._tensors = [each for each in edits.parameters if each.copy is not None]
        self._samplers = Sampler(), Sampler()
        self._are_dead = False

    def before_step(self) -> None:
        if self._tensors:
            self._before = self._gather()

    def after_step(self) -> None:
        if not self._tensors:
            return
        (old_masters, old_copies), (masters, copies) = self._before, self._gather()
        is_apart = ((copies - masters).abs() > ROUNDING * masters.abs() + SMALLEST).any()
        are_dead = is_apart & (copies != old_copies).any() & (masters == old_masters).all()
        self._readings.read(are_dead[None], self._use)
        if self._are_dead:
            raise HeadwaterError(
                f"{self._tensors[0].name!r} was trained, but not its master. If the optimizer's "
                "load_state_dict replaces its masters, load it before headwater.join"
            )

    def _use(self, flag: Values) -> None:
        self._are_dead |= bool(flag.any())

    def _gather(self) -> tuple[torch.Tensor, torch.Tensor]:
        masters = self._samplers[0].gather([each.found for each in self._tensors])
        copies = self._samplers[1].gather([each.rounded for each in self._tensors])
        return masters, copies.to(masters.device)  # Masters may be offloaded.


def _is_in_one_mesh(holding: Holding) -> bool:
    """Only then does a DTensor declare that its replicas are copies."""
    found = holding.tensor.found
    if not isinstance(found, DTensor):
        return False
    members = dist.get_process_group_ranks(holding.replicas)
    return {*members} <= {*found.device_mesh.mesh.flatten().tolist()}


def check_replicas(
    ranks: Ranks, holdings: list[Holding], edits: Edits, is_joining: bool = False
) -> None:
    """Ranks that have the same piece of a tensor must agree, since each sends only a part."""
    if ranks.count == 1:
        return
    index_of = {parameter: index for index, parameter in enumerate(edits.parameters)}
    ours, led = {}, {}
    for holding in holdings:
        index = index_of.get(holding.tensor)
        if index is None:
            continue
        key: tuple[object, ...] = holding.spec.name, holding.piece
        if is_joining and holding.relays and not holding.tensor.is_emptied:
            # Their masters are cut in other ranges. Only between steps is the parameter whole.
            ours[key] = index, as_values(spread_over(holding.tensor.parameter))
            led[key] = ranks.rank, ours[key][1]
        elif holding.replicas and not _is_in_one_mesh(holding):
            key += holding.tensor.first, holding.local.numel()
            ours[key] = index, edits.sampler.of(index, edits.latest)
            if holding.replicas.rank() == 0:
                led[key] = ranks.rank, ours[key][1]
    firsts = {key: first for theirs in ranks.gather(led) for key, first in theirs.items()}
    apart = [
        (key[0], firsts[key][0])
        for key, (index, values) in ours.items()
        if np.linalg.norm(values - firsts[key][1]) > edits.usual(index) / 2
    ]
    if (rank := ranks.most(ranks.rank + 1 if apart else 0) - 1) >= 0:
        name, first = ranks.first_ranks(apart, rank)[0]
        raise HeadwaterError(
            f"{name!r} differs between ranks {first} and {rank}. Tensors of one name must be "
            "the same, as under DDP. If they are shards, or of different stages, declare them in "
            "places=. For ranks that train apart, give each its own group="
        )
