"""The factor with which each delta and update must be in a snapshot, by the ledger and receipts."""

import bisect
import itertools
import math
from collections import defaultdict

from headwater_lab.records.record import Record, Update, delta_parts, only


def snapshot_version(record: Record) -> int | None:
    """Of the marks, if the record has them and the ledger that leads to them."""
    for line in only(record.actions, "marks"):
        if record.versions.keys() >= set(range(line["version"] + 1)):
            return int(line["version"])
    return None


def earlier_versions(record: Record, last: int) -> list[int]:
    """Those before `last` of which the record has a snapshot, but for version 0."""
    return sorted(version for version in record.earlier if 0 < version < last)


def gains(record: Record, last: int) -> dict[int, float]:
    """What one unit in each version's step has become in version `last`. A restore leaves
    out the versions that it undid."""
    out, later, followed = {}, 0.0, last
    for version in range(last, 0, -1):
        entry = record.versions[version]
        if version > followed:
            continue
        if entry.get("restores"):
            followed = entry["restores"]
            continue
        rate, momentum = entry["outer_rate"], entry["outer_momentum"]
        out[version] = rate * (1 + momentum) + (later if momentum else 0)
        later = entry.get("outer_carry", 0) + momentum * (rate * momentum + later)
    return out


class Weights:
    def __init__(self, record: Record, version: int) -> None:
        gain = gains(record, version)
        self.of_delta: dict[str, float] = {}  # Those that the version holds, in the ledger's order.
        self._times: dict[int, list[float]] = defaultdict(list)
        deltas = defaultdict(list)
        for delta, judgement in reversed(record.judgements.items()):
            if judgement.applied and (made_in := judgement.entry["version"]) in gain:
                self.of_delta[delta] = judgement.line["share"] * gain[made_in]
                region = delta_parts(delta)[0]
                self._times[region].append(record.acknowledged[made_in])
                deltas[region].append(delta)
        self._largest_from = {
            region: [*itertools.accumulate((self.of_delta[d] for d in reversed(own)), max)][::-1]
            for region, own in deltas.items()
        }
        # The larger of each delta's factor and that of its region's next delta.
        self.with_next = {
            delta: max(self.of_delta[each] for each in own[place : place + 2])
            for own in deltas.values()
            for place, delta in enumerate(own)
        }

    def most(self, update: Update) -> float:
        """The largest factor on a delta of its region that came late enough to hold it."""
        region = update.site.region.index
        began = update.steps[0]["began"] if update.steps else math.inf
        first = bisect.bisect(self._times[region], began)
        return self._largest_from[region][first] if first < len(self._times[region]) else 0

    def bounds(self, update: Update) -> tuple[float, float]:
        if not update.receipts:
            # The site died or lost its hub before the answer, or before it recorded the sending.
            return 0, self.most(update)
        factor = self.of_delta.get(update.delta or "", 0)
        share = update.receipts[0]["share"]
        # A receipt for several updates gives no share.
        return share * factor, (share or 1) * factor
