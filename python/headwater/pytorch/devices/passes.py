"""A seal and a merge over some blocks on a device, as src/client/site/weights.h defines them."""

import logging
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves, tree_map_only

from headwater.events import say
from headwater.pytorch.devices.codec import Blocks, decode, encode

NARROW_TYPES = (torch.bfloat16, torch.float16)
CHECKED_BLOCKS = 4096
# On a GPU, a compiled pass gets a clone of any argument that isn't aligned to this. Torch 2.7 never
# copies that clone back.
ALIGNMENT = 16
# Without the first, a cast to a narrow type and back is left out. A pool of compilers would take
# longer to start than these few kernels take.
COMPILER_OPTIONS = {"emulate_precision_casts": True, "compile_threads": 1}


class State(NamedTuple):
    """Each has a row for a block. The loop's weights are `kept` plus `remainder`."""

    model: torch.Tensor  # The regional model, as of the last merge.
    kept: torch.Tensor
    remainder: torch.Tensor | None  # What a narrow type couldn't hold.
    types: torch.Tensor | None  # If they are mixed: an index into NARROW_TYPES, or past it.
    is_held: torch.Tensor  # One flag a row. A seal then finds no work, and a merge changes nothing.
    growth: torch.Tensor  # For each row or each value, as in src/client/site/decay.h.


def seal(state: State, unsettled: list[Blocks], update: Blocks) -> None:
    work = state.kept.float() - state.model + state.growth * state.kept.float()
    if state.remainder is not None:
        work = work + state.remainder
    for earlier in unsettled:
        work = work - decode(earlier)
    encode(torch.where(state.is_held, 0, work), update)


def merge(state: State, settled: list[Blocks], difference: Blocks) -> None:
    change = decode(difference)
    _set(state, state.model, state.model + change)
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
    _set(state, state.kept, rounded)
    if state.remainder is not None:
        _set(state, state.remainder, weights - rounded.float())


def _set(state: State, tensor: torch.Tensor, values: torch.Tensor) -> None:
    tensor.copy_(torch.where(state.is_held, tensor, values))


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
