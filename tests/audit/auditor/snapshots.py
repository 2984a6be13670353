"""A version's buffers are the mean, by share, of the snapshots in its deltas' last rounds.

A site's buffers mark only its newest step, so a snapshot names the update that carried it.
"""

from collections import defaultdict

from record import region_of

EXACT = 1e-5


def check(record, updates, reader, count):
    by_last_cell = {update.cells[-1]: update for update in updates}
    in_delta, deltas_of = defaultdict(list), defaultdict(list)
    for update in updates:
        if update.receipt:
            in_delta[update.receipt["delta"]].append(update)
    for delta, judged in record.judged.items():
        if judged.verdict == "applied" and judged.tokens:
            deltas_of[judged.version].append(delta)
    values = {}
    for line in reader.events["values"]:
        where = f"r{reader.region}, version {line['version']}"
        for cell, least, most in line["writes"]:
            values[cell] = max(least, most, key=abs)
            if most - least > EXACT:
                yield f"{where}: the buffers' cell {cell} is torn, {least} to {most}"
        values = {cell: value for cell, value in values.items() if abs(value) > EXACT}
        deltas = deltas_of[last_with_work(record, deltas_of, line["version"])]
        count["snapshots judged"] += 1
        if abs((total := sum(values.values())) - bool(deltas)) > 100 * EXACT:
            yield f"{where}: the snapshots' shares add up to {round(total, 3)}"
        parts = defaultdict(dict)  # By region, since a version has one delta of each.
        for cell, value in values.items():
            if (update := by_last_cell.get(cell)) and not update.poisoned:
                parts[update.life.region][update.cells[-1]] = value
            else:
                yield f"{where}: the buffers have cell {cell}, which ends no sound update"
        shares = sum(record.judged[delta].share for delta in deltas)
        for delta in deltas:
            found, share = parts.pop(region_of(delta), {}), record.judged[delta].share / shares
            if abs(sum(found.values()) - share) > 100 * EXACT:
                yield f"{where}: the snapshot of {delta} counts for {found}, not {share}"
            for fault in faults_of(found, by_last_cell, delta, in_delta[delta]):
                yield f"{where}: the snapshot of {delta} {fault}"
        if parts:
            yield f"{where}: the buffers have {dict(parts)} of regions with no delta in it"


def last_with_work(record, deltas_of, version):
    while version > 0 and not deltas_of[version]:
        version = record.restores.get(version, version - 1)
    return version


def faults_of(found, by_last_cell, delta, known):
    """A site that has died may have had no receipt, so its update may be in any round."""
    told = {cell: receipt for cell in found if (receipt := by_last_cell[cell].receipt)}
    if strays := [cell for cell, receipt in told.items() if receipt["delta"] != delta]:
        yield f"has cells of other deltas: {strays}"
    told = {cell: receipt for cell, receipt in told.items() if receipt["share"]}
    if not told:
        return
    last = max((update.receipt["round"] for update in known), default=None)
    if {receipt["round"] for receipt in told.values()} != {last}:
        yield f"is not that of its last round, {last}: {told}"
    scale = sum(found[cell] for cell in told) / sum(receipt["share"] for receipt in told.values())
    for update in known:
        due = scale * update.receipt["share"] * (update.receipt["round"] == last)
        if update.receipt["share"] and abs(found.get(update.cells[-1], 0) - due) > 100 * EXACT:
            yield f"lacks {due} of cell {update.cells[-1]}: {found}"
