"""Finds setups in which a merge wouldn't stay merged or work wouldn't arrive."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np
import torch
from torch.distributed.tensor import DTensor
from torch.utils.hooks import RemovableHandle, unserializable_hook

from headwater.errors import HeadwaterError
from headwater.pytorch.edits import Edits
from headwater.pytorch.optimizers import tensors_in
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.samples import Values, as_values, plain, spread_over
from headwater.pytorch.tensors import Inventory, Role

NEAR = 0.1  # Of the spread of a tensor's values.
FEWEST_VALUES = 16  # Fewer could be near by chance.
MOST_UNSEEN_STEPS = 8  # SAM and its like move the weights a few times within one step.
LONGEST_PROBE = 256  # Backward passes on other weights, as for a measure of sharpness.


class UnseenSteps:
    """Counts the backward passes since the last optimizer step that met other weights."""

    def __init__(self, edits: Edits) -> None:
        watched = [each for each in edits.parameters if each.found.requires_grad][-1]
        self._edits, self._name, self._weights = edits, watched.name, watched.found
        self._last: torch.Tensor | None = None
        self._count: torch.Tensor | int = 0  # It stays on the device, so few passes have to wait.
        self._passes = 0
        # Only the first kind of hook sees autograd.grad, and FSDP runs only the second.
        register: Callable[..., RemovableHandle] = self._weights.register_hook
        if isinstance(self._weights, DTensor):
            register = self._weights.register_post_accumulate_grad_hook
        hook = unserializable_hook(lambda _: self._on_pass())  # type: ignore[no-untyped-call]
        self.close = register(hook).remove

    def forget(self) -> None:
        self._count, self._last, self._passes = 0, None, 0

    def check(self, most: int = MOST_UNSEEN_STEPS) -> None:
        """A loop that has put its weights back was only probing them."""
        if (count := self._count) > most and not self._edits.are_as_left():
            raise HeadwaterError(
                f"{self._name!r} was trained for {int(count)} steps that no torch optimizer made "
                "on it, so they can't be sent; train the parameters through optimizer.step()"
            )

    def _on_pass(self) -> None:
        now = spread_over(self._weights).nan_to_num()
        if self._last is not None:
            self._count = self._count + (now != self._last).any()
        self._last = now
        self._passes += 1
        if self._passes % LONGEST_PROBE == 0:  # No step may ever come to raise it.
            self.check(LONGEST_PROBE // 2)


class Masks:
    """Float buffers of zeros and ones. An average of their changes would be no mask."""

    def __init__(self, inventory: Inventory) -> None:
        self._masks = {
            tensor: tensor.value.bool()
            for tensor in inventory.having(Role.STATISTIC)
            if tensor.value.numel() >= FEWEST_VALUES and not inventory.is_named_buffer(tensor)
            if _is_mask(tensor.value)
        }

    def check(self) -> None:
        flags = [(tensor.value != mask).any() for tensor, mask in self._masks.items()]
        for tensor in list(itertools.compress(self._masks, flags)):
            if _is_mask(tensor.value):
                raise HeadwaterError(
                    f"the loop changed the mask {tensor.name!r}, and the sites' average would be "
                    "no mask. Prune before headwater.join, in a new run. Or pass "
                    f"local=[{tensor.name!r}] to keep it here, or buffers= to average it anyway"
                )
            del self._masks[tensor]  # A statistic that only began at zero or one.


def _is_mask(tensor: torch.Tensor) -> bool:
    return not isinstance(tensor, DTensor) and bool((tensor == tensor.bool()).all())


def check_no_own_weights(optimizers: list[object], edits: Edits) -> None:
    """An optimizer that keeps master, slow or first weights pulls the model back to them."""
    weights = [plain(parameter.found) for parameter in edits.parameters]
    by_size = defaultdict(list)
    for index, weight in enumerate(weights):
        by_size[weight.numel()].append(index)
    for optimizer, held in _held_by(optimizers, weights):
        for dtype in {weights[index].dtype for index in by_size[held.numel()]}:
            copy = as_values(spread_over(held).to(dtype))
            for index in by_size[held.numel()]:
                before, after = (
                    edits.sampler.of(index, x) for x in (edits.before_step, edits.latest)
                )
                if _is_copy(copy, before, after):
                    raise HeadwaterError(
                        f"{type(optimizer).__name__} keeps its own copy of "
                        f"{edits.parameters[index].name!r}, which would undo every merge; "
                        "use an optimizer that changes the parameters themselves"
                    )


def _held_by(
    optimizers: list[object], weights: list[torch.Tensor]
) -> Iterator[tuple[object, torch.Tensor]]:
    """The floats that optimizers other than torch's own hold, apart from the model's memory."""
    models = {weight.untyped_storage().data_ptr() for weight in weights}
    sizes = [weight.numel() for weight in weights]
    for optimizer in optimizers:
        if type(optimizer).__module__.startswith("torch."):
            continue
        for held in map(plain, tensors_in(getattr(optimizer, "__dict__", {}))):
            if held.is_floating_point() and held.untyped_storage().data_ptr() not in models:
                parts = torch.split(held.flatten(), sizes) if held.numel() == sum(sizes) else [held]
                yield from ((optimizer, part) for part in parts)


def _is_copy(copy: Values, before: Values, after: Values) -> bool:
    # One of the weights before the step is made anew at each step, as SAM's is.
    if copy.shape != after.shape or np.array_equal(copy, before) or np.array_equal(before, after):
        return False
    with np.errstate(all="ignore"):
        is_near = len(copy) >= FEWEST_VALUES and np.std(copy - after) < NEAR * np.std(after)
    return bool(is_near) or np.array_equal(copy, after)


def check_replicas(ranks: Ranks, edits: Edits) -> None:
    """A plain tensor must be the same on every rank, since each sends only a part of it."""
    if ranks.count == 1:
        return
    ours = {
        parameter.name: (index, edits.sampler.of(index, edits.latest))
        for index, parameter in enumerate(edits.parameters)
        if not isinstance(parameter.found, DTensor)
    }
    theirs = ranks.first_ranks(ours)
    apart = sorted(ours.keys() ^ theirs.keys()) or [
        name
        for name, (index, values) in ours.items()
        if values.shape != theirs[name][1].shape
        or np.linalg.norm(values - theirs[name][1]) > edits.usual[index] / 2
    ]
    if (rank := ranks.most(ranks.rank if apart else 0)) > 0:
        raise HeadwaterError(
            f"{ranks.first_ranks(apart, rank)[0]!r} differs between ranks 0 and {rank}. Ranks must "
            "hold the same plain tensors, as under DDP, or shard them with fully_shard. For ranks "
            "that train apart, give each its own group="
        )
