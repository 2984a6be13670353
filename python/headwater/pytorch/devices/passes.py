"""A seal, a merge and a comparison over some blocks on a device.

src/client/site/weights.h and difference.h define them.
"""

import enum
import logging
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves, tree_map_only

from headwater.events import say
from headwater.pytorch.devices.codec import BLOCK_VALUES, Blocks, decode, encode

NARROW_TYPES = (torch.bfloat16, torch.float16)
# How far moving a weight away and back may round it, as a share of it or of USUAL_WEIGHT. That is a
# few of a narrow type's last bits. In fp32 there is room for dozens of such moves.
MARGINS = {torch.bfloat16: 2**-6, torch.float16: 2**-9, torch.float32: 2**-18}
USUAL_WEIGHT = 2**-4
CHECKED_BLOCKS = 4096
# On a GPU, a compiled pass gets a clone of any argument that isn't aligned to this. Torch 2.7 never
# copies that clone back.
ALIGNMENT = 16
# Without the first, a cast to a narrow type and back is left out. A pool of compilers would take
# longer to start than these few kernels take.
COMPILER_OPTIONS = {"emulate_precision_casts": True, "compile_threads": 1}


class Move(enum.IntEnum):
    NONE = 0
    SHRANK = 1
    GREW = 2
    FAR = 3


class State(NamedTuple):
    """Each has a row for a block. The loop's weights are `kept` plus `remainder`."""

    model: torch.Tensor  # The regional model, as of the last merge.
    kept: torch.Tensor
    remainder: torch.Tensor | None  # What a narrow type couldn't hold.
    types: torch.Tensor | None  # If they are mixed: an index into NARROW_TYPES, or past it.
    growth: torch.Tensor  # For each row or each value, as in src/client/site/decay.h.


def seal(state: State, unsettled: list[Blocks], update: Blocks) -> None:
    work = state.kept.float() - state.model + state.growth * state.kept.float()
    if state.remainder is not None:
        work = work + state.remainder
    for earlier in unsettled:
        work = work - decode(earlier)
    encode(work, update)


def merge(state: State, settled: list[Blocks], difference: Blocks) -> None:
    change = decode(difference)
    state.model.add_(change)
    change = change + state.growth * state.kept.float()
    for update in settled:
        change = change - decode(update)
    if state.remainder is not None:
        change = change + state.remainder
    store(state, change + state.kept.float())


def store(state: State, weights: torch.Tensor) -> None:
    rounded = weights.to(state.kept.dtype)
    if state.types is not None:
        for index, dtype in enumerate(NARROW_TYPES):
            rounded = torch.where(state.types == index, weights.to(dtype).float(), rounded)
    state.kept.copy_(rounded)
    if state.remainder is not None:
        state.remainder.copy_(weights - rounded.float())


def compare(state: State, live: torch.Tensor, marks: torch.Tensor) -> None:
    """A row's marks are its largest `Move` with that value's column, and its count of moves."""
    now, kept = live.float(), state.kept.float()
    size = kept.abs().clamp(min=USUAL_WEIGHT)
    margin = MARGINS[state.kept.dtype] * size
    if state.types is not None:
        for index, dtype in enumerate(NARROW_TYPES):
            margin = torch.where(state.types == index, MARGINS[dtype] * size, margin)
    has_moved = (now != kept) & ~(now.isnan() & kept.isnan())
    near = torch.where(now.abs() > kept.abs(), int(Move.GREW), int(Move.SHRANK))
    moves = torch.where((now - kept).abs() < margin, near, int(Move.FAR)) * has_moved
    columns = torch.arange(BLOCK_VALUES, device=live.device)
    marks.copy_(torch.stack([(moves * BLOCK_VALUES + columns).amax(1), has_moved.sum(1)], 1))


def rows_of(things: Any, rows: slice | torch.Tensor) -> Any:
    """The same lists and tuples, with those rows of each tensor."""
    return tree_map_only(torch.Tensor, lambda tensor: tensor[rows], things)


class Fused:
    """A pass as a few kernels. As written it moves ten times the bytes (journal/device.md)."""

    def __init__(self, plain: Callable[..., None], trials: Iterable[tuple[object, ...]]) -> None:
        """It takes arguments of the trials' shapes, if each compiles and gives the same bits."""
        self._plain = plain
        self._shapes: set[object] = set()
        try:
            self._compiled = torch.compile(
                plain, fullgraph=True, dynamic=False, options=dict(COMPILER_OPTIONS)
            )
            for arguments in trials:
                self._try(arguments)
                self._shapes.add(_shapes_of(arguments))
        except Exception as error:  # Compilers raise anything.
            say(
                logging.WARNING,
                f"torch.compile failed on the {plain.__name__} of the weights, which takes about "
                f"ten times as long without it: {error!s:.300}",
            )

    def takes(self, arguments: object) -> bool:
        tensors = (each for each in tree_leaves(arguments) if each is not None)
        is_aligned = all(each.data_ptr() % ALIGNMENT == 0 for each in tensors)
        return is_aligned and _shapes_of(arguments) in self._shapes

    def __call__(self, *arguments: object) -> None:
        self._compiled(*arguments)

    def _try(self, arguments: object) -> None:
        checked = slice(CHECKED_BLOCKS)
        # Slices, as in use: the compiler tells a view from a tensor of its own.
        found = rows_of(tree_map_only(torch.Tensor, torch.clone, arguments), slice(None))
        expected = tree_map_only(torch.Tensor, torch.clone, rows_of(arguments, checked))
        self._compiled(*found)
        self._plain(*expected)
        pairs = zip(tree_leaves(rows_of(found, checked)), tree_leaves(expected), strict=True)
        if not all(right is None or torch.equal(ours, right) for ours, right in pairs):
            raise ArithmeticError("it changed the result")


def _shapes_of(arguments: object) -> object:
    return tuple(getattr(each, "shape", None) for each in tree_leaves(arguments))
