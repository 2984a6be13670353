"""P6 and P7: rounds, rejoins and versions go on."""

import itertools
from collections.abc import Iterator

from headwater_lab.checks import patience
from headwater_lab.checks.members import joined
from headwater_lab.records import spans
from headwater_lab.records.history import Phase
from headwater_lab.records.record import Record, delta_parts, only
from headwater_lab.scenarios.scenario import Region

SPIKE = 1.05
# Of a link, for steps. Headers take much of the rest, and a hub that lags needs room to gain.
MOST_FOLLOWED = 0.6
# P6 lets a region be left behind only if its link is under about half of the others'.
THINNER = 0.6


def _working(record: Record, region: Region) -> list[spans.Span]:
    """When the region's hub ran, with a site that had work to give."""
    sites = [
        spans.common(joined(record, site), record.history.training(site))
        for site in record.scenario.sites_of(region)
    ]
    return spans.common(spans.merged(itertools.chain(*sites)), record.history.running(region.hub))


def _between(record: Record, span: spans.Span) -> str:
    return f"from {record.at(span[0])} to {record.at(span[1])}"


def rounds_go_on(record: Record) -> Iterator[str]:
    for region in record.scenario.regions:
        times = [line["t"] for line in record.rounds[region]]
        for gap in spans.gaps(_working(record, region), times):
            if gap[1] - gap[0] > (limit_s := patience.for_round_s(record, region, gap)):
                yield f"{region.name} had no round {_between(record, gap)} (limit {limit_s:.0f} s)"


def regions_rejoin(record: Record) -> Iterator[str]:
    """A connected region's work gets into versions, and its sites get models. Where its link is
    too thin for that, they are told."""
    versions_possible = _versions_possible(record)
    for region in record.scenario.regions:
        connected = spans.common(record.history.connected(region), versions_possible)
        applied = [
            record.acknowledged[version]
            for delta in record.judgements
            if delta_parts(delta)[0] == region.index
            and (version := record.applied_in(delta)) in record.acknowledged
            and version is not None
        ]
        working = spans.common(connected, _working(record, region))
        waits = [
            (f"no version held {region.name}'s work", g)
            for g in spans.gaps(working, sorted(applied))
        ]
        seen = [line["t"] for line in only(record.observers[region], "version")]
        waits += [
            (f"{region.hub} showed no new version", part)
            for gap in spans.gaps(connected, seen)
            for part in spans.gaps([gap], _sketched(record, region, gap))
        ]
        for site in record.scenario.sites_of(region):
            models = [line["t"] for line in only(record.sites[site], "join", "model")]
            training = spans.common(connected, record.history.training(site))
            waits += [(f"{site.name} got no model", gap) for gap in spans.gaps(training, models)]
        for what, gap in waits:
            if gap[1] - gap[0] <= 2 * patience.FAILOVER_S:
                continue
            if _too_thin(record, region, gap) and _told(record, region, gap):
                continue
            if gap[1] - gap[0] > (limit_s := patience.for_rejoin_s(record, gap)):
                yield f"{what} {_between(record, gap)}, while connected (limit {limit_s:.0f} s)"


def _too_thin(record: Record, region: Region, span: spans.Span) -> bool:
    """Whether the steps that were made in this time were too much for the region's link, and the
    link was far thinner than another. Equal links are as full in any run at full pace."""
    step_bytes = sum(
        entry["step_bytes"]
        for version, entry in record.versions.items()
        if version > 0 and span[0] <= record.acknowledged.get(version, 0) <= span[1]
    )
    links = [_link_bytes(record, each, span) for each in record.scenario.regions]
    own = links[region.index]
    return bool(step_bytes > MOST_FOLLOWED * own and own < THINNER * max(links))


def _link_bytes(record: Record, region: Region, span: spans.Span) -> float:
    return sum(
        spans.overlap([phase.span], *span)
        * min(region.budget_mbit_s, phase.conditions.links[region.index].mbit_s)
        * 1e6
        / 8
        for phase in record.history.during(*span)
    )


def _sketched(record: Record, region: Region, span: spans.Span) -> list[float]:
    """When the sites behind a link that is too thin first got each version made in this time."""
    if not _too_thin(record, region, span):
        return []
    first: dict[int, float] = {}
    for line in record.rounds[region]:
        if span[0] <= record.acknowledged.get(line["version"], 0):
            first.setdefault(line["version"], line["t"])
    return sorted(first.values())


def _told(record: Record, region: Region, span: spans.Span) -> bool:
    """Whether each site that trained throughout heard that work of its own was refused."""
    return all(
        any(
            span[0] <= fate["t"] <= span[1] and fate["verdict"] != "applied"
            for fate in only(record.sites[site], "fate")
        )
        for site in record.scenario.sites_of(region)
        if spans.covers(record.history.training(site), *span)
    )


def no_loss_spike(record: Record) -> Iterator[str]:
    """After a region's first applied delta since an absence or outage, the loss must not jump."""
    curve = [(version, loss) for version, _, loss in record.losses if loss is not None]
    yield from (f"version {v} has no finite loss" for v, _, loss in record.losses if loss is None)
    for region, version in _rejoins(record):
        before = [loss for v, loss in curve if v < version][-2:]
        after = [loss for v, loss in curve if v >= version][:3]
        if before and after and max(after) > SPIKE * max(before):
            yield (
                f"the loss rose from {before[-1]:.3f} to {max(after):.3f} when {region.name} "
                f"rejoined in version {version}"
            )


def _rejoins(record: Record) -> Iterator[tuple[Region, int]]:
    last: dict[int, int] = {}
    for judgement in record.each_judgement():
        region, version = delta_parts(judgement.line["delta"])[0], judgement.entry["version"]
        if judgement.applied and version is not None:
            if version - last.get(region, version) > 2 or judgement.entry.get("outage"):
                yield record.scenario.regions[region], version
            last[region] = version


def hubs_keep_running(record: Record) -> Iterator[str]:
    for line in only(record.actions, "exit"):
        if line["name"].startswith("hub:"):
            yield f"at {record.at(line['t'])}, {line['detail']}"


def _rebooting(record: Record, region: Region) -> list[spans.Span]:
    """From each loss of the hub's disk until it answers again, which it does once recovered."""
    answers = [line["t"] for line in only(record.observers[region], "up")]
    return spans.merged(
        (lost, min((t for t in answers if t > lost), default=record.end))
        for lost in record.disk_losses(region)
    )


def _versions_possible(record: Record) -> list[spans.Span]:
    """When a majority was reachable from a region with work to give.

    A rebooted replica may need more than a bare majority to recover, so it counts only once it has,
    or while every replica is there to help it.
    """
    rebooting = {region: _rebooting(record, region) for region in record.scenario.ever_voting}

    def quorum(phase: Phase) -> bool:
        replicas = set[Region]().union(*phase.voter_sets)
        present = replicas & phase.connected
        ready = {region for region in present if not spans.overlap(rebooting[region], *phase.span)}
        return present == replicas or phase.is_majority(ready)

    with_work = [
        spans.common(record.history.connected(region), _working(record, region))
        for region in record.scenario.regions
    ]
    return spans.common(record.history.when(quorum), spans.merged(itertools.chain(*with_work)))


def versions_go_on(record: Record) -> Iterator[str]:
    for gap in spans.gaps(_versions_possible(record), record.work_times):
        if gap[1] - gap[0] <= patience.FAILOVER_S:
            continue
        limit_s, catch_up_s = (
            f(record, gap) for f in (patience.for_version_s, patience.for_catching_up_s)
        )
        lately = record.history.during(gap[0] - catch_up_s, gap[1])
        steady = {r for r in record.scenario.regions if all(r in p.connected for p in lately)}
        if not all(phase.is_majority(steady) for phase in lately):
            limit_s += catch_up_s
        if gap[1] - gap[0] > limit_s:
            yield (
                f"no version with new work came {_between(record, gap)}, while a majority was "
                f"reachable (limit {limit_s:.0f} s)"
            )
