"""What the events that are in force ask of a cluster. Pure: the cluster then makes it so."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

from headwater_lab.scenarios.scenario import Event, Link, Region, Scenario

RUNNING, PAUSED, DOWN = "running", "paused", "down"
# Each may stand for the region in stripe:REGION/N.
ROLES = ("leader", "follower")


@dataclass(frozen=True)
class Fault:
    """An event whose targets are resolved."""

    event: Event
    processes: tuple[str, ...]
    regions: tuple[int, ...]


@dataclass
class Conditions:
    states: dict[str, str]  # Of each process.
    links: list[Link]
    cuts: set[tuple[int, int]] = field(default_factory=set)  # (from, to).
    slow: dict[str, float] = field(default_factory=dict)
    poison: dict[str, str] = field(default_factory=dict)
    broken: dict[str, str] = field(default_factory=dict)
    # The sets of regions of which one votes. Empty while those are the scenario's replicas.
    voters: list[list[int]] = field(default_factory=list, kw_only=True)


def resolve(scenario: Scenario, event: Event, leader: Region) -> Fault:
    processes: list[str] = []
    regions: list[Region] = []
    by_name = {region.name: region for region in scenario.regions}
    machines = {machine.target: machine.name for machine in scenario.machines}
    follower = next((region for region in scenario.regions if region != leader), leader)
    for role, hub in zip(ROLES, (leader, follower), strict=True):
        for stripe in range(scenario.stripes):
            machines.setdefault(f"stripe:{role}/{stripe}", hub.machines[stripe].name)
    for target in event.targets:
        kind, _, place = target.partition(":")
        if kind == "site" or target in machines:
            processes.append(machines.get(target, target))
            continue
        named = scenario.regions if kind == "all" else [by_name[place] if place else leader]
        regions += named
        processes += [machine.name for region in named for machine in region.machines]
        if kind in ("all", "region"):
            processes += [site.name for site in scenario.sites if site.region in named]
    indexes = (region.index for region in regions)
    return Fault(event, tuple(dict.fromkeys(processes)), tuple(dict.fromkeys(indexes)))


def conditions_under(scenario: Scenario, faults: Iterable[Fault]) -> Conditions:
    """`faults` are in the order in which they began, and the later one sets a link."""
    names = [machine.name for machine in scenario.machines] + [site.name for site in scenario.sites]
    out = Conditions(dict.fromkeys(names, RUNNING), [region.link for region in scenario.regions])
    for fault in faults:
        event = fault.event
        sites = [name for name in fault.processes if name.startswith("site:")]
        if event.do in ("kill", "wipe", "old_disk"):
            out.states |= dict.fromkeys(fault.processes, DOWN)
        elif event.do == "pause":
            out.states |= {name: PAUSED for name in fault.processes if out.states[name] != DOWN}
        elif event.do == "slow":
            out.slow |= {name: out.slow.get(name, 1) * event.factor for name in sites}
        elif event.do == "poison":
            out.poison |= dict.fromkeys(sites, event.value)
        elif event.do == "break":
            out.broken |= dict.fromkeys(sites, event.value)
        elif event.do == "link":
            given = {key: getattr(event, key) for key in vars(out.links[0])}
            changes = {key: value for key, value in given.items() if value is not None}
            for region in fault.regions:
                out.links[region] = replace(out.links[region], **changes)
        elif event.do in ("partition", "cut"):
            out.cuts |= _cuts(fault, len(scenario.regions))
    return out


def _cuts(fault: Fault, regions: int) -> set[tuple[int, int]]:
    if fault.event.do == "cut":
        pairs = set(itertools.combinations(fault.regions, 2))
    else:
        pairs = set(itertools.product(fault.regions, set(range(regions)) - set(fault.regions)))
    return pairs if fault.event.one_way else pairs | {(b, a) for a, b in pairs}
