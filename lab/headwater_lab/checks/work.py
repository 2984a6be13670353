"""P2 and P3 as a site sees them: what became of each update, and how old its work was."""

import bisect
from collections.abc import Iterator

from headwater_lab.checks.deltas import verdict_by_rule
from headwater_lab.records.lines import Line
from headwater_lab.records.record import Record, Update, lives, only, updates_of

# The most that a round's or a version's weights add up to.
MOST_WEIGHT = 1.6


def old_work_is_discounted(record: Record) -> Iterator[str]:
    """The base on a delta's header is the hub's word. Its sites know what they trained on.

    A step was trained from no newer version than its site had been shown when the step began. If
    that is too old, the shares must hold its discount: a new label on it is not a rebase.
    """
    most = record.scenario.max_staleness
    models = {site: only(lines, "model") for site, lines in record.sites.items()}
    for update in record.updates:
        if record.applied_in(update.delta) is None or not update.steps:
            continue
        receipt, judgement = update.receipts[0], record.judgements[update.delta or ""]
        began = update.steps[0]["began"]
        shown = bisect.bisect(models[update.site], began, key=lambda model: model["t"])
        if shown == 0 or receipt["share"] == 0:
            continue
        version = models[update.site][shown - 1]["version"]
        age = judgement.parent - version
        lines = (receipt, judgement.line)
        discount = receipt.get("discount", 1) * judgement.line.get("discount", 1)
        is_real = all(
            line["share"] <= MOST_WEIGHT * line.get("discount", 1) + 1e-6 for line in lines
        )
        if age > most and not (is_real and discount <= (most + 1) / (age + 1) + 1e-6):
            yield (
                f"{update.site.name}'s work from {record.at(began)} was trained from version "
                f"{version} or older, and applied on version {judgement.parent} with a discount of "
                f"{discount:.2f} and shares of {receipt['share']:.2f} and "
                f"{judgement.line['share']:.2f}"
            )


def every_update_has_its_fate(record: Record) -> Iterator[str]:
    for site, lines in record.sites.items():
        for life in lives(lines):
            updates = [update for update in updates_of(site, life) if update.sent]
            due = _settled(record, updates, only(life, "model"))
            for place, update in enumerate(updates):
                whose = f"{site.name}'s update {(update.sent or {})['update']}"
                if len(update.fates) > 1 or (place < due and not update.fates):
                    yield f"{whose} got {len(update.fates)} fates"
                elif update.fates and (wrong := _misfit(record, update, update.fates[0])):
                    yield f"{whose} was said to be {update.fates[0]['verdict']}, but {wrong}"


def _settled(record: Record, updates: list[Update], models: list[Line]) -> int:
    """How many of the updates must have fates. The hub that took the last of them went on to show
    a version that holds it, and tells the verdicts first."""
    newest = {model["hub_nonce"]: model["version"] for model in models}
    for count in range(len(updates), 0, -1):
        update = updates[count - 1]
        if (version := record.applied_in(update.delta)) is None:
            continue
        shown = bisect.bisect(models, update.receipts[0]["t"], key=lambda model: model["t"])
        if shown and version <= newest[models[shown - 1]["hub_nonce"]]:
            return count
    return 0


def _misfit(record: Record, update: Update, fate: Line) -> str:
    if update.receipts and update.delta != fate["delta"]:
        return f"its receipt names delta {update.delta}, and its fate {fate['delta']}"
    if fate["delta"] is None:
        return "it is in no delta" if fate["verdict"] == "applied" else ""
    verdict = verdict_by_rule(record, fate["delta"])
    # The record's ledger may end before the site's.
    return "" if verdict in (fate["verdict"], "pending") else f"the ledger says {verdict}"
