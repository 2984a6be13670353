"""Finds the master weights in DeepSpeed's optimizers. It doesn't import DeepSpeed."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from operator import attrgetter
from typing import Any

import torch
import torch.distributed as dist
from torch import nn

from headwater.errors import HeadwaterError
from headwater.pytorch.model.masters import Master
from headwater.pytorch.model.tensors import Inventory, Role, modules_of
from headwater.records import Place

Found = Iterator[tuple[torch.Tensor, Master]]  # By the model's parameter.


def is_engine(model: object) -> bool:
    return _is_a(model, "DeepSpeedEngine")


def untied_places(model: Any) -> dict[str, Place]:
    """A pipeline builds a tied layer whole on each stage, but ties only some of its parameters.

    A later stage may train its own copies of the others, so those get names of their own.
    """
    places = {}
    for key, tie in model.tied_comms.items() if _is_a(model, "PipelineModule") else ():
        copy = tie["ranks"].index(model.global_rank)
        tied = {attrgetter(each)(tie["module"]) for each in tie["weight_attr"]}
        for name, each in tie["module"].named_parameters(f"tied_modules.{key}"):
            if copy and each not in tied:
                places[name] = Place(name=f"{name}.copy{copy}")
    return places


class Zero:
    """What `join` must know of the DeepSpeed optimizers among those `given`. Empty with none."""

    def __init__(self, model: nn.Module, given: list[Any]) -> None:
        # DeepSpeed's own runs no hooks. The one inside it is followed from its first step on.
        self.others = [each for each in given if _unwrapped(each) is None]
        self.optimizers = list(filter(None, map(_unwrapped, given)))
        found = dict(pair for each in self.optimizers for pair in _masters_of(each))
        named = {
            prefix + key: each
            for prefix, module in modules_of(model)
            if found
            for key, each in module.named_parameters(recurse=False)
        }
        names = {each: name for name, each in named.items()}  # One for a tied parameter.
        found |= {x: _share_of(x) for x in names if hasattr(x, "ds_id") and x not in found}
        self.masters = {name: found[each] for each, name in names.items() if each in found}
        self._flats = [master.stepped for master in found.values() if master.stepped is not None]

    def check(self, inventory: Inventory) -> None:
        """Masters that never get the run's weights would write the site's own back."""
        for each in inventory.having(Role.PARAMETER) if self.optimizers else ():
            owner = getattr(each.parameter, "_z3_optimizer", None)
            has_master = hasattr(each.parameter, "_hp_mapping")
            if (owner and owner not in self.optimizers) or (has_master and not each.master):
                raise HeadwaterError(
                    f"another of DeepSpeed's optimizers trains {each.name!r}; give headwater.join "
                    "a list of all, in the order in which the loop steps them"
                )

    def last_stepped(self, inventory: Inventory) -> torch.Tensor | None:
        """It calls step() once for each flat tensor. One with only local values isn't followed."""
        for flat in reversed(self._flats):
            if any(each.role is not Role.LOCAL for each in inventory.within(flat)):
                return flat
        return None

    def ungathered(self) -> AbstractContextManager[None]:
        return _ungathered(self.optimizers)

    def gather_again(self, fill_copies: Callable[[], None]) -> None:
        """After a merge, which comes in the last one's step. The others have gathered by then."""
        if earlier := self.optimizers[:-1]:
            with _ungathered(earlier):
                fill_copies()


@contextmanager
def _ungathered(optimizers: list[Any]) -> Iterator[None]:
    """Stage 3 keeps whole copies of small parameters between steps."""
    for each in optimizers:
        getattr(each, "checkpoint_event_prologue", int)()
    yield
    for each in optimizers:
        getattr(each, "checkpoint_event_epilogue", int)()


def _share_of(parameter: Any) -> Master:
    """Stage 3 also splits a parameter that it doesn't train. The last shares may be padded."""
    share = parameter.ds_tensor.detach()
    first = min(len(share) * dist.get_rank(parameter.ds_process_group), parameter.ds_numel)
    values = share[: parameter.ds_numel - first]
    return Master(values, first, shape=tuple(parameter.ds_shape), rounded=values)


def _is_a(thing: object, name: str) -> bool:
    return any(kind.__name__ == name for kind in type(thing).__mro__)


def _unwrapped(optimizer: Any) -> Any:
    """Accelerate wraps DeepSpeed's."""
    while optimizer is not None and not _is_a(optimizer, "DeepSpeedOptimizer"):
        optimizer = getattr(optimizer, "optimizer", None)
    return optimizer


def _masters_of(optimizer: Any) -> Found:
    if (kind := type(optimizer).__name__) not in FINDERS or getattr(optimizer, "zenflow", False):
        raise HeadwaterError(
            f"Headwater can't find the master weights of DeepSpeed's {kind}. It knows ZeRO's "
            "stages 0 to 3, with no ZenFlow, SuperOffload or MiCS"
        )
    return FINDERS[kind](optimizer)


def _of_stages_1_and_2(optimizer: Any) -> Found:
    shares = optimizer.parallel_partitioned_bit16_groups
    flats = optimizer.single_partition_of_fp32_groups
    return _of_partitions(optimizer, optimizer.bit16_groups, shares, flats)


def _of_bf16(optimizer: Any) -> Found:
    shares, flats = optimizer.bf16_partitioned_groups, optimizer.fp32_groups_flat_partition
    return _of_partitions(optimizer, optimizer.bf16_groups, shares, flats)


def _of_partitions(optimizer: Any, groups: Any, shares: Any, flats: list[torch.Tensor]) -> Found:
    """A group's parameters are views of one buffer, and each rank has a master for a share of that.

    DeepSpeed's own map, `_hp_mapping`, is wrong once `round_robin_gradients` reorders the buffer.
    """
    for index, (group, flat) in enumerate(zip(groups, flats, strict=True)):
        start = shares[index][optimizer.real_dp_process_group[index].rank()].storage_offset()
        for parameter in group:
            offset = parameter.storage_offset() - start
            values = flat.detach()[max(offset, 0) : max(offset + parameter.numel(), 0)]
            first = max(-offset, 0) if len(values) else 0
            yield parameter, Master(values, first, stepped=flat)


def _of_stage_3(optimizer: Any) -> Found:
    """Each rank has an equal share of every parameter. The last shares may be padded."""
    if optimizer.swap_optimizer or None in optimizer.fp16_partitioned_groups_flat:
        raise HeadwaterError("Headwater can't merge into weights that ZeRO swaps out to NVMe")
    for index, group in enumerate(optimizer.fp16_groups):
        flat = optimizer.fp32_partitioned_groups_flat[index]
        narrow = optimizer.fp16_partitioned_groups_flat[index]
        rank = optimizer._get_sub_group_process_group(index).rank()
        for parameter in group:
            _, offset, share = optimizer.grad_position[optimizer.get_param_id(parameter)]
            first = min(rank * share, parameter.ds_numel)
            count = min(share, parameter.ds_numel - first)
            values, rounded = (each.detach().narrow(0, offset, count) for each in (flat, narrow))
            yield parameter, Master(values, first, flat, tuple(parameter.ds_shape), rounded)


def _of_flat_copies(optimizer: Any) -> Found:
    for group, flat in zip(optimizer.fp16_groups, optimizer.fp32_groups_flat, strict=True):
        views = flat.detach().split([each.numel() for each in group])
        yield from ((x, Master(view, stepped=flat)) for x, view in zip(group, views, strict=True))


def _of_copies(optimizer: Any) -> Found:
    for group, copies in zip(optimizer.fp16_groups, optimizer.fp32_groups, strict=True):
        yield from zip(group, map(Master, copies), strict=True)


FINDERS = {  # By the class's very name, since a subclass may step in another way.
    "DeepSpeedZeroOptimizer": _of_stages_1_and_2,
    "DeepSpeedZeroOptimizer_Stage3": _of_stage_3,
    "BF16_Optimizer": _of_bf16,
    "FP16_Optimizer": _of_flat_copies,
    "FP16_UnfusedOptimizer": _of_copies,
}
