"""How long the checker waits for progress. The promises name no time, so these come from the
scenario's own speeds, with room to spare. `[expect] max_version_gap_s` sets a tighter limit."""

import statistics

from headwater_lab.records.record import Record
from headwater_lab.records.spans import Span
from headwater_lab.scenarios.scenario import Region

ROUND_STEPS = 2
BEAT_STRETCH = 3
FAILOVER_S = 10.0
CHECKPOINT_BYTES_PER_VALUE = 8


def for_round_s(record: Record, region: Region, span: Span) -> float:
    return record.scenario.silence_s + 3 * _round_s(record, [region], span) + FAILOVER_S / 2


def for_version_s(record: Record, span: Span) -> float:
    """A version may wait for the thinnest link that was connected."""
    scenario = record.scenario
    step_bytes = [entry["step_bytes"] for v, entry in record.versions.items() if v > 0]
    wire_bytes = 2 * statistics.median(step_bytes) if step_bytes else scenario.model.values
    transfer_s = wire_bytes / _thinnest_bytes_s(record, span)
    fastest_s = max(transfer_s, _round_s(record, list(scenario.regions), span))
    beat = scenario.hub.get("beat", "adaptive")
    if isinstance(beat, str):
        period_s = fastest_s * (BEAT_STRETCH if beat == "adaptive" else 1)
    else:
        period_s = max(fastest_s, beat)
    return FAILOVER_S + scenario.silence_s + 3 * period_s


def for_catching_up_s(record: Record, span: Span) -> float:
    checkpoint_bytes = record.scenario.model.values * CHECKPOINT_BYTES_PER_VALUE
    return 2 * checkpoint_bytes / _thinnest_bytes_s(record, span)


def for_rejoin_s(record: Record, span: Span) -> float:
    return for_version_s(record, span) + for_catching_up_s(record, span)


def _round_s(record: Record, regions: list[Region], span: Span) -> float:
    steps_ms = [
        site.step_ms * phase.conditions.slow.get(site.name, 1)
        for phase in record.history.during(*span)
        for site in record.scenario.sites
        if site.region in regions
    ]
    steps = float(record.scenario.hub.get("round_steps", ROUND_STEPS))
    return steps * max(steps_ms, default=0) / 1000


def _thinnest_bytes_s(record: Record, span: Span) -> float:
    rates = [
        min(region.budget_mbit_s, phase.conditions.links[region.index].mbit_s)
        for phase in record.history.during(*span)
        for region in record.scenario.regions
    ]
    return min(rates) * 1e6 / 8
