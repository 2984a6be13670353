"""What the lab did to the cluster, and so who could reach whom at each moment."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

from headwater_lab.records.lines import Line
from headwater_lab.records.spans import Span, merged
from headwater_lab.scenarios.faults import DOWN, RUNNING, Conditions, conditions_under
from headwater_lab.scenarios.scenario import Link, Region, Scenario, Site

# TCP makes no useful progress through more loss than this.
DEAD_LINK_LOSS_PERCENT = 20


@dataclass(frozen=True)
class Phase:
    """A time in which nothing was changed."""

    scenario: Scenario
    span: Span
    conditions: Conditions

    def runs(self, name: str) -> bool:
        return self.conditions.states[name] == RUNNING

    def trains(self, site: Site) -> bool:
        faults = (self.conditions.poison, self.conditions.broken)
        return self.runs(site.name) and not any(site.name in sites for sites in faults)

    @cached_property
    def voter_sets(self) -> list[set[Region]]:
        """Two while a change is under way, since either may be in force."""
        sets = [{self.scenario.regions[index] for index in one} for one in self.conditions.voters]
        return sets or [set(self.scenario.replicas)]

    def is_majority(self, regions: set[Region]) -> bool:
        return all(2 * len(regions & voters) > len(voters) for voters in self.voter_sets)

    @cached_property
    def connected(self) -> set[Region]:
        """The regions whose hubs reach a running replica that itself reaches a majority."""
        hubs = {region for region in self.scenario.regions if self.runs(region.hub)}
        near = {a: {b for b in hubs if self._direct(a, b)} for a in hubs}
        out: set[Region] = set()
        for hub in hubs:
            with_one_relay = set().union(*(near[relay] for relay in near[hub]))
            if all(hub in voters for voters in self.voter_sets) and self.is_majority(
                with_one_relay
            ):
                out |= with_one_relay
        return out

    def _direct(self, a: Region, b: Region) -> bool:
        """TCP needs both directions."""
        cuts, links = self.conditions.cuts, self.conditions.links
        lossy = any(links[r.index].loss_percent > DEAD_LINK_LOSS_PERCENT for r in (a, b))
        return a == b or not (lossy or (a.index, b.index) in cuts or (b.index, a.index) in cuts)


class History:
    def __init__(self, scenario: Scenario, actions: list[Line], run: Span) -> None:
        now = conditions_under(scenario, [])
        now.states = dict.fromkeys(now.states, DOWN)
        changes = {run[0]: _copy_of(now)}
        for line in actions:
            if line["t"] < run[1] and _apply(line, now):
                changes[max(line["t"], run[0])] = _copy_of(now)
        spans = itertools.pairwise([*changes, run[1]])
        self.phases = [Phase(scenario, span, changes[span[0]]) for span in spans]

    def when(self, holds: Callable[[Phase], bool]) -> list[Span]:
        return merged(phase.span for phase in self.phases if holds(phase))

    def running(self, name: str) -> list[Span]:
        return self.when(lambda phase: phase.runs(name))

    def in_state(self, name: str, state: str) -> list[Span]:
        return self.when(lambda phase: phase.conditions.states[name] == state)

    def training(self, site: Site) -> list[Span]:
        return self.when(lambda phase: phase.trains(site))

    def broken(self, site: Site) -> list[Span]:
        return self.when(lambda phase: site.name in phase.conditions.broken)

    def connected(self, region: Region) -> list[Span]:
        return self.when(lambda phase: region in phase.connected)

    def during(self, start: float, end: float) -> list[Phase]:
        return [phase for phase in self.phases if phase.span[1] >= start and phase.span[0] <= end]


def _copy_of(now: Conditions) -> Conditions:
    return Conditions(
        dict(now.states),
        now.links,
        now.cuts,
        dict(now.slow),
        dict(now.poison),
        dict(now.broken),
        voters=now.voters,
    )


def _apply(line: Line, now: Conditions) -> bool:
    if line["event"] == "process":
        now.states[line["name"]] = line["state"]
    elif line["event"] == "network":
        now.links = [Link(**link) for link in line["links"]]
        now.cuts = {(a, b) for a, b in line["cuts"]}
    elif line["event"] == "voters":
        now.voters = line["sets"]
    elif line["event"] == "control":
        for key, table in (("slow", now.slow), ("poison", now.poison), ("broken", now.broken)):
            table.pop(line["name"], None)
            if key in line:
                table[line["name"]] = line[key]
    else:
        return False
    return True
