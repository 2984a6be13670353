"""The values that a site reports and plans with."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

# For each dimension a slice, or a list of slices.
Index = slice | tuple[slice | list[slice], ...]


@dataclass(frozen=True)
class Version:
    """An acknowledged state of the global model. One number means one digest everywhere."""

    number: int
    digest: str


@dataclass(frozen=True)
class Progress:
    """How far the run has come, counting only work in acknowledged versions."""

    steps: int  # Optimizer steps of a typical site.
    tokens: int  # Of all sites, in the run's unit.
    unit: str | None = None  # "tokens", "samples" or "steps". The first work in a version sets it.
    # The last `headwater restore`. All zero if there was none.
    restored_at: int = 0  # The version that it made,
    restored_from: int = 0  # with the weights of this one.
    undone_steps: int = 0  # Of `steps`, those that the model no longer holds.
    # How often steps and tokens were taken back, by `restore --rewind` or a start from a backup.
    rewinds: int = 0
    # The same for a run and all runs that go on from its backups. Zero if it isn't known.
    lineage: int = field(default=0, compare=False, repr=False)


def progress_of(native: tuple[float, int, str, int, int, float, int, int]) -> Progress:
    steps, tokens, unit, restored_at, restored_from, undone, rewinds, lineage = native
    return Progress(
        _whole(steps),
        tokens,
        unit or None,
        restored_at,
        restored_from,
        _whole(undone),
        rewinds,
        lineage,
    )


def _whole(steps: float) -> int:
    """A half goes up, as in what the commands print. `round` would take it to an even number."""
    return math.floor(steps + 0.5)


@dataclass(frozen=True)
class Receipt:
    """What is known of this site's updates `first_update` to `last_update`, from 1."""

    first_update: int
    last_update: int
    delta: str | None  # For `headwater ledger --delta`. None if no delta holds them.
    refusal: str  # Why no version will hold them. Empty while one may, or does.
    # "pending" until their fate is final: "applied", or one that starts with "refused".
    verdict: str = "pending"
    kept: float = 1.0  # The share of their weight that is left after discounts, caps and limits.
    reason: str = ""  # Why that is below 1.

    @property
    def is_stale(self) -> bool:
        """Whether they were refused for their age, by the ledger or already by the hub."""
        return self.verdict == "refused_stale" or self.refusal.startswith("it is stale")


@dataclass(frozen=True)
class Place:
    """Where a rank's tensor lies in the whole model.

    `Place((4096, 4096), np.s_[:, 512:1024])` is some columns of a matrix.
    """

    shape: Sequence[int] | None = None  # Of the whole tensor. The default is its own.
    index: Index = ()  # Indexes past the end of the whole are padding, which stays at the site.
    name: str | None = None  # In the whole model, if a stage numbers its own layers from 0.
    parts: Mapping[str, Index] | None = None  # If the whole is fused from tensors of these names.
    aliases: Sequence[str] = ()  # Its other names in the whole model, if that ties it.


class Plan(NamedTuple):
    """What one step does: StepPlan of include/headwater/site.h."""

    merge: bool
    seal: bool
    refused_update: int

    @property
    def writes(self) -> bool:
        return self.merge or self.refused_update != 0

    @property
    def touches(self) -> bool:
        return self.writes or self.seal


class TensorSpec(NamedTuple):
    name: str
    shape: tuple[int, ...]
    dtype: np.dtype[Any]  # Of its values. Hubs hold bf16 and fp16 as float32.
    is_buffer: bool
    aliases: tuple[str, ...]  # The other names of a tied tensor.
    fingerprint: list[float]  # Not empty for a frozen tensor, of which hubs have no values.


class Shard(NamedTuple):
    """Some of one tensor's values. They belong at `tensor.reshape(-1)[first:]`."""

    name: str
    first: int
    values: npt.NDArray[Any]
