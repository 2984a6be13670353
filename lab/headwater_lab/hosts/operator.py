"""What only the operator can do: shape and cut the network, and cut the power."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.errors import UsageError
from headwater_lab.records.lines import Line
from headwater_lab.scenarios.faults import conditions_under, resolve
from headwater_lab.scenarios.scenario import Event, Scenario
from headwater_lab.scenarios.scenario_file import (
    MAX_SECONDS,
    NETWORK_EVENTS,
    parse_scenario,
    read_toml,
)
from headwater_lab.scenarios.table import Table

# How far the operator's time for a power cut may be from the host's last sign of life.
POWER_CUT_SLACK_S = 60


@dataclass(frozen=True)
class Done:
    events: tuple[Event, ...] = ()
    power_cuts: tuple[tuple[int, float], ...] = ()  # Host and time.
    lost_hosts: frozenset[int] = frozenset()

    def explains(self, host: int, last_sign_s: float) -> bool:
        near = (h for h, at_s in self.power_cuts if abs(at_s - last_sign_s) <= POWER_CUT_SLACK_S)
        return host in near


def left_to_operator(scenario: Scenario) -> list[Event]:
    return [event for event in scenario.events if event.do in NETWORK_EVENTS]


def describe(event: Event) -> str:
    lasting = "for good" if event.for_s is None else f"for {event.for_s:g} s"
    return f"{event.do} {', '.join(event.targets)} {lasting}"


def read_done(file: Path | None, scenario: Scenario, hosts: int) -> Done:
    if file is None:
        if events := left_to_operator(scenario):
            raise UsageError(
                f"the scenario leaves `{describe(events[0])}` to you; say what you did in a file "
                "given as --done, which may be empty"
            )
        return Done()
    try:
        return _done(read_toml(file), scenario, hosts)
    except UsageError as error:
        raise UsageError(f"{file}: {error}") from None


def _done(source: dict[str, object], scenario: Scenario, hosts: int) -> Done:
    def indexes(table: Table, key: str) -> list[int]:
        numbers = table.numbers(key, 0, hosts - 1, ())
        if not all(number.is_integer() for number in numbers):
            table.refuse(key, "give the hosts' indexes, such as [0, 1]")
        return [int(number) for number in numbers]

    top = Table(source, "", ("event", "power_cut", "lost_hosts"))
    events = parse_scenario(scenario.source | {"event": source.get("event", [])}).events
    for index, event in enumerate(events):
        if event.do not in NETWORK_EVENTS:
            raise UsageError(f"event.{index}.do must be one of {', '.join(NETWORK_EVENTS)}")
        if "leader" in event.targets:
            raise UsageError(f"event.{index}.target is leader; name the region that led")
    cuts = tuple(
        (host, table.number("at_s", -MAX_SECONDS, MAX_SECONDS))
        for table in top.tables("power_cut", ("hosts", "at_s"))
        for host in indexes(table, "hosts")
    )
    return Done(events, cuts, frozenset(indexes(top, "lost_hosts")))


def network_lines(scenario: Scenario, done: Done) -> Iterator[Line]:
    """The operator's events, as the lab notes its own."""
    events = sorted(done.events, key=lambda event: event.at_s)
    ends = {e: math.inf if e.for_s is None else e.at_s + e.for_s for e in events}
    for event in events:
        yield {"t": event.at_s, "event": "fault", "text": describe(event)}
    for t in sorted({*(event.at_s for event in events), *ends.values()} - {math.inf}):
        faults = [
            resolve(scenario, e, scenario.replicas[0]) for e in events if e.at_s <= t < ends[e]
        ]
        now = conditions_under(scenario, faults)
        links = [vars(link) for link in now.links]
        yield {"t": t, "event": "network", "links": links, "cuts": sorted(now.cuts)}
