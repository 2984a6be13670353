"""A scenario, as the rest of the lab sees it. scenario_file.py makes one from TOML."""

import itertools
import random
from dataclasses import dataclass
from typing import Any

BLOCK_VALUES = 128  # The codec shares one scale among this many.


@dataclass(frozen=True)
class Link:
    mbit_s: float
    loss_percent: float
    detour_ms: float = 0  # Added to the round trip to every other region.


@dataclass(frozen=True)
class Lan:
    rtt_ms: float
    mbit_s: float  # For each link, each way.
    mtu: int
    hub: str  # Which links a hub's machines are behind.


@dataclass(frozen=True)
class Region:
    index: int
    name: str
    link: Link
    budget_mbit_s: float
    data_skew: float
    replica: bool
    stripes: int
    spares: int
    lan_mbit_s: float | None  # In place of the scenario's.

    @property
    def hub(self) -> str:
        """The name of its hub as a whole."""
        return f"hub:{self.name}"

    @property
    def observer(self) -> str:
        return f"observer:{self.name}"

    @property
    def machines(self) -> list["Machine"]:
        return [Machine(self, index) for index in range(self.stripes + self.spares)]


@dataclass(frozen=True)
class Machine:
    """One process of a hub. The first begin as its stripes, and the rest as its spares."""

    region: Region
    index: int

    @property
    def name(self) -> str:
        alone = self.region.stripes + self.region.spares == 1
        return self.region.hub if alone else f"{self.region.hub}/{self.index}"

    @property
    def is_spare(self) -> bool:
        return self.index >= self.region.stripes

    @property
    def target(self) -> str:
        """Its target in events."""
        if self.is_spare:
            return f"spare:{self.region.name}/{self.index - self.region.stripes}"
        return f"stripe:{self.region.name}/{self.index}"


@dataclass(frozen=True)
class Site:
    slot: int  # Among all sites of the run.
    region: Region
    number: int  # Within its region.
    step_ms: float  # With its slowdown.

    @property
    def name(self) -> str:
        """The name of its process, and its target in events."""
        return f"site:{self.region.name}/{self.number}"

    @property
    def member(self) -> str:
        """The name under which it joins its hub."""
        return f"{self.region.name}-{self.number}"


@dataclass(frozen=True)
class Event:
    at_s: float
    do: str
    targets: tuple[str, ...]
    for_s: float | None = None
    age_s: float = 0
    one_way: bool = False
    mbit_s: float | None = None
    loss_percent: float | None = None
    detour_ms: float | None = None
    factor: float = 1
    value: str = "nan"


@dataclass(frozen=True)
class Model:
    kind: str
    values: int
    lr_decay: bool
    snapshots: int  # About how many versions are saved for their loss.
    command: tuple[str, ...]  # For "script": what each site runs.
    evaluate: tuple[str, ...]  # For "script": what prints the loss of snapshots. May be empty.
    options: dict[str, str | float | bool]  # More flags for the sites' program.
    ranks: int  # The processes of each site, on separate machines.

    @property
    def has_loss(self) -> bool:
        return self.kind == "lm" or bool(self.evaluate)


@dataclass(frozen=True)
class Scenario:
    source: dict[str, Any]  # The file's contents after --set, from which all else follows.
    seed: int
    duration_s: float
    model: Model
    max_staleness: int
    silence_s: float
    rtt_ms: tuple[float, float]
    mtu: int
    lan: Lan | None
    disk_mb_s: float | None  # What each hub machine's disk writes.
    hub: dict[str, str | float | bool]
    regions: tuple[Region, ...]
    sites: tuple[Site, ...]
    events: tuple[Event, ...]
    expect: dict[str, float]

    @property
    def stripes(self) -> int:
        return self.regions[0].stripes

    @property
    def machines(self) -> list[Machine]:
        return [machine for region in self.regions for machine in region.machines]

    @property
    def replicas(self) -> list[Region]:
        return [region for region in self.regions if region.replica]

    @property
    def ever_voting(self) -> list[Region]:
        """The regions that may have a vote at some time."""
        promotes = any(event.do == "promote" for event in self.events)
        return list(self.regions) if promotes else self.replicas

    @property
    def disks_at_risk(self) -> int:
        """r: how many disks may be lost or rolled back at once."""
        count = len(self.replicas)
        return 2 if count >= 5 else 1 if count >= 2 else 0

    def sites_of(self, region: Region) -> list[Site]:
        return [site for site in self.sites if site.region.index == region.index]

    def round_trips_ms(self) -> dict[tuple[int, int], float]:
        """Spreads the range evenly over the pairs of regions, in an order that the seed picks."""
        pairs = list(itertools.combinations(range(len(self.regions)), 2))
        random.Random(self.seed).shuffle(pairs)
        low, high = self.rtt_ms
        if len(pairs) == 1:
            return {pairs[0]: (low + high) / 2}
        return {pair: low + (high - low) * i / (len(pairs) - 1) for i, pair in enumerate(pairs)}
