"""P2 as a site hears it: each update gets one fate, which is that of its delta in the ledger."""

from marks import by_update


def check(record, count):
    for life in record.sites:
        receipts, fates = by_update(life.events["receipt"]), by_update(life.events["fate"])
        yield from none_is_skipped(record, life, receipts, fates)
        for key, (fate, *more) in fates.items():
            count["fates"] += 1
            if more:
                yield f"{life.file}: update {key[1]} has several fates"
            if any(line["delta"] not in (None, fate["delta"]) for line in receipts[key]):
                yield f"{life.file}: {fate} is of another delta than its receipt"
            judged = record.judged.get(fate["delta"])
            verdict = judged.verdict if judged else "refused_closed"
            if fate["verdict"] != verdict and (judged or fate["verdict"] == "applied"):
                yield f"{life.file}: {fate['delta']} is {verdict}, but its fate {fate['verdict']}"


def none_is_skipped(record, life, receipts, fates):
    """An update has a fate once a later one is known to be applied, or Leave has vouched for it."""
    durable = any(not line["errors"] for line in life.events["left"])
    applied = {
        rank: number for (rank, number), (fate, *_) in fates.items() if fate["verdict"] == "applied"
    }
    for line in life.events["update"]:
        rank, number = key = line.get("rank"), line["update"]
        if key not in fates and (durable or number < applied.get(rank, 0)):
            told = receipts.get(key, "no receipt")
            yield f"{life.file}: the update of {record.when(line['t'])} has no fate, and {told}"
