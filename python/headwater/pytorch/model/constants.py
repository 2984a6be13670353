"""Checks that the tensors which stay at a site are the same as at the others."""

import logging
import math

import numpy as np
import torch
from torch.distributed.tensor import DTensor

from headwater._native import Fingerprinter, Site
from headwater.errors import RefusedError
from headwater.events import say
from headwater.pytorch.devices.readings import Readings
from headwater.pytorch.model.aliases import aliases_of
from headwater.pytorch.model.places import Part, Piece, declared, piece_of
from headwater.pytorch.model.sampled import (
    Sampler,
    Values,
    as_values,
    differ,
    flat_of,
    plain,
    spread_over,
)
from headwater.pytorch.model.tensors import Inventory, ModelTensor, Role
from headwater.pytorch.ranks import Ranks

# Machines may compute the same tensor with different last bits.
TOLERANCE = 1e-5
PIECE_VALUES = 2**24
# PEFT trains a copy of such a module. A new head's original is random, and in no checkpoint.
REPLACED = ".original_module."
NUMBERS = 5  # In a fingerprint. An unsaved table's is followed by that of its beginning.
NARROW_TYPES = {torch.finfo(each).eps: each for each in (torch.bfloat16, torch.float16)}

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


def _beginning_of(table: torch.Tensor) -> Fingerprint:
    """Its width, and a fingerprint of its first two rows, which a longer context leaves alone.

    The scale is logarithmic, as RoPE's frequencies are, so that a change of the low ones shows.
    """
    if not (table.is_floating_point() or table.is_complex()) or table.layout != torch.strided:
        return []
    half = torch.finfo(torch.float16)
    rows = plain(table[(slice(2),) * (table.ndim - 1)]).float().clamp(half.min, half.max)
    return [math.prod(table.shape[-1:]), *fingerprint((rows / half.smallest_normal).asinh())[1:]]


def _begin_apart(ours: Fingerprint, theirs: Fingerprint) -> bool:
    """Whether two beginnings of one width differ by more than any type's rounding."""
    if not (ours and theirs and ours[0] == theirs[0] and ours[1] and theirs[1]):
        return False  # With no norm, it is a cache that is still empty.
    return not _agree(ours, theirs, max(NARROW_TYPES))


def _follows_length(table: ModelTensor) -> bool:
    """transformers rewrites such a table in long passes, and keeps `original_inv_freq` as built."""
    kinds = str(getattr(table.owner, "rope_type", ""))  # It may have one for each kind of layer.
    return ("dynamic" in kinds or "longrope" in kinds) and "original" not in table.attribute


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


def _agree(ours: Fingerprint, theirs: Fingerprint, tolerance: float = TOLERANCE) -> bool:
    if len(ours) != len(theirs):
        return False
    rounding = 0.0 if ours[0] == theirs[0] else max(ours[0], theirs[0])
    limit = max(tolerance, rounding) * ours[1]
    pairs = zip(ours[1:], theirs[1:], strict=True)
    return all(abs(left - right) <= limit for left, right in pairs)


def _type_to_compare(own: torch.Tensor, runs: Fingerprint | None) -> torch.dtype:
    """fp32 values round to the very ones that the run has in 16 bits, and so need no allowance.
    That doesn't hold for values that were cast up from the other type of 16 bits."""
    if not runs or runs[0] not in NARROW_TYPES or own.dtype != torch.float32:
        return own.dtype
    types = NARROW_TYPES[runs[0]], *NARROW_TYPES.values()
    return next((each for each in types if (own.to(each) == own).all()), types[0])


def has_fingerprint(whole: torch.Tensor, part: Part, runs: Fingerprint) -> bool:
    values = _values_of(part, whole)
    return _agree(fingerprint(values.to(_type_to_compare(values, runs))), runs)


class Constants:
    """Frozen weights must be the run's, from the first step on: a framework may load them late.
    After that they are compared with themselves, since the run may have them in a coarser type.

    An unsaved buffer may follow the job's context or the machine. So it is compared only at
    joining, and only its beginning must be the run's.
    """

    def __init__(self, inventory: Inventory, ranks: Ranks) -> None:
        self._inventory, self._ranks = inventory, ranks
        self._frozen = inventory.having(Role.FROZEN)
        self._sampler = Sampler()
        self._sample = self._sampler.take([tensor.value for tensor in self._frozen])
        self._taken: dict[object, dict[str, Fingerprint]] = {}
        self._runs: dict[str, Fingerprint] = {}
        self.own = self._of_site(inventory.having(Role.FROZEN, Role.UNSAVED))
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
        exempt = {*unsaved, *(each.run_name for each in self._inventory.having(Role.LOCAL))}
        if runs.keys() <= unsaved.keys():  # Release 0.3 gave a run none of ZeRO-3's frozen tensors.
            ranged = (each for each in self._frozen if each.copy is not None)
            exempt |= {part.name for each in ranged for part in each.parts(each.shape)}
        for name in sorted((runs.keys() ^ self.own.keys()) - exempt) if runs else ():
            if not self._inventory.is_local(name):
                raise RefusedError(
                    f"{name!r} is only in {'the run' if name in runs else 'this site'}'s model; "
                    f"build the same model everywhere, or pass local=[{name!r}]"
                )
        following = {x.name for x in self._inventory.having(Role.UNSAVED) if _follows_length(x)}
        apart, others = [], []
        for key, name in unsaved.items():
            if name in following:
                continue
            ours, theirs = self.own[key], runs.get(key, [])
            # A run of release 0.3 has no beginnings, so only the whole table can show the settings.
            only_whole = len(theirs) == NUMBERS < len(ours) and ours[1] and theirs[1]
            if _begin_apart(ours[NUMBERS:], theirs[NUMBERS:]) or (
                only_whole and not _agree(ours[:NUMBERS], theirs)
            ):
                apart.append(name)
            elif not _agree(ours[:NUMBERS], theirs[:NUMBERS]):
                others.append(name)
        for name in (name for theirs in self._ranks.gather(apart) for name in theirs):
            raise RefusedError(
                f"the unsaved buffer {name!r} has other values than the run's, so this is another "
                "model. Give all sites the same settings, such as RoPE's base. If the buffer is "
                f"meant to differ, as in a new phase or as a cache, pass local=[{name!r}]"
            )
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
        found = self._of_site(self._frozen)
        if self._agreed_once:
            self._check_unchanged(found)
        else:
            self._check_against_run(found)
        self._sample = self._sampler.take([tensor.value for tensor in self._frozen])
        self._agreed_once, self._is_changed = True, False

    def check_alone(self) -> None:
        """For the end. A change after the last step, as from merging an adapter, does no harm."""
        if self._agreed_once and not self.changed(Readings()):
            plains = (each for each in self._frozen if not isinstance(each.value, DTensor))
            whole = [each for each in plains if not each.place and not each.is_emptied]
            for each in whole:
                self._check_unchanged(self._fingerprints(each))

    def _of_site(self, tensors: list[ModelTensor], as_run: bool = False) -> dict[str, Fingerprint]:
        """With those of other stages, and of the other pieces of a tensor that has a place."""
        own = {
            (name, _declared_piece(each)): taken
            for each in tensors
            for name, taken in self._fingerprints(each, as_run).items()
        }
        found = {key: one for theirs in self._ranks.gather(own) for key, one in theirs.items()}
        sums: dict[str, Fingerprint] = {}
        for (name, _), piece in (found | own).items():
            sums[name] = _together(sums[name], piece) if name in sums else piece
        return sums

    def _fingerprints(self, tensor: ModelTensor, as_run: bool = False) -> dict[str, Fingerprint]:
        """Of each of its parts. `as_run` rounds it first, if the run has it in fewer bits."""
        value = tensor.value
        whole = value.full_tensor() if isinstance(value, DTensor) else value
        dtype = _type_to_compare(whole, self._runs.get(tensor.run_name) if as_run else None)
        if (key := (tensor.name, dtype, _checksum(whole))) not in self._taken:
            is_table = tensor.role is Role.UNSAVED and _declared_piece(tensor) is None
            beginning = _beginning_of(whole) if is_table else []
            whole = _among_zeros(tensor, whole if dtype == whole.dtype else whole.to(dtype))
            self._taken[key] = {
                part.name: fingerprint(_values_of(part, whole)) + beginning
                for part in tensor.parts(tuple(whole.shape))
            }
        return self._taken[key]

    def _compare(self, now: Values) -> None:
        self._is_changed = now.shape != self._sample.shape or bool(differ(now, self._sample).any())

    def _check_against_run(self, found: dict[str, Fingerprint]) -> None:
        for name, rounded in self._of_site(self._frozen, as_run=True).items():
            if _agree(rounded, runs := self._runs.get(name, rounded)) or REPLACED in f".{name}":
                continue
            if _agree(self.own[name], runs) and not _agree(self.own[name], found[name]):
                raise _changed(name)
            raise RefusedError(
                f"the frozen tensor {name!r} differs from the run's; load the weights that the "
                f"run's first site had when it joined, or pass local=[{name!r}]"
            )
        self.own |= found

    def _check_unchanged(self, found: dict[str, Fingerprint]) -> None:
        for name, now in found.items():
            if not _agree(now, self.own[name]):
                raise _changed(name)
            if now[0] != self.own[name][0]:  # It was cast.
                self.own[name] = now


def _changed(name: str) -> RefusedError:
    return RefusedError(
        f"the frozen tensor {name!r} has changed on this site alone. If the loop updates "
        f"it, pass buffers=[{name!r}] to share it, or local=[{name!r}]. To train it "
        "later, join while its requires_grad is True. To load it, do so before the run's "
        "first site joins. All but local= need a new run"
    )
