"""The library's copy of the weights, and how it is kept in line with the model.

The copy is taken only after a step or an edit that all ranks have agreed to keep, and the library
reads nothing else. So whatever else happens to the model, the work so far is safe, and can be put
back.
"""

import enum
import math
from collections.abc import Collection, Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext

import torch

from headwater import _native
from headwater.errors import HeadwaterError
from headwater.pytorch.devices.device import DeviceWeights
from headwater.pytorch.devices.passes import MARGINS, Move
from headwater.pytorch.model.holdings import Holding
from headwater.pytorch.model.sampled import flat_of, plain
from headwater.pytorch.model.tensors import ModelTensor, Role

# Rounding makes as many values larger as smaller. So many that all shrank were decayed or masked.
FEWEST_SHRUNK = 64

Tensors = Collection[ModelTensor]


class Found(enum.IntEnum):
    SAME = 0
    ROUNDING = 1  # As after moving the weights away and back.
    WRITE = 2


def _is_on_device(tensor: torch.Tensor) -> bool:
    return tensor.is_cuda


def _can_hold(dtype: torch.dtype, tensor: torch.Tensor) -> bool:
    """A type of floats may round them, but not to infinity."""
    values = plain(tensor)
    if dtype.is_floating_point:
        return torch.equal(values.to(dtype).double().isfinite(), values.double().isfinite())
    return torch.equal(values.to(dtype).to(values.dtype), values)


class Slot:
    """This rank's part of one tensor. `kept` is its copy, and `host` what the library works on."""

    def __init__(self, holding: Holding, is_on_device: bool) -> None:
        self.holding = holding
        self.is_buffer = holding.tensor.role is not Role.PARAMETER
        device = holding.local.device if is_on_device else "cpu"
        self.kept = self.host = holding.read().to(device, holding.tensor.sent_type[0], copy=True)
        if is_on_device:
            self.host = self.kept.to("cpu", copy=True)

    def pull(self) -> None:
        self.kept.copy_(self.holding.read())

    def compare(self, may_shrink: bool) -> tuple[int, int]:
        """Of a parameter on the host: Difference of src/client/site/difference.h."""
        if not len(self.kept):
            return Move.NONE, 0
        live, kept = flat_of(self.holding.read().contiguous()), self.kept
        given = self.holding.tensor.sent_type[1], MARGINS[kept.dtype], may_shrink
        return _native.compare(live.view(torch.uint8), kept.view(torch.uint8), *given)

    def push(self) -> None:
        if self.is_buffer:
            self.holding.tensor.make_writable()
        self.holding.write(self.kept)


class Memory:
    def __init__(self, holdings: list[Holding]) -> None:
        devices = {holding.local.device for holding in holdings if _is_on_device(holding.local)}
        if len(devices) > 1:
            raise HeadwaterError("the model is on several devices; use one process for each")
        # Parameters that are offloaded stay on the host, wherever the buffers are.
        trained = (each.local for each in holdings if each.tensor.role is Role.PARAMETER)
        self.device = devices.pop() if any(map(_is_on_device, trained)) else None
        self.on_device = self.device and DeviceWeights(holdings, self.device)  # Its parameters.
        self.holdings = holdings
        self.tensors = [each.tensor for each in holdings]
        self.has_replicas = any(each.replicas or each.relays for each in holdings)
        self.slots = [
            Slot(each, bool(self.device))
            for each in holdings
            if not self.on_device or each.tensor.role is not Role.PARAMETER
        ]
        self._forms = [
            (x, x.value.shape, x.value.dtype, x.sent_type[0])
            for x in (each.tensor for each in holdings)
        ]

    def add_to(self, native: _native.Site) -> None:
        hosts = {slot.holding: slot.host for slot in self.slots}
        for holding in self.holdings:
            spec, host = holding.spec, hosts.get(holding)
            values: object = holding.mine.count
            if host is not None:
                values = host.view(torch.uint8) if len(host) else torch.empty(0, device="cpu")
            whole = spec.name, spec.shape, spec.role is not Role.PARAMETER, spec.aliases
            part = values, holding.mine.skipped, holding.tensor.sent_type[1], spec.kind
            native.add(*whole, *part, holding.piece.ranges)
        if self.on_device:
            native.set_device(self.on_device)

    def hand_over(self) -> None:
        """Comes before the library reads its copy. Only the host can code buffers."""
        with self.in_order():
            for slot in self.slots if self.device else ():
                slot.host.copy_(slot.kept)

    def take(self, is_merge: bool = False) -> None:
        """Overwrites the model with what the library has written. A merge writes no buffer."""
        with self.in_order():
            for slot in self.slots:
                if is_merge and slot.is_buffer:
                    continue
                if self.device:
                    slot.kept.copy_(slot.host)
                slot.push()
            if self.on_device:
                self.on_device.push()

    def check_forms(self) -> None:
        for tensor, shape, dtype, sent in self._forms:
            value = tensor.value
            # A narrower type would round each merge away, and the rounding would go out as work.
            if value.dtype != dtype and tensor.role is Role.PARAMETER:
                raise HeadwaterError(
                    f"{tensor.name!r} was cast from {dtype} to {value.dtype} after joining; cast "
                    "the model before headwater.join"
                )
            if value.dtype != dtype and not _can_hold(sent, value):
                raise HeadwaterError(
                    f"{tensor.name!r} was {dtype} at joining, which can't hold its values now. "
                    f"Make it {value.dtype} before headwater.join, in a new run, or pass "
                    f"local=[{tensor.name!r}]"
                )
            if value.shape != shape:
                raise HeadwaterError(
                    f"{tensor.name!r} was resized from {list(shape)} to {list(value.shape)} "
                    "after joining. Give it its size first, as by a forward pass, and start a new "
                    f"run. If it keeps changing, pass local=[{tensor.name!r}]"
                )

    def compare(self, free: Tensors, tables: Tensors, puts_back: Found) -> torch.Tensor:
        """Compares this rank's share of the parameters with the copy. On a device, it needn't wait.

        Returns what it found, and the index in `tensors` of one that shows that.

        Args:
            free: These are left out.
            tables: In these, only a value that grew counts. They are never put back.
            puts_back: The model gets the copy's values, if what was found is at most this.
        """
        most, moved, index = self._moves(free, tables)
        is_write = (most == Move.FAR) | ((most == Move.SHRANK) & (moved >= FEWEST_SHRUNK))
        found = (most > Move.NONE).long() + is_write
        if (self.on_device and puts_back is Found.WRITE) or Found.SAME < found <= puts_back:
            with self.in_order():
                for slot in self._parameter_slots(but={*free, *tables}):
                    slot.push()
                if self.on_device:
                    self.on_device.push(but={*free, *tables})
        return torch.stack([found, index])

    def differs(self) -> bool:
        return bool(self.compare((), (), puts_back=Found.SAME)[0])

    def distance(self, tensors: Tensors) -> float:
        """Of this rank's share of them from the copy. It waits for a device."""
        with self.in_order():
            pairs = self._copies_of(tensors)
            norms = [torch.dist(x.read().to(kept).float(), kept.float()) for x, kept in pairs]
            norm = float(torch.stack(norms).norm()) if norms else 0
        return norm if math.isfinite(norm) else 0

    def scale_changes(self, factors: Mapping[ModelTensor, float]) -> None:
        """Of this rank's share of those parameters since the copy was taken."""
        with self.in_order():
            for holding, kept in self._copies_of(factors):
                holding.write(kept.lerp(holding.read().to(kept), factors[holding.tensor]))

    def pull(self, is_suspect: torch.Tensor | None = None) -> None:
        with self.in_order():
            for slot in self.slots:
                slot.pull()
            if self.on_device:
                self.on_device.pull(is_suspect)

    def push(self) -> None:
        with self.in_order():
            for slot in self.slots:
                slot.push()
            if self.on_device:
                self.on_device.push()

    def _moves(self, free: Tensors, tables: Tensors) -> torch.Tensor:
        """The largest `Move`, how many values have moved, and the index of a tensor with it."""
        if self.on_device:
            return self.on_device.compare(free, tables)
        most, moved, index = 0, 0, 0
        for at, slot in enumerate(self.slots):
            if not (slot.is_buffer or slot.holding.tensor in free):
                move, count = slot.compare(may_shrink=slot.holding.tensor in tables)
                most, index = max((most, index), (move, at), key=lambda each: each[0])
                moved += count
        return torch.tensor([most, moved, index], device="cpu")

    def _parameter_slots(self, but: Tensors = ()) -> list[Slot]:
        return [x for x in self.slots if not x.is_buffer and x.holding.tensor not in but]

    def _copies_of(self, tensors: Tensors) -> Iterator[tuple[Holding, torch.Tensor]]:
        if self.on_device:
            return self.on_device.copies_of(tensors)
        return ((x.holding, x.kept) for x in self._parameter_slots() if x.holding.tensor in tensors)

    def in_order(self) -> AbstractContextManager[None]:
        return self.on_device.bus.in_order() if self.on_device else nullcontext()
