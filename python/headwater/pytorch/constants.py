"""Checks that the tensors which stay at a site are the same as at the others."""

import torch
from torch.distributed.tensor import DTensor

from headwater.errors import RefusedError
from headwater.pytorch.samples import Sampler, differ, plain
from headwater.pytorch.tensors import Inventory, ModelTensor, Role

# Machines compute the same table, such as RoPE's, with different last bits.
TOLERANCE = 1e-5
LARGEST = 65504.0  # A mask's "minus infinity" depends on its type.
PIECE_VALUES = 2**22

# The precision of the tensor's type, its norm, and three projections. Runs store these.
Fingerprint = list[float]


def fingerprint(tensor: torch.Tensor) -> Fingerprint:
    """Unlike a digest, it stays close when the values are rounded to another type."""
    values = plain(tensor.full_tensor() if isinstance(tensor, DTensor) else tensor)
    is_float = values.is_floating_point()
    rows = values.flatten(1) if values.ndim > 1 else values.reshape(-1, 1)
    across = _waves(0, rows.shape[1], rows.device)
    sums = torch.zeros(4, dtype=torch.float64, device=rows.device)
    height = max(1, PIECE_VALUES // max(1, rows.shape[1]))
    for first in range(0, len(rows), height):
        piece = rows[first : first + height].double()
        if is_float:
            piece = piece.nan_to_num().clamp(-LARGEST, LARGEST)
        sums[0] += piece.square().sum()
        sums[1:] += (piece @ across * _waves(first, len(piece), rows.device).flip(1)).sum(0)
    squares, *projections = sums.tolist()
    return [torch.finfo(values.dtype).eps if is_float else 0.0, squares**0.5, *projections]


def _waves(first: int, count: int, device: torch.device) -> torch.Tensor:
    """Three fixed sequences that look random, with a mean square of 1."""
    index = torch.arange(first + 1, first + count + 1, device=device)[:, None]
    phases = index * index % 1_000_003 * torch.tensor([48_271, 69_621, 16_807], device=device)
    return phases.double().cos() * 2**0.5


def _agree(ours: Fingerprint, theirs: Fingerprint) -> bool:
    rounding = 0.0 if ours[0] == theirs[0] else max(ours[0], theirs[0])
    limit = max(TOLERANCE, rounding) * ours[1]
    pairs = zip(ours[1:], theirs[1:], strict=False)
    return len(ours) == len(theirs) and all(abs(left - right) <= limit for left, right in pairs)


class Constants:
    """Unsaved buffers are compared at joining. Frozen weights are compared from the first step on,
    since a framework may load them in between."""

    def __init__(self, inventory: Inventory) -> None:
        self._inventory = inventory
        self._frozen = inventory.having(Role.FROZEN)
        self._sampler = Sampler()
        self._sample = self._sampler.take([tensor.value for tensor in self._frozen])
        self.own = {
            tensor.name: fingerprint(tensor.value)
            for tensor in inventory.having(Role.FROZEN, Role.UNSAVED)
        }
        self._runs: dict[str, Fingerprint] = {}
        self._agreed_once = False

    def meet(self, runs: dict[str, Fingerprint]) -> None:
        """`runs` are those of the run's first site. A run from an earlier release has none."""
        self._runs = runs
        for name in sorted(runs.keys() ^ self.own.keys()) if runs else ():
            if not self._inventory.is_local(name):
                raise RefusedError(
                    f"{name!r} is only in {'the run' if name in runs else 'this site'}'s model; "
                    f"build the same model everywhere, or pass local=[{name!r}]"
                )
        for tensor in self._inventory.having(Role.UNSAVED) if runs else ():
            if not _agree(self.own[tensor.name], runs[tensor.name]):
                raise RefusedError(
                    f"the unsaved buffer {tensor.name!r} differs from the run's; build the model "
                    f"with the same settings everywhere, or pass local=[{tensor.name!r}]"
                )

    def changed(self) -> bool:
        """Whether a sample shows a change since the last `check`."""
        now = self._sampler.take([tensor.value for tensor in self._frozen])
        return now.shape != self._sample.shape or bool(differ(now, self._sample).any())

    def check(self) -> None:
        """Reads all the frozen weights. Every rank must call it."""
        self._check(self._frozen)
        self._sample = self._sampler.take([tensor.value for tensor in self._frozen])
        self._agreed_once = True

    def check_alone(self) -> None:
        """For the end. A change after the last step, as from merging an adapter, does no harm."""
        if self._agreed_once and not self.changed():
            self._check([each for each in self._frozen if not isinstance(each.value, DTensor)])

    def _check(self, tensors: list[ModelTensor]) -> None:
        # All come first, so that no rank raises while another still gathers a tensor.
        found = {tensor.name: fingerprint(tensor.value) for tensor in tensors}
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
                f"it, pass buffers=[{name!r}] to average it, or local=[{name!r}]. To train it "
                "later, join while its requires_grad is True. To load it, do so before the run's "
                "first site joins. All but local= need a new run"
            )
