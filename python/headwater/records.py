"""The values that a site reports and plans with."""

from dataclasses import dataclass
from typing import NamedTuple


@dataclass(frozen=True)
class Version:
    """An acknowledged state of the global model. One number means one digest everywhere."""

    number: int
    digest: str


@dataclass(frozen=True)
class Progress:
    """How far the run has come, counting only work in acknowledged versions."""

    steps: int  # Optimizer steps of a typical site.
    tokens: int  # Of all sites.


@dataclass(frozen=True)
class Receipt:
    """The hub's word on this site's updates `first_update` to `last_update`, from 1."""

    first_update: int
    last_update: int
    delta: str | None  # For `headwater ledger --delta`. None if they were refused.
    refusal: str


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
