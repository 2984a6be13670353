"""Seals and merges parameters where they are. The library calls it: src/client/site/device.h.

All of it is queued on the loop's own stream, inside the optimizer's step. Only codes cross the bus.
"""

import functools
import math
from collections.abc import Callable, Iterator
from typing import Any, Concatenate, NamedTuple, ParamSpec, TypeVar

import numpy as np
import numpy.typing as npt
import torch

from headwater.errors import HeadwaterError
from headwater.pytorch.devices import passes
from headwater.pytorch.devices.bus import Bus
from headwater.pytorch.devices.codec import BLOCK_VALUES, LOSSLESS, Blocks, bits_of, decode
from headwater.pytorch.devices.packed import Packed, Parts, Place, Tensors
from headwater.pytorch.devices.passes import ALIGNMENT, Fused, rows_of
from headwater.pytorch.model.holdings import Holding
from headwater.pytorch.model.tensors import Role

# A pass goes in chunks, which bounds the memory for its temporaries.
PLAIN_CHUNK_BLOCKS = 2**16
FUSED_CHUNK_BLOCKS = 2**19
# Below this, the plain passes take about a millisecond, which isn't worth a compiler's start.
FEWEST_FUSED_BLOCKS = 2**17
MOST_FUSED_UPDATES = 2  # In one pass. More are unsettled only while a hub is in trouble.

Pass = Callable[..., None]
Floats = npt.NDArray[np.float32]
Given = ParamSpec("Given")
Result = TypeVar("Result")
Method = Callable[Concatenate["DeviceWeights", Given], Result]


class Codes(NamedTuple):
    blocks: Blocks
    near_seams: Blocks  # Lossless, and they count in place of those blocks.


class Staging(NamedTuple):
    host: Codes
    done: torch.Tensor


def _queued(call: Method[Given, Result]) -> Method[Given, Result]:
    @functools.wraps(call)
    def queued(self: "DeviceWeights", /, *given: Given.args, **named: Given.kwargs) -> Result:
        # The library may call from inside any of the loop's contexts, and a compiled pass that met
        # another would be compiled again.
        with (
            torch.cuda.device(self._device if self._device.type == "cuda" else -1),
            torch.inference_mode(False),
            torch.no_grad(),
            torch.autocast(self._device.type, enabled=False),
            self.bus.in_order(),
        ):
            return call(self, *given, **named)

    return queued


def _whole(call: Method[Given, Result]) -> Method[Given, Result]:
    """For a call that leaves the weights unusable if it is cut short."""
    queued = _queued(call)

    @functools.wraps(call)
    def guarded(self: "DeviceWeights", /, *given: Given.args, **named: Given.kwargs) -> Result:
        self.is_mid_pass = True
        result = queued(self, *given, **named)
        self.is_mid_pass = False
        return result

    return guarded


class DeviceWeights:
    def __init__(self, holdings: list[Holding], device: torch.device) -> None:
        """`holdings` are all that the library is given, in that order."""
        self.is_mid_pass = False
        self._holdings, self._device = holdings, device
        self.bus = Bus(device)
        self._stagings: list[Staging] = []
        self._arrivals: dict[int, Codes] = {}  # For a staging, its place on the device.
        self._updates: list[Codes] = []  # Those that the weights still hold.
        self._sent: Staging | None = None  # Of the last one, until the host has coded its part.
        self._fused: dict[object, Fused] = {}

    def pull(self, is_suspect: torch.Tensor | None = None) -> None:
        """`is_suspect` is a flag on the device: the step began from weights that the loop had
        written to, which the host has yet to hear."""
        if is_suspect is not None:
            self._packed.spoil(is_suspect)
        self._packed.pull()

    def push(self, but: Tensors = ()) -> None:
        self._packed.push(but)

    def copies_of(self, tensors: Tensors) -> Iterator[tuple[Holding, torch.Tensor]]:
        return self._packed.copies_of(tensors)

    @_queued
    def compare(self, free: Tensors, tables: Tensors) -> torch.Tensor:
        """The largest `Move`, how many values have moved, and the index of a holding with it."""
        self._packed.show(free, tables)
        marks = self._marks(max(1, self._blocks))
        self._pass(passes.compare, self._packed.shown, marks)
        mark, row = marks[:, 0].max(0, keepdim=True)
        index = self._tensors_at(row * BLOCK_VALUES + mark % BLOCK_VALUES)
        return torch.cat([mark // BLOCK_VALUES, marks[:, 1].sum(0, keepdim=True), index])

    def wait(self) -> None:
        """Comes before the library waits for a seal."""
        if self.is_mid_pass:
            raise HeadwaterError(
                "a merge on the device was interrupted, so this site's work since its last update "
                "is dropped; join again to train on"
            )
        if self._sent and not self._sent.done.numpy()[0]:
            self.bus.wait()

    def close(self) -> None:
        """Frees the device's memory."""
        if not self.is_mid_pass:
            self.bus.drain()
            self._packed = Packed([], 0, self._device)
            self._arrivals, self._updates = {}, []

    @_whole
    def open(self, places: list[Parts], near_seams: Parts, weights: Floats) -> None:
        """A join that is tried again opens it again."""
        self._arrivals, self._updates, self._sent, self._fused = {}, [], None, {}
        blocks = len(weights) // BLOCK_VALUES
        self._chunks = max(1, math.ceil(blocks / FUSED_CHUNK_BLOCKS))
        # All chunks have one shape, and each is aligned even in a tensor with one byte a block.
        self._blocks = self._chunks * ALIGNMENT * math.ceil(blocks / self._chunks / ALIGNMENT)
        held = [
            Place(holding, parts, self._device)
            for holding, parts in zip(self._holdings, places, strict=True)
            if parts and holding.tensor.role is Role.PARAMETER
        ]
        self._packed = Packed(held, self._blocks, self._device)
        spans = (range(first, first + count, BLOCK_VALUES) for first, count in near_seams)
        rows = [first // BLOCK_VALUES for span in spans for first in span]
        self._near_seams = torch.tensor(rows, dtype=torch.int64, device=self._device)
        self._find_tensors(places)
        self.pull()
        kept, host = self._packed.state.kept[:blocks], _rows(weights)
        for chunk in _slices(blocks, PLAIN_CHUNK_BLOCKS):
            host[chunk].copy_(kept[chunk].float())

    @_whole
    def prepare(self, update_bits: int, model_bits: int) -> None:
        """Compiles now what would otherwise hold up a round."""
        if self._blocks < FEWEST_FUSED_BLOCKS:
            return
        size = self._blocks // self._chunks
        state, shown = rows_of((self._packed.state, self._packed.shown), slice(size))
        codes = functools.partial(Blocks.random, size, device=self._device)
        shown.copy_(state.kept * (1 + decode(codes(2)) / 256))  # Some values move each way.
        self._fused[passes.compare] = Fused(passes.compare, [(state, shown, self._marks(size))])
        shown.zero_()
        if LOSSLESS in (update_bits, model_bits):
            return
        counts = range(MOST_FUSED_UPDATES + 1)
        # A hub with the default width sends fewer bits while its links are the limit.
        model_widths = [4, 2] if model_bits == 4 else [model_bits]
        for plain, widths in ((passes.seal, [update_bits]), (passes.merge, model_widths)):
            forms = (
                (state, [codes(update_bits) for _ in range(n)], codes(bits))
                for bits in widths
                for n in counts
            )
            self._fused[plain] = Fused(plain, forms)

    @_whole
    def allocate(self, bits: int) -> tuple[Any, ...]:
        host, pinned = torch.device("cpu"), self.bus.is_pinned
        codes = self._codes(bits, host, pinned)
        codes.blocks.steps.zero_()  # The library doesn't write the blocks that fill a chunk.
        done = torch.zeros(1, dtype=torch.int32, device=host, pin_memory=pinned)
        self._stagings.append(Staging(codes, done))
        shared = (*codes.blocks, codes.near_seams.planes, done)
        return len(self._stagings) - 1, *(each.numpy() for each in shared)

    @_whole
    def seal(self, staged: int, growth: Floats) -> None:
        self._finish_update()
        staging = self._sent = self._stagings[staged]
        update = self._codes(bits_of(staging.host.blocks), self._device)
        state = self._with_growth(self._on_device(growth))
        if len(self._near_seams):
            passes.seal(state, [each.near_seams for each in self._updates], update.near_seams)
        self._pass(passes.seal, [each.blocks for each in self._updates], update.blocks)
        self._updates.append(update)
        self.bus.send(update, staging.host, staging.done)

    @_whole
    def merge(self, staged: list[int], lossless: Floats, settled: int, growth: Floats) -> None:
        self._finish_update()
        updates, self._updates = self._updates[:settled], self._updates[settled:]
        shares = self._on_device(growth)
        if len(lossless):
            self._merge_lossless(_rows(lossless), updates, shares)
            updates, shares = [], self._no_growth
        for index in staged:
            host, done = self._stagings[index]
            if index not in self._arrivals:
                self._arrivals[index] = self._codes(bits_of(host.blocks), self._device)
                self.bus.copy(host, self._arrivals[index])
            else:  # The library reuses a staging only once the device has signalled its merge.
                self.bus.fetch(host, self._arrivals[index])
            self._merge(self._arrivals[index], updates, shares)
            self.bus.signal(done)
            updates, shares = [], self._no_growth

    @_whole
    def reset(self, model: Floats) -> None:
        self._updates, self._sent = [], None
        host = _rows(model)
        for rows in _slices(len(host), PLAIN_CHUNK_BLOCKS):
            state = rows_of(self._packed.state, rows)
            passes.store(state, state.model.copy_(host[rows]))
        self._packed.zero_others()

    def _finish_update(self) -> None:
        if self._sent:
            self.bus.copy(self._sent.host.near_seams, self._updates[-1].near_seams)
            self._sent = None

    def _find_tensors(self, places: list[Parts]) -> None:
        """Which tensor each row has, and each value near a seam. Other ranks' values are zero."""
        starts = sorted((parts[0][0], index) for index, parts in enumerate(places) if parts)
        self._starts = torch.tensor([(0, 0), *starts], device=self._device).T.contiguous()
        offsets = torch.arange(BLOCK_VALUES, device=self._device)
        rows = torch.arange(self._blocks, device=self._device)
        self._row_tensors, self._seam_tensors = (
            self._tensors_at(BLOCK_VALUES * each[:, None] + within)
            for each, within in ((rows, offsets[-1:]), (self._near_seams, offsets))
        )
        self._no_growth = torch.zeros(len(places), dtype=torch.float32, device=self._device)

    def _tensors_at(self, places: torch.Tensor) -> torch.Tensor:
        firsts, indexes = self._starts.unbind()
        return indexes[torch.bucketize(places, firsts, right=True) - 1]

    def _marks(self, rows: int) -> torch.Tensor:
        return torch.zeros(rows, 2, dtype=torch.int32, device=self._device)

    def _on_device(self, growth: Floats) -> torch.Tensor:
        if not len(growth):
            return self._no_growth
        return torch.from_numpy(growth.copy()).to(self._device, non_blocking=True)

    def _with_growth(self, growth: torch.Tensor) -> passes.State:
        """Gives the state each tensor's growth, and returns a copy of its rows near seams."""
        self._packed.state.growth.copy_(growth[self._row_tensors])
        state: passes.State = rows_of(self._packed.state, self._near_seams)
        return state._replace(growth=growth[self._seam_tensors])

    def _merge(self, difference: Codes, settled: list[Codes], growth: torch.Tensor) -> None:
        state = self._with_growth(growth)
        self._pass(passes.merge, [each.blocks for each in settled], difference.blocks)
        if len(self._near_seams):
            passes.merge(state, [each.near_seams for each in settled], difference.near_seams)
            for whole, part in zip(self._packed.state[:3], state, strict=False):
                if whole is not None and part is not None:
                    whole.index_copy_(0, self._near_seams, part)
        self._packed.zero_others()

    def _merge_lossless(
        self, change: torch.Tensor, settled: list[Codes], growth: torch.Tensor
    ) -> None:
        """It comes after a pause of the loop or of the hub, or in a run that codes nothing."""
        difference = self._codes(LOSSLESS, self._device)
        values = difference.blocks.planes.view(torch.float32)
        values[: len(change)].copy_(change)
        values[len(change) :].zero_()
        difference.near_seams.planes.view(torch.float32).copy_(values[self._near_seams])
        self._merge(difference, settled, growth)

    def _pass(self, plain: Pass, *given: object) -> None:
        arguments = self._packed.state, *given
        fused, size = self._fused.get(plain), max(1, self._blocks // self._chunks)
        for chunk in (rows_of(arguments, rows) for rows in _slices(self._blocks, size)):
            if fused and fused.takes(chunk):
                fused(*chunk)
            else:
                for rows in _slices(size, PLAIN_CHUNK_BLOCKS):
                    plain(*rows_of(chunk, rows))

    def _codes(self, bits: int, device: torch.device, pinned: bool = False) -> Codes:
        return Codes(
            Blocks.empty(self._blocks, bits, device, pinned),
            Blocks.empty(len(self._near_seams), LOSSLESS, device, pinned),
        )


def _rows(values: Floats) -> torch.Tensor:
    return torch.from_numpy(values).view(len(values) // BLOCK_VALUES, BLOCK_VALUES)


def _slices(count: int, size: int) -> list[slice]:
    return [slice(first, min(count, first + size)) for first in range(0, count, size)]
