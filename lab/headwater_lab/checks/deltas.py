"""P2 and P3, from the ledger and the sites' receipts."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from headwater_lab.checks import patience
from headwater_lab.records import spans
from headwater_lab.records.record import Record, delta_parts, only


def judged_once_in_order(record: Record) -> Iterator[str]:
    """Each region's verdicts run 1, 2, 3 within its open incarnation: none twice, none skipped."""
    standing: dict[int, tuple[int, int]] = defaultdict(lambda: (0, 0))
    for entry in record.ledger:
        for line in entry["judgements"]:
            region, incarnation, sequence = delta_parts(line["delta"])
            open_incarnation, judged = standing[region]
            if (incarnation, sequence) != (open_incarnation, judged + 1):
                yield (
                    f"entry {entry['index']} judges delta {line['delta']}, but the next one due "
                    f"is {region}/{open_incarnation}/{judged + 1}"
                )
            if line["verdict"] == "applied" and entry["version"] is None:
                yield f"entry {entry['index']} applies delta {line['delta']} but makes no version"
            standing[region] = max(standing[region], (incarnation, sequence))
        for grant in entry["grants"]:
            if grant["incarnation"] != standing[grant["region"]][0] + 1:
                yield f"entry {entry['index']} grants an incarnation out of order: {grant}"
            standing[grant["region"]] = (grant["incarnation"], 0)


def receipts_hold(record: Record) -> Iterator[str]:
    for update in record.updates:
        if not update.receipts:
            continue
        whose = f"{update.site.name}'s update answered at {record.at(update.receipts[0]['t'])}"
        answers = {receipt["delta"] for receipt in update.receipts}
        if len(answers) > 1:
            yield f"{whose} has receipts for {' and '.join(sorted(map(str, answers)))}"
        elif update.delta and delta_parts(update.delta)[0] != update.site.region.index:
            yield f"{whose} went into another region's delta, {update.delta}"


def every_delta_judged(record: Record) -> Iterator[str]:
    """A delta is sealed by the time that a receipt names its successor. Its verdict is then due,
    if its hub stays connected and versions are made."""
    sealed: dict[tuple[int, int], tuple[str, float]] = {}
    for delta, successor in itertools.pairwise(sorted(record.carried, key=delta_parts)):
        if (
            verdict_by_rule(record, delta) == "pending"
            and delta_parts(successor)[0] == delta_parts(delta)[0]
        ):
            t = min(update.receipts[0]["t"] for update in record.carried[successor])
            sealed.setdefault(delta_parts(delta)[:2], (delta, t))
    for (index, _), (delta, t) in sealed.items():
        waiting = [(t, max(record.work_times, default=t))]
        for span in spans.common(record.history.connected(record.scenario.regions[index]), waiting):
            if span[1] - span[0] > patience.for_rejoin_s(record, span):
                yield f"delta {delta} was sealed by {record.at(t)}, and never got a verdict"


def verdict_by_rule(record: Record, delta: str) -> str:
    if delta in record.judgements:
        return str(record.judgements[delta].line["verdict"])
    region, incarnation, _ = delta_parts(delta)
    grants = (grant for entry in record.ledger for grant in entry["grants"])
    closed = any(g["region"] == region and g["incarnation"] > incarnation for g in grants)
    return "refused_closed" if closed else "pending"


def none_from_before_a_restore(record: Record) -> Iterator[str]:
    restored_at = 0
    for entry in record.ledger:
        restored_at = entry["version"] if entry.get("restores") else restored_at
        for one in entry["judgements"]:
            if one["verdict"] == "applied" and one.get("trained_from", one["base"]) < restored_at:
                yield f"delta {one['delta']} is from before the restore in version {restored_at}"


def lookups_agree(record: Record) -> Iterator[str]:
    for asked in only(record.actions, "lookup"):
        for line in only(record.lookups, "lookup"):
            delta, answer = line["delta"], line["verdict"]
            expected = verdict_by_rule(record, delta)
            judgement = record.judgements.get(delta)
            must_know = judgement is not None and judgement.parent < asked["version"]
            may_be_newer = expected == "pending"
            if answer != expected and not may_be_newer and (answer != "pending" or must_know):
                yield f"a look-up of delta {delta} gave {answer}, but the ledger says {expected}"


def not_stale(record: Record) -> Iterator[str]:
    most = record.scenario.max_staleness
    for judgement in record.each_judgement():
        delta, base = judgement.line["delta"], judgement.line["base"]
        if judgement.applied and not 0 <= judgement.parent - base <= most:
            yield (
                f"delta {delta} with base {base} was applied on version {judgement.parent}, "
                f"and S is {most}"
            )


def outages_end_in_a_mean(record: Record) -> Iterator[str]:
    """The version that ends an outage has a gain of 1, so it undoes no discount. Before their
    cutbacks its shares sum to 1, unless it holds the rest of only some regions' work."""
    ended_at, held = 0, set[int]()
    for version, entry in sorted(record.versions.items()):
        if not entry.get("outage"):
            continue
        applied = [one for one in entry["judgements"] if one["verdict"] == "applied"]
        regions = {delta_parts(one["delta"])[0] for one in applied}
        gain = entry["outer_rate"] / (1 - entry["outer_momentum"])
        if gain != 1:
            yield f"version {version} ends an outage with a gain of {gain:.3f}"
        total = sum(one["share"] / (one["discount"] * one["limit"]) for one in applied)
        is_whole = regions >= held or all(one["trained_from"] >= ended_at for one in applied)
        if is_whole and not math.isclose(total, 1, rel_tol=1e-4):
            yield f"version {version} ends an outage with {total:.3f} times the regions' mean"
        ended_at, held = version, regions
