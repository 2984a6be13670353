"""The library's copy of the weights, and how it is kept in line with the model.

The copy is taken right after each step, and the library reads nothing else. So whatever the loop
does to the model between steps, the work so far is safe, and can be put back.
"""

import logging

import torch

from headwater import _native
from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.ranks import Holding
from headwater.pytorch.tensors import Role


def _is_on_device(tensor: torch.Tensor) -> bool:
    return tensor.is_cuda


class Slot:
    """This rank's part of one tensor. `kept` is its copy, and `host` what the library works on."""

    def __init__(self, holding: Holding, beside_passes: bool) -> None:
        """With `beside_passes`, the library writes to `host` while `kept` is in use."""
        self.holding = holding
        self.is_buffer = holding.tensor.role is not Role.PARAMETER
        self.kept = self.host = self._live().to(holding.tensor.sent_type[0], copy=True)
        if beside_passes:
            self.host = torch.empty_like(self.kept, device="cpu", pin_memory=self.kept.is_cuda)
            self.host.copy_(self.kept)

    def add_to(self, native: _native.Site) -> None:
        tensor, first = self.holding.tensor, self.holding.first + self.holding.mine.start
        values = self.host.view(torch.uint8) if len(self.host) else torch.empty(0, device="cpu")
        spec = tensor.name, tuple(tensor.value.shape), self.is_buffer, tensor.aliases
        native.add(*spec, values, first, tensor.sent_type[1], tensor.kind)

    def pull(self) -> None:
        self.kept.copy_(self._live())

    def push(self) -> None:
        self._write(self.kept)

    def shift_to(self, merged: torch.Tensor) -> None:
        """Applies a merge that was made from `kept`, on top of what the loop has done since."""
        live = self._live()
        exact = torch.promote_types(merged.dtype, torch.float32)
        moved = live.to(exact) + (merged.to(exact) - self.kept.to(exact))
        moved = torch.where(merged == self.kept, live, moved.to(live.dtype))
        self._write(torch.where(live == self.kept, merged.to(live.dtype), moved))
        self.kept.copy_(merged)

    def _live(self) -> torch.Tensor:
        """The model's values. A copy of them if the tensor isn't contiguous."""
        return self.holding.local.reshape(-1)[self.holding.mine]

    def _write(self, values: torch.Tensor) -> None:
        local = self.holding.local
        flat = local.reshape(-1)
        flat[self.holding.mine].copy_(values)
        if not local.is_contiguous():
            local.copy_(flat.view(local.shape))


class DiscreteSlot(Slot):
    """A table, a flag, a counter or a position, which can only be told apart by how they change.

    Once the loop has changed one, it is the loop's own, and no merge writes to it. The run gets it
    while it moves by ones, since any average of such values is one that the loop has made too.
    """

    def __init__(self, holding: Holding, beside_passes: bool) -> None:
        super().__init__(holding, beside_passes)
        self._last = self._live().clone()
        self._is_own = False
        self._is_sent = True

    def pull(self) -> None:
        live = self._live()
        if self._is_sent and not torch.equal(live, self._last):
            self._is_own = True
            moved = (live.double() - self._last.double()).abs().max()
            self._is_sent = bool(moved <= 1) and not live.is_floating_point()
            self._last.copy_(live)
            if not self._is_sent:
                name = self.holding.tensor.name
                say(
                    logging.WARNING,
                    f"{name!r} moves in jumps, so an average may not be a valid value. It stays "
                    "on this site, and the run keeps an earlier value. If it is a count, pass "
                    f"buffers=[{name!r}]",
                )
        if self._is_sent:
            super().pull()

    def shift_to(self, merged: torch.Tensor) -> None:
        self.pull()
        self.kept.copy_(merged)
        self.push()

    def push(self) -> None:
        if not self._is_own:
            super().push()
            self._last.copy_(self.kept)


class Memory:
    def __init__(self, holdings: list[Holding]) -> None:
        devices = {holding.local.device for holding in holdings if _is_on_device(holding.local)}
        if len(devices) > 1:
            raise HeadwaterError("the model is on several devices; use one process for each")
        self.device = devices.pop() if devices else None
        self.slots = [
            (DiscreteSlot if each.tensor.role is Role.DISCRETE else Slot)(each, bool(self.device))
            for each in holdings
        ]
        self._shapes = [(each.tensor, each.tensor.value.shape) for each in holdings]

    def check_shapes(self) -> None:
        for tensor, shape in self._shapes:
            if tensor.value.shape != shape:
                raise HeadwaterError(
                    f"{tensor.name!r} was resized from {list(shape)} to {list(tensor.value.shape)} "
                    "after joining. Give it its size first, as by a forward pass, and start a new "
                    f"run. If it keeps changing, pass local=[{tensor.name!r}]"
                )

    def pull(self) -> None:
        for slot in self.slots:
            slot.pull()

    def push(self) -> None:
        for slot in self.slots:
            slot.push()
