"""Checks that the tensors which stay at a site are the same as at the others."""

import logging
import math

import numpy as np
import torch
from torch.distributed.tensor import DTensor

from headwater._native import Fingerprinter, Site
from headwater.errors import RefusedError
from headwater.events import say
from headwater.pytorch.aliases import aliases_of
from headwater.pytorch.places import Part, Piece, declared, piece_of
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.readings import Readings
from headwater.pytorch.samples import (
    Sampler,
    Values,
    as_values,
    differ,
    flat_of,
    plain,
    spread_over,
)
from headwater.pytorch.tensors import Inventory, ModelTensor, Role

# Machines may compute the same tensor with different last bits.
TOLERANCE = 1e-5
PIECE_VALUES = 2**24

Fingerprint = list[float]  # As in src/numeric/fingerprint.h.


def fingerprint(tensor: torch.Tensor) -> Fingerprint:
    values = plain(tensor)
    rows = values.flatten(1) if values.ndim > 1 else values.reshape(-1, 1)
    taker = Fingerprinter(
        rows.shape[1], torch.finfo(rows.dtype).eps if rows.is_floating_point() else 0
    )
    for piece in torch.split(rows, max(1, PIECE_VALUES // max(1, rows.shape[1]))):
        taker.add(piece.cpu().float().contiguous())
    return taker.fingerprint()


def _declared_piece(tensor: ModelTensor) -> Piece | range | None:
    """None for the whole, even if it has a place for the sake of its name."""
    if tensor.is_emptied:
        return range(tensor.first, tensor.first + tensor.value.numel())
    if tensor.place is None:
        return None
    piece = piece_of(tensor.name, torch.empty(tensor.value.shape, device="meta"), tensor.place)
    return None if piece.sizes == piece.shape else piece


def _among_zeros(tensor: ModelTensor, piece: torch.Tensor) -> torch.Tensor:
    """The fingerprints of all the pieces then add up to that of the whole."""
    if tensor.is_emptied:  # FSDP1 keeps a range of its values.
        after = math.prod(tensor.shape) - tensor.first - piece.numel()
        piece = torch.nn.functional.pad(piece.detach(), (tensor.first, after)).view(tensor.shape)
    if tensor.place is None:
        return piece
    shape, indexes = declared(tensor.name, piece, tensor.place)
    padded = piece.new_zeros(
        [max(n, 1 + each.max()) for n, each in zip(shape, indexes, strict=True)]
    )
    padded[tuple(map(torch.from_numpy, np.ix_(*indexes)))] = piece.detach()
    return padded[tuple(map(slice, shape))]


def _values_of(part: Part, whole: torch.Tensor) -> torch.Tensor:
    if part.shape == whole.shape:
        return whole
    return whole[tuple(map(torch.from_numpy, np.ix_(*part.indexes)))].reshape(part.shape)


def _together(left: Fingerprint, right: Fingerprint) -> Fingerprint:
    projections = map(sum, zip(left[2:], right[2:], strict=True))
    return [left[0], math.hypot(left[1], right[1]), *projections]


def _checksum(tensor: torch.Tensor) -> tuple[object, ...]:
    """It is taken where the tensor is, and spares one that hasn't changed its way to the host."""
    raw = flat_of(plain(tensor).contiguous()).view(torch.uint8)
    words = raw if (raw.numel() | int(raw.storage_offset())) % 8 else raw.view(torch.int64)
    return tensor.dtype, tensor.shape, int(words.sum()), as_values(spread_over(tensor)).tobytes()


def _agree(ours: Fingerprint, theirs: Fingerprint) -> bool:
    if len(ours) != len(theirs):
        return False
    rounding = 0.0 if ours[0] == theirs[0] else max(ours[0], theirs[0])
    limit = max(TOLERANCE, rounding) * ours[1]
    pairs = zip(ours[1:], theirs[1:], strict=True)
    return all(abs(left - right) <= limit for left, right in pairs)


def has_fingerprint(whole: torch.Tensor, part: Part, runs: Fingerprint) -> bool:
    return _agree(fingerprint(_values_of(part, whole)), runs)


class Constants:
    """Frozen weights must be the run's, from the first step on: a framework may load them late.

    An unsaved buffer is no part of a model's state, and may follow the job or the machine. So one
    that differs at joining only gets a warning.
    """

    def __init__(self, inventory: Inventory, ranks: Ranks) -> None:
        self._inventory, self._ranks = inventory, ranks
        self._frozen = inventory.having(Role.FROZEN)
        self._sampler = Sampler()
        self._sample = self._sampler.take([tensor.value for tensor in self._frozen])
        self._taken: dict[object, dict[str, Fingerprint]] = {}
        self.own = self._of_site(inventory.having(Role.FROZEN, Role.UNSAVED))
        self._runs: dict[str, Fingerprint] = {}
        self._agreed_once = self._is_changed = False

    def add_to(self, native: Site) -> None:
        """Every rank must call it."""
        frozen = aliases_of(self._ranks, self._frozen)
        for name, taken in self.own.items():
            native.add_constant(name, taken, frozen.get(name, []), name in frozen)

    def meet(self, runs: dict[str, Fingerprint]) -> None:
        """`runs` are version 0's, or else the first that the run got for each of ours."""
        self._runs = runs
        unsaved = {each.run_name: each.name for each in self._inventory.having(Role.UNSAVED)}
        for name in sorted((runs.keys() ^ self.own.keys()) - unsaved.keys()) if runs else ():
            if not self._inventory.is_local(name):
                raise RefusedError(
                    f"{name!r} is only in {'the run' if name in runs else 'this site'}'s model; "
                    f"build the same model everywhere, or pass local=[{name!r}]"
                )
        others = [
            name for key, name in unsaved.items() if not _agree(self.own[key], runs.get(key, []))
        ]
        if runs and others:
            say(
                logging.WARNING,
                f"the unsaved buffer {others[0]!r} differs from the run's ({len(others)} in all). "
                "Another context length or another machine's last bits do no harm, but another "
                "setting of the model may. Name it in local= if you mean it to differ",
            )

    def changed(self, readings: Readings) -> bool:
        """Whether a sample has shown a change since the last `check`."""
        if self._frozen:
            now = self._sampler.gather([tensor.value for tensor in self._frozen])
            readings.read(now, self._compare)
        return self._is_changed

    def check(self) -> None:
        """Reads all the frozen weights. Every rank must call it."""
        self._check(self._of_site(self._frozen))
        self._sample = self._sampler.take([tensor.value for tensor in self._frozen])
        self._agreed_once, self._is_changed = True, False

    def check_alone(self) -> None:
        """For the end. A change after the last step, as from merging an adapter, does no harm."""
        if self._agreed_once and not self.changed(Readings()):
            plains = (each for each in self._frozen if not isinstance(each.value, DTensor))
            whole = [each for each in plains if not each.place and not each.is_emptied]
            self._check({name: x for each in whole for name, x in self._fingerprints(each).items()})

    def _of_site(self, tensors: list[ModelTensor]) -> dict[str, Fingerprint]:
        """With those of other stages, and of the other pieces of a tensor that has a place."""
        own = {
            (name, _declared_piece(each)): taken
            for each in tensors
            for name, taken in self._fingerprints(each).items()
        }
        found = {key: one for theirs in self._ranks.gather(own) for key, one in theirs.items()}
        sums: dict[str, Fingerprint] = {}
        for (name, _), piece in (found | own).items():
            sums[name] = _together(sums[name], piece) if name in sums else piece
        return sums

    def _fingerprints(self, tensor: ModelTensor) -> dict[str, Fingerprint]:
        """Of each of its parts."""
        value = tensor.value
        whole = value.full_tensor() if isinstance(value, DTensor) else value
        if (key := (tensor.name, _checksum(whole))) not in self._taken:
            whole = _among_zeros(tensor, whole)
            parts = tensor.parts(tuple(whole.shape))
            self._taken[key] = {part.name: fingerprint(_values_of(part, whole)) for part in parts}
        return self._taken[key]

    def _compare(self, now: Values) -> None:
        self._is_changed = now.shape != self._sample.shape or bool(differ(now, self._sample).any())

    def _check(self, found: dict[str, Fingerprint]) -> None:
        for name, now in found.items():
            runs = self._runs.setdefault(name, now)
            if _agree(now, runs):
                continue
            if not _agree(self.own[name], runs) and not self._agreed_once:
                raise RefusedError(
                    f"the frozen tensor {name!r} differs from the run's; load the weights that the "
                    f"run's first site had when it joined, or pass local=[{name!r}]"
                )
            raise RefusedError(
                f"the frozen tensor {name!r} has changed on this site alone. If the loop updates "
                f"it, pass buffers=[{name!r}] to share it, or local=[{name!r}]. To train it "
                "later, join while its requires_grad is True. To load it, do so before the run's "
                "first site joins. All but local= need a new run"
            )
