"""When a hub of several machines counts as running, from what was done to those machines."""

import math
from collections.abc import Iterator

from headwater_lab.records.lines import Line
from headwater_lab.records.spans import Span, merged
from headwater_lab.scenarios.faults import DOWN, RUNNING
from headwater_lab.scenarios.scenario import Region, Scenario

DEFAULT_TAKEOVER_S = 2.0
# For the silence to be noticed, and for a spare to start as the stripe.
TAKEOVER_ROOM_S = 3.0


def takeover_s(scenario: Scenario) -> float:
    return float(scenario.hub.get("takeover_s", DEFAULT_TAKEOVER_S))


def hub_lines(scenario: Scenario, actions: list[Line], run: Span) -> Iterator[Line]:
    """`process` lines for each such hub as a whole. A hub that lacks a stripe starts again, so it
    is down and never paused."""
    for region in scenario.regions:
        if len(region.machines) > 1:
            yield {"t": run[0], "event": "process", "name": region.hub, "state": RUNNING}
            for span in _outages(scenario, region, actions, run):
                for t, state in zip(span, (DOWN, RUNNING), strict=True):
                    yield {"t": t, "event": "process", "name": region.hub, "state": state}


def _outages(scenario: Scenario, region: Region, actions: list[Line], run: Span) -> list[Span]:
    """Without spares, while any stripe is stopped. With spares, while fewer machines run than there
    are stripes, and for the time of a takeover after each change that may call for one. A
    machine that returns may take its stripe back from a spare that hasn't got far."""
    settle_s = takeover_s(scenario) + TAKEOVER_ROOM_S if region.spares else 0
    names = {machine.name for machine in region.machines}
    stopped: set[str] = set()
    short_since = None
    outages = []
    for line in actions:
        if line["event"] != "process" or line["name"] not in names or line["t"] < run[0]:
            continue
        if line["state"] == RUNNING:
            stopped.discard(line["name"])
            outages.append((line["t"], line["t"] + (TAKEOVER_ROOM_S if region.spares else 0)))
        else:
            stopped.add(line["name"])
            outages.append((line["t"], line["t"] + settle_s))
        if len(stopped) > region.spares:
            short_since = line["t"] if short_since is None else short_since
        elif short_since is not None:
            outages.append((short_since, line["t"] + settle_s))
            short_since = None
    return merged(outages if short_since is None else [*outages, (short_since, math.inf)])
