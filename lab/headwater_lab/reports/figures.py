"""The figures of report.json. lab/README.md defines each."""

import itertools
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from headwater_lab.checks.naming import versions_to_name
from headwater_lab.records import links, spans
from headwater_lab.records.lines import Line
from headwater_lab.records.record import Record, Update, first_seen, only
from headwater_lab.scenarios.scenario import Region, Site

USAGE_FIELDS = ("hub_peak_rss_mb", "hub_peak_disk_mb", "hub_cpu_s")


def figures_of(record: Record, target_loss: float | None) -> dict[str, Any]:
    periods = [b - a for a, b in itertools.pairwise(record.work_times)]
    goodput, worst_region_goodput = _goodput(record, periods)
    reachable = record.history.when(lambda phase: bool(phase.connected))
    gaps = [end - start for start, end in spans.gaps(reachable, record.work_times)]
    loss = [[max(0, t - record.begin), value] for _, t, value in record.losses]
    usage = only(record.actions, "usage")
    return {
        "busy": _overall(_worked(record, record.end, lambda _: 1).values()),
        "goodput": goodput,
        "worst_region_goodput": worst_region_goodput,
        **_weights(record),
        "versions": len(record.work_times),
        "versions_to_name": versions_to_name(record),
        "period_s": _quantiles(periods),
        "round_s": _quantiles(_round_times(record)),
        "intake_values_per_s": _intake(record),
        "max_version_gap_s": max(gaps, default=0),
        "freshness_s": _quantiles(_freshness(record)),
        "wan": {region.name: links.totals(record, region) for region in record.scenario.regions},
        "loss": loss,
        "target_loss": target_loss,
        "time_to_target_s": None if target_loss is None else time_to(loss, target_loss),
        "final_loss": loss[-1][1] if loss else None,
        "tokens": _tokens(record),
        **{key: max((line[key] for line in usage), default=None) for key in USAGE_FIELDS},
        **_hosts(only(record.actions, "host")),
    }


def _hosts(lines: list[Line]) -> dict[str, Any]:
    hosts = [{k: v for k, v in line.items() if k not in ("t", "event")} for line in lines]
    if not hosts:
        return {}
    return {
        "hosts": {
            "count": len(hosts),
            "busiest_cpu": max(hosts, key=lambda host: host["cpu_share"]),
            "fullest_memory": max(hosts, key=lambda host: host["peak_used_mb"] / host["memory_mb"]),
        }
    }


def time_to(curve: Sequence[Sequence[Any]], target: float) -> float | None:
    points = [(float(t), float(loss)) for t, loss in curve if loss is not None]
    if points and points[0][1] <= target:
        return points[0][0]
    for (t0, loss0), (t1, loss1) in itertools.pairwise(points):
        if loss1 <= target:
            return t0 + (t1 - t0) * (loss0 - target) / (loss0 - loss1)
    return None


def loss_at(curve: Sequence[Sequence[Any]], seconds: float) -> float | None:
    points = [(float(t), float(loss)) for t, loss in curve if loss is not None]
    for (t0, loss0), (t1, loss1) in itertools.pairwise(points):
        if t0 < seconds <= t1:
            return loss0 + (loss1 - loss0) * (seconds - t0) / (t1 - t0)
    return None


def _quantiles(values: Iterable[float]) -> dict[str, float | None]:
    ordered = sorted(values)
    return {
        name: ordered[math.ceil(share * len(ordered)) - 1] if ordered else None
        for name, share in (("p50", 0.5), ("p99", 0.99))
    }


def _round_times(record: Record) -> list[float]:
    """Between one regional model and the next of the same life of a hub."""
    return [
        after["t"] - before["t"]
        for rounds in record.rounds.values()
        for before, after in itertools.pairwise(rounds)
        if before["hub_nonce"] == after["hub_nonce"] and record.begin <= before["t"] < record.end
    ]


def _intake(record: Record) -> float:
    """Of the region that took most. A receipt for several updates is rare, and counts once."""
    uploads: Counter[Region] = Counter()
    for site, lines in record.sites.items():
        taken = (line["t"] for line in only(lines, "receipt") if line["delta"])
        uploads[site.region] += sum(record.begin <= t < record.end for t in taken)
    return max(uploads.values()) * record.scenario.model.values / (record.end - record.begin)


def _worked(
    record: Record, until: float, weight: Callable[[Update], float]
) -> dict[Region, tuple[float, float]]:
    """For each region, the nominal seconds of its weighted steps, and those that its sites ran."""
    window = [(record.begin, until)]
    ran = {site: spans.common(record.history.training(site), window) for site in record.sites}
    done = dict.fromkeys(record.sites, 0.0)
    for update in record.updates:
        seconds = sum(_nominal_s(step, ran[update.site]) for step in update.steps)
        done[update.site] += weight(update) * seconds
    groups = {region: record.scenario.sites_of(region) for region in record.scenario.regions}
    return {
        region: (sum(done[site] for site in sites), sum(spans.length(ran[site]) for site in sites))
        for region, sites in groups.items()
    }


def _nominal_s(step: Line, ran: list[spans.Span]) -> float:
    """A step that lies partly outside the counted time counts at most for the part inside."""
    end = max(step["t"], step["began"] + step["nominal_s"])
    return (
        0
        if step.get("poisoned")
        else float(min(step["nominal_s"], spans.overlap(ran, step["began"], end)))
    )


def _overall(parts: Iterable[tuple[float, float]]) -> float | None:
    done, ran = (sum(column) for column in zip(*parts, strict=True))
    return float(done / ran) if ran else None


def _goodput(record: Record, periods: list[float]) -> tuple[float | None, float | None]:
    """The beat stretches over a run, so the period that counts is a late one."""
    period_s = statistics.median(periods[-5:]) if periods else 0
    parts = _worked(record, record.end - 2 * period_s, lambda u: record.kept.get(u.delta or "", 0))
    worst = min((done / ran for done, ran in parts.values() if ran), default=None)
    return _overall(parts.values()), worst


def _weights(record: Record) -> dict[str, float | None]:
    """Of the applied work. Goodput alone would also count work that is kept at a token weight."""
    tokens: dict[Site, float] = defaultdict(float)
    discounted: dict[Site, float] = defaultdict(float)
    pull: dict[Site, float] = defaultdict(float)
    for update in record.updates:
        if not update.sent or record.applied_in(update.delta) is None:
            continue
        receipt, judgement = update.receipts[0], record.judgements[update.delta or ""].line
        discount = receipt.get("discount", 1) * judgement.get("discount", 1)
        tokens[update.site] += update.sent["tokens"]
        discounted[update.site] += update.sent["tokens"] * discount
        pull[update.site] += len(update.steps) * receipt["share"] * judgement["share"]

    def share(amounts: dict[Site, float], sites: Iterable[Site]) -> float:
        return sum(amounts.get(site, 0) for site in sites) / (sum(amounts.values()) or 1)

    regions = [record.scenario.sites_of(region) for region in record.scenario.regions]
    members = [*regions, *([site] for site in tokens)]
    by_region = [
        (sum(discounted[site] for site in sites), sum(tokens.get(site, 0) for site in sites))
        for sites in regions
    ]
    return {
        "discount": _overall(by_region),
        "worst_region_discount": min((kept / of for kept, of in by_region if of), default=None),
        "say_error": max(abs(share(pull, sites) - share(tokens, sites)) for sites in members),
    }


def _freshness(record: Record) -> list[float]:
    everywhere = _times_everywhere(record)
    return [
        everywhere[version] - step["t"]
        for update in record.updates
        if (version := record.applied_in(update.delta)) is not None and version in everywhere
        for step in update.steps
    ]


def _times_everywhere(record: Record) -> dict[int, float]:
    """When each version was in all the regions that stayed connected until they had it."""
    out = {version: t for version, t in record.acknowledged.items() if t <= record.end}
    for region, lines in record.observers.items():
        connected = record.history.connected(region)
        seen = first_seen(only(lines, "version"))
        for version in list(out):
            arrived = seen.get(version, math.inf)
            if spans.covers(connected, record.acknowledged[version], min(arrived, record.end)):
                out[version] = max(out[version], arrived)
    return {version: t for version, t in out.items() if t < math.inf}


def _tokens(record: Record) -> int:
    in_run = [version for version, t in record.acknowledged.items() if t <= record.end]
    last = record.losses[-1][0] if record.losses else max(in_run, default=0)
    applied = (j for j in record.each_judgement() if j.applied and j.parent < last)
    return sum(judgement.line["tokens"] for judgement in applied)
