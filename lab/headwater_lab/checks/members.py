"""P5: who was in each round, by the lists that the region's sites were sent."""

from collections.abc import Iterator

from headwater_lab.checks.naming import tells_of_quarantine
from headwater_lab.records import spans
from headwater_lab.records.record import Record, only
from headwater_lab.scenarios.scenario import Region, Site

# A list is seen only once its model has reached a site.
DELIVERY_S = 1.0
STARVED_BELOW = 0.75


def joined(record: Record, site: Site) -> list[spans.Span]:
    """When the site was running and had a model."""
    starts = [line["t"] for line in only(record.sites[site], "start")]
    with_model = [
        (line["t"], min((t for t in starts if t > line["t"]), default=record.end))
        for line in only(record.sites[site], "join")
    ]
    alive = record.history.when(lambda phase: phase.conditions.states[site.name] != "down")
    until_killed = [
        (start, min(end, span[1])) for start, end in with_model for span in alive
        if span[0] <= max(start, record.begin) < span[1]
    ]  # fmt: skip
    return spans.common(until_killed, record.history.running(site.name))


def silent_sites_removed(record: Record) -> Iterator[str]:
    limit_s = record.scenario.silence_s
    for region in record.scenario.regions:
        rounds, hub_ran = record.rounds[region], record.history.running(region.hub)
        for site in record.scenario.sites_of(region):
            states = [record.history.in_state(site.name, state) for state in ("down", "paused")]
            for start, end in spans.common(spans.merged(states[0] + states[1]), hub_ran):
                late = [
                    line["t"]
                    for line in rounds
                    if start + limit_s + DELIVERY_S < line["t"] < end
                    and site.member in line["members"]
                ]
                if late:
                    yield (
                        f"{site.name} was silent from {record.at(start)}, but was still in a "
                        f"round at {record.at(late[-1])}, and T is {limit_s:g} s"
                    )


def _starved(record: Record, site: Site, t: float) -> bool:
    """A process that gets no CPU is truly silent. Its steps up to `t` then fall behind."""
    window_s = record.scenario.silence_s + DELIVERY_S
    steps = [(s["began"], s["began"] + s["nominal_s"]) for s in only(record.sites[site], "step")]
    return spans.overlap(steps, t - window_s, t) < STARVED_BELOW * window_s


def _restored(record: Record, region: Region) -> list[float]:
    """When the region's hub took each restore, or a sketch of it. Its sites then join anew."""
    seen = [*only(record.observers[region], "version"), *record.rounds[region]]
    return [
        min((line["t"] for line in seen if line["version"] >= entry["version"]), default=record.end)
        for entry in record.ledger
        if entry.get("restores")
    ]


def _answered(record: Record, site: Site, since: float) -> Iterator[float]:
    """When the site got receipts. A site that was broken is back only once it is released."""
    mended = any(start < since for start, _ in record.history.broken(site))
    for line in only(record.sites[site], "receipt"):
        if line["t"] > since and not (mended and tells_of_quarantine(line)):
            yield line["t"]


def slow_sites_kept(record: Record) -> Iterator[str]:
    """A site that stays up beside its hub is in every round, once it has had time to join."""
    settle_s = record.scenario.silence_s + DELIVERY_S
    for region in record.scenario.regions:
        hub_ran = record.history.running(region.hub)
        # A hub's first model is what it starts from. No site can have been in a round before it.
        rounds = [line for line in record.rounds[region] if line["round"] > 1]
        for t in _restored(record, region):
            rounds = [line for line in rounds if not t - DELIVERY_S < line["t"] < t + settle_s]
        for site in record.scenario.sites_of(region):
            healthy = spans.common(joined(record, site), record.history.training(site))
            for start, end in spans.common(healthy, hub_ran):
                back = min(_answered(record, site, start), default=end)
                later = (line for line in rounds if back + settle_s < line["t"] < end)
                absent = (line for line in later if site.member not in line["members"])
                if missed := next((x for x in absent if not _starved(record, site, x["t"])), None):
                    yield (
                        f"{site.name} was running, but was not in round {missed['round']} at "
                        f"{record.at(missed['t'])}"
                    )


def sites_keep_running(record: Record) -> Iterator[str]:
    """A hub may turn a poisoned site away for good."""
    for line in only(record.actions, "exit"):
        phases = record.history.during(line["t"] - record.scenario.silence_s, line["t"])
        poisoned = any(line["name"] in phase.conditions.poison for phase in phases)
        if line["name"].startswith("site:") and not poisoned:
            yield f"at {record.at(line['t'])}, {line['detail']}"
