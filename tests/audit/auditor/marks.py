"""P2, judged on the model's bytes: each step's mark is there once, at its share, or not at all."""

from collections import defaultdict, namedtuple
from itertools import pairwise

import snapshots
from record import region_of

# `receipt` is None if the site never got one, and then the update may or may not have arrived.
Update = namedtuple("Update", "life cells tokens poisoned receipt t seen fates")
EXACT = 1e-5
CALM_S = 8


def by_update(lines):
    """Receipts or fates, by rank and update."""
    found = defaultdict(list)
    for line in lines:
        for number in range(line["first_update"], line["last_update"] + 1):
            found[line.get("rank"), number].append(line)
    return found


def updates_of(life):
    """Yields the updates of a site's life, and a sentence where its ranks were told otherwise."""
    steps = {line["step"]: line for line in life.events["mark"]}
    receipts = by_update(life.events["receipt"])
    fates = by_update(life.events["fate"])
    by_steps, ends = defaultdict(list), defaultdict(list)
    for line in life.events["update"]:
        key = line["first_step"], line["last_step"], line["tokens"]
        by_steps[key] += receipts[line.get("rank"), line["update"]]
        ends[key] += fates[line.get("rank"), line["update"]] or [None]
    for (first, last, tokens), told in by_steps.items():
        held = [steps[step] for step in range(first, last + 1)]
        poisoned = any(step["poisoned"] for step in held)
        cells = [step["cell"] for step in held]
        receipt = told[0] if told else None
        t, seen = held[-1]["t"], held[0]["seen"]
        yield (
            Update(life, cells, tokens, poisoned, receipt, t, seen, ends[first, last, tokens]),
            told,
        )


def check(record, count):
    updates = []
    for life in record.sites:
        for update, told in updates_of(life):
            updates.append(update)
            if len({fate["verdict"] for fate in update.fates if fate}) > 1:
                yield f"{life.name}: its ranks heard different fates: {update.fates}"
            if len({line["delta"] for line in told}) > 1 and not lost_with_its_hub(record, told):
                yield f"{life.name}: one update has receipts for several deltas: {told}"
    yield from check_refusals(updates, count)
    yield from check_tokens(record, updates)
    yield from check_gaps(record, updates)
    yield from check_slow(record, updates, count)
    yield from check_answers(record, updates, count)
    yield from check_leaves(record, updates, count)
    for reader in record.readers:
        yield from snapshots.check(record, updates, reader, count)
        if record.plan["lossless"]:
            yield from check_values(record, updates, reader, count)


def lost_with_its_hub(record, receipts):
    """A hub may die between two ranks' receipts. The later rank then hears only of the loss."""
    deltas = {line["delta"] for line in receipts if "hub restarted" not in line["refusal"]}
    return len(deltas) == 1 and None not in deltas and not deltas & record.judged.keys()


def check_refusals(updates, count):
    for update in updates:
        count[f"updates from {update.life.client}"] += 1
        if not update.receipt:
            count["updates with no receipt"] += 1
        elif update.poisoned:
            count["poisoned updates"] += 1
            if update.receipt["delta"]:
                yield f"{update.life.name}: a poisoned update is in {update.receipt['delta']}"
        elif not update.receipt["delta"] and not on_poisoned_weights(update):
            count["sound updates refused"] += 1
            if "huge" in update.receipt["refusal"] or "finite" in update.receipt["refusal"]:
                yield f"{update.life.name}: a sound update was refused: {update.receipt}"


def on_poisoned_weights(update):
    """Poison stays in a site's weights until a refusal, which a hub's restart can put off."""
    poisoned = False
    for line in update.life.lines:
        if line["event"] == "mark" and line["cell"] == update.cells[0]:
            break
        if line["event"] == "mark" and line["poisoned"]:
            poisoned = True
        if line["event"] == "receipt" and not line["delta"] and "stale" not in line["refusal"]:
            poisoned = False
    return poisoned


def check_tokens(record, updates):
    tokens = defaultdict(int)
    for update in updates:
        if update.receipt:
            tokens[update.receipt["delta"]] += update.tokens
    for delta, total in tokens.items():
        if record.applied(delta) and record.judged[delta].tokens < total:
            yield f"{delta} counts {record.judged[delta].tokens} tokens, and its receipts {total}"


def check_gaps(record, updates):
    """Only a refusal or a restore drops a running site's steps."""
    for before, after in pairwise(updates):
        if before.life is after.life and before.cells[-1] + 1 != after.cells[0]:
            refusals = [line["t"] for line in after.life.events["receipt"] if not line["delta"]]
            told = any(t < after.t for t in refusals)
            told |= any(before.seen < version <= after.seen for version in record.restores)
            if not told or before.cells[-1] >= after.cells[0]:
                yield f"{after.life.file}: an update ends at {before.cells[-1]}, and the next skips"


def check_slow(record, updates, count):
    """A site is not refused as stale merely because its step takes many rounds."""
    most = record.plan["max_staleness"]
    for update in updates:
        life = update.life
        began_s = update.t - life.step_s
        models = [line for line in life.events["model"] if began_s + 1 < line["t"] < update.t]
        rounds = [
            line for line in models if line.get("rank", 0) == 0 and life.name in line["members"]
        ]
        if (
            update.receipt
            and len(rounds) > 3
            # A hub that is catching up may give a site a version that is old already.
            and record.first_seen.get(update.seen + most + 1, update.t) > began_s
            and record.world.stays_able(life.region, began_s, update.receipt["t"])
            and not any(
                began_s - life.step_s < ended and began < update.receipt["t"]
                for began, ended in life.pauses
            )
        ):
            count["updates of a slow site"] += 1
            if "stale" in update.receipt["refusal"]:
                yield f"{life.file} is merely slow, but was told: {update.receipt['refusal']}"


def check_answers(record, updates, count):
    """Only an update whose hub or site dies may go without a receipt."""
    for update in updates:
        around = update.t - CALM_S, update.t + CALM_S
        running = update.life.runs(*around) and around[1] < record.revoked_s(update.life)
        if running and record.world.stays_able(update.life.region, *around):
            count["receipts owed"] += 1
            if not update.receipt:
                yield f"{update.life.file}: no receipt for the update of {record.when(update.t)}"


def check_leaves(record, updates, count):
    last = {update.life: update for update in updates}
    for life, update in last.items():
        if any(not line["errors"] for line in life.events["left"]):
            count["durable leaves"] += 1
            if not (update.receipt and record.applied(update.receipt["delta"])):
                yield f"{life.file}: Leave said durable, but the last update has {update.receipt}"


def check_values(record, updates, reader, count):
    """Replays the changes that one reader read. A cell is judged when it changes, and when it
    should."""
    owner = {cell: update for update in updates for cell in update.cells}
    due = defaultdict(list)
    for update in updates:
        if update.receipt and record.applied(update.receipt["delta"]):
            due[record.judged[update.receipt["delta"]].version] += update.cells
    values, previous = defaultdict(float), 0
    for line in reader.events["values"]:
        version = line["version"]
        low, high = sorted((previous, version))
        before = {cell: values[cell] for cell, _, _ in line["changes"]}
        for cell, least, most in line["changes"]:
            values[cell] = max(least, most, key=abs)
            if most - least > EXACT:
                yield f"r{reader.region}, version {version}: cell {cell} is torn, {least} to {most}"
        changing = (cell for at in range(low, high + 1) for cell in due[at])
        restored = any(low < at <= high for at in record.restores)
        count["restores read"] += restored
        if restored:
            changing, low = owner, 0
        for cell in {*before, *changing}:
            count["marks judged"] += 1
            update = owner.get(cell)
            old = 0 if restored else before.get(cell, values[cell])
            least, most = allowed(record, update, low, version, old, values)
            if not least - EXACT <= values[cell] <= most + EXACT:
                receipt = update and (update.life.file, update.receipt)
                yield (
                    f"r{reader.region}, version {version}: cell {cell} is {values[cell]}, "
                    f"not {least:.6f} to {most:.6f}; {receipt}"
                )
        previous = version


def allowed(record, update, since, version, old, values):
    """The least and the most that a cell of `update`, which was `old` at `since`, may now hold."""
    if not update or update.poisoned:
        return 0, 0
    if update.receipt:
        delta = update.receipt["delta"]
        if not record.holds(version, delta):
            return 0, 0
        share = record.judged[delta].share
        if update.receipt["share"]:
            return (share * update.receipt["share"],) * 2
        most = share
    elif old > EXACT and version > since:
        return old, old
    else:
        most = max(
            (
                judged.share
                for delta, judged in record.judged.items()
                if judged.verdict == "applied"
                and since <= judged.version <= version
                and region_of(delta) == update.life.region
            ),
            default=0,
        )
    # Its share is unknown, but it is whole: all its marks are alike.
    marks = [values[cell] for cell in update.cells]
    return max(*marks, 2 * EXACT if update.receipt else 0), min(most, *marks)
