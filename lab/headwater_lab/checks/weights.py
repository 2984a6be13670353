"""The factor with which each delta and update must be in a snapshot, by the ledger and receipts."""

import bisect
import itertools
import math
from collections import defaultdict

from headwater_lab.records.record import Record, Update, delta_parts, only

LOSSLESS_BITS = 32
FEWEST_CHOSEN_BITS = 1.2


def is_lossless(record: Record) -> bool:
    return all(record.scenario.hub.get(key) == LOSSLESS_BITS for key in ("wan_bits", "lan_bits"))


def codecs_near(record: Record) -> dict[int, set[float]]:
    """For each version, the bits of the WAN codecs that work on top of it may have met."""
    scenario = record.scenario
    out = defaultdict[int, set[float]](lambda: {LOSSLESS_BITS})
    for version, entry in record.versions.items():
        # A step's size tells the hubs' block codecs apart, and from the entropy codec.
        size = 8 * entry["step_bytes"] / scenario.model.values
        chosen = next((bits for bits in (8, 4) if size >= bits), FEWEST_CHOSEN_BITS)
        for near in range(version - 2 * scenario.max_staleness - 2, version + 3):
            out[near].add(float(scenario.hub.get("wan_bits", chosen)))
    return out


def snapshot_version(record: Record) -> int | None:
    """Of the marks, if the record has them and the ledger that leads to them."""
    for line in only(record.actions, "marks"):
        if record.versions.keys() >= set(range(line["version"] + 1)):
            return int(line["version"])
    return None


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
        self._gain, self._record = gain, record
        self._of_process: dict[tuple[int, int], list[tuple[int, float]]] = defaultdict(list)
        factors = defaultdict(list)
        for delta, judgement in reversed(record.judgements.items()):
            if judgement.applied and (made_in := judgement.entry["version"]) in gain:
                self.of_delta[delta] = judgement.line["share"] * gain[made_in]
                region, incarnation, sequence = delta_parts(delta)
                self._of_process[region, incarnation].append((sequence, self.of_delta[delta]))
                self._times[region].append(record.acknowledged[made_in])
                factors[region].append(self.of_delta[delta])
        self._largest_from = {
            region: [*itertools.accumulate(reversed(values), max)][::-1]
            for region, values in factors.items()
        }

    def most(self, update: Update) -> float:
        """The largest factor on a delta of its region that came late enough to hold it."""
        region = update.site.region.index
        began = update.steps[0]["began"] if update.steps else math.inf
        first = bisect.bisect(self._times[region], began)
        return self._largest_from[region][first] if first < len(self._times[region]) else 0

    def most_if_late(self, delta: str) -> float:
        """The largest factor on a part of a delta that a codec held back. It gets its own share and
        a later version's gain. Until its region has made up for that, it has the share of a later
        delta of the same process."""
        region, incarnation, sequence = delta_parts(delta)
        factors = [factor for at, factor in self._of_process[region, incarnation] if at >= sequence]
        if delta in self.of_delta:
            judgement = self._record.judgements[delta]
            later = (gain for at, gain in self._gain.items() if at >= judgement.entry["version"])
            factors.append(judgement.line["share"] * max(later))
        return max(factors, default=0)

    def bounds(self, update: Update) -> tuple[float, float]:
        if not update.receipts:
            # The site died or lost its hub before the answer, or before it recorded the sending.
            return 0, self.most(update)
        factor = self.of_delta.get(update.delta or "", 0)
        share = update.receipts[0]["share"]
        # A receipt for several updates gives no share.
        return share * factor, (share or 1) * factor
