"""P3: old work has the discount of its age, and that discount is part of its share.

P2's marks show that the shares are what the model really got.
"""

from bisect import bisect
from collections import defaultdict

from marks import updates_of

MOST_WEIGHT = 1.6  # A weight passes 1 beside slower members, as docs/internals/design.md says.
ROUNDING = 1e-4


def check(record, count):
    updates = [
        update
        for life in record.sites
        for update, _ in updates_of(life)
        if update.receipt and record.applied(update.receipt["delta"])
    ]
    yield from check_ledger(record, count)
    yield from check_updates(record, updates, count)
    yield from check_bases(record, updates, count)
    weighed = [update for update in updates if update.receipt["share"]]
    yield from check_shares("updates", rounds(weighed), count)
    yield from check_shares("deltas", versions(record, weighed), count)


def due(record, age):
    """The most that work of this age may count for."""
    most = record.plan["max_staleness"]
    return 0 if age > 8 * most + 7 else min(1, (most + 1) / (max(age, 0) + 1))


def check_ledger(record, count):
    most = record.plan["max_staleness"]
    for delta, judged in record.judged.items():
        if judged.verdict == "applied":
            staleness = judged.version - 1 - judged.base
            count[f"applied at staleness {staleness}"] += 1
            if not 0 <= staleness <= most:
                yield f"{delta} with base {judged.base} is in version {judged.version}"
            age = judged.version - 1 - judged.trained_from
            count["rebased"] += age > most
            if max(judged.discount, judged.share / MOST_WEIGHT) > due(record, age) + 1e-6:
                yield f"{delta} is {age} versions old, and has a share of {judged.share}"


def check_updates(record, updates, count):
    """The ledger's ages are the hubs' word. A site knows what it had seen when a step began."""
    for update in updates:
        judged = record.judged[update.receipt["delta"]]
        age = judged.version - 1 - update.seen
        count["updates older than S"] += due(record, age) < 1
        whose = f"{update.life.file}: the update of {record.when(update.t)}"
        discount = update.receipt["discount"] * judged.discount
        if update.receipt["share"] and discount > due(record, age) + 1e-6:
            yield f"{whose} is {age} versions old, and counts for {discount}"
        if any(update.seen < restore <= judged.version for restore in record.restores):
            yield f"{whose} is from before a restore, and was applied after it"


def check_bases(record, updates, count):
    """A delta has begun by its first receipt. So it is no newer than the version that its hub then
    holds, or, while that hub is behind its sites, than the model that follows the receipt."""
    statuses = {
        region: [line for line in lines if line["version"] is not None]
        for region, lines in record.statuses.items()
    }
    for update in updates:
        receipt, own = update.receipt, statuses.get(update.life.region, [])
        later = bisect(own, receipt["t"], key=lambda line: line["t"] - line["waited"])
        models = update.life.events["model"]
        given = bisect(models, receipt["t"], key=lambda line: line["t"])
        model = next((line for line in models[given:] if line["round"] >= receipt["round"]), None)
        if later < len(own) and model:
            count["bases compared with the hub's version"] += 1
            judged, held = record.judged[receipt["delta"]], own[later]["version"]
            sketched = given and models[given - 1]["version"] > held
            if sketched or record.ahead_of_its_hub(update.life.region, model):
                held = model["version"]
            if (judged.trained_from if judged.discount < 1 else judged.base) > held:
                yield f"{receipt['delta']} began by version {held}, but claims a later base"


def in_full(receipt):
    return receipt["share"] / (receipt["discount"] * receipt["cap"] * receipt["limit"])


def rounds(updates):
    """For each round, its updates' names, discounts, shares before cutbacks, and tokens a step."""
    found = defaultdict(list)
    for update in updates:
        receipt = update.receipt
        name = f"{update.life.name}'s update in {receipt['delta']}"
        row = name, receipt["discount"], in_full(receipt), update.tokens / len(update.cells)
        found[receipt["delta"], receipt["round"]].append(row)
    return found.values()


def versions(record, updates):
    """The same for each version's deltas. One is left out if some of its receipts were lost."""
    tokens, steps, found = defaultdict(int), defaultdict(float), defaultdict(list)
    for update in updates:
        tokens[update.receipt["delta"]] += update.tokens
        steps[update.receipt["delta"]] += in_full(update.receipt) * len(update.cells)
    for delta, total in tokens.items():
        if (judged := record.judged[delta]).tokens == total:
            row = delta, judged.discount, in_full(judged._asdict()), total / steps[delta]
            found[judged.version].append(row)
    return found.values()


def check_shares(what, groups, count):
    """These sites report no noise. So but for its cutbacks, all the work of a round or a version
    has the same share for each token of a step. One that lacks its discount stands out."""
    for (first, first_discount, first_share, first_tokens), *others in groups:
        for name, discount, share, step_tokens in others:
            count[f"shares of {what} compared"] += 1
            count[f"of those {what}, with another discount"] += discount != first_discount
            ratio = share / step_tokens / (first_share / first_tokens)
            if abs(ratio - 1) > ROUNDING:
                yield f"without their cutbacks, {name} weighs {ratio:.4f} times as much as {first}"
