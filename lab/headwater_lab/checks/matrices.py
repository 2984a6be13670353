"""P2 in matrices, where the update rule is not linear: a replay of every round.

A synthetic step adds a random pattern to the marked matrix, and records the pattern's seed. The
receipts say which updates shared a round, and their weights. So each round is computed again here,
from docs/internals/design.md, and each delta is the sum of its rounds.

Patterns are nearly orthogonal. So if the snapshot holds a delta once too often or too seldom, what
it has beyond the replay points along that delta. The codecs' errors point nowhere in particular.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, TypeAlias

import numpy as np
import numpy.typing as npt

from headwater_lab.checks.weights import Weights, codecs_near, is_lossless
from headwater_lab.records.record import Record, Update

Matrix: TypeAlias = npt.NDArray[np.floating[Any]]

# The rule's constants, as in src/numeric/panel_rule.h and whitening.h.
PLAIN, WHITE, AGREED, MOVERS, PEAK = 0.6, 3.4, 3.0, 0.5, 0.3

COLUMNS = 256
# Chance alone passes this many standard deviations once in 500 million deltas.
DEVIATIONS = 6
# An update of more steps than both is not whitened, as in src/region/head/open_delta.cc.
FAR_STEPS, FAR_ROUNDS = 128, 16
# Rounding, also of the hubs' products, changes a delta's size by less than this share.
EXACT, LOSSY = 0.02, 0.1
MOST_ENLARGED = 1.4  # The entropy codec lifts a level by at most 0.4 steps.
# An update that lost its receipt is in one of this many rounds after it left, or in none.
ROUNDS_IN_DOUBT = 3


def pattern(seed: int, rows: int) -> Matrix:
    """Each 16 bits of SplitMix64's stream, lowest first, make one value."""

    def mix(bits: npt.NDArray[np.uint64]) -> npt.NDArray[np.uint64]:
        for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
            bits = (bits ^ (bits >> np.uint64(shift))) * np.uint64(factor)
        return bits

    counts = np.arange(1, rows * COLUMNS // 4 + 1, dtype=np.uint64)
    words = mix(mix(mix(np.array([seed], np.uint64))) + counts * np.uint64(0x9E3779B97F4A7C15))
    return (words.astype("<u8").view("<u2").reshape(rows, COLUMNS) - 32767.5) / 2**24


def whitened_step(updates: list[tuple[float, Matrix]]) -> Matrix:
    """What the hub makes of a round's updates of one panel, each with its weight."""
    mean: Matrix = np.sum([weight * update for weight, update in updates], axis=0)
    squares = np.sum([weight * np.sum(update**2, axis=1) for weight, update in updates], axis=0)
    squares *= sum(weight for weight, _ in updates)
    magnitudes = np.sum([weight * np.abs(update) for weight, update in updates], axis=0)
    movers = np.sum(magnitudes**2, axis=1) / squares
    site_sizes = np.sqrt(squares * np.maximum(1, MOVERS / movers))
    gram = mean @ mean.T
    white = np.linalg.solve(gram + PEAK**2 * np.mean(np.diag(gram)) * np.eye(len(gram)), mean)
    mean_sizes = np.linalg.norm(mean, axis=1)
    white *= ((WHITE * site_sizes - AGREED * mean_sizes) / np.linalg.norm(white, axis=1))[:, None]
    mean *= (PLAIN * (mean_sizes / site_sizes) ** 2)[:, None]
    return mean + white


class Replay:
    def __init__(self, record: Record, version: int) -> None:
        self._record, self._weights = record, Weights(record, version)
        self._rows = len(record.matrices) // record.scenario.stripes // COLUMNS
        self._whitens = not record.scenario.hub.keys() & {"outer_rate", "outer_momentum"}
        round_steps = int(record.scenario.hub.get("round_steps", 2))
        self._far_steps = max(FAR_STEPS, FAR_ROUNDS * round_steps)
        self._codecs = codecs_near(record)
        self._in_doubt = _deltas_in_doubt(record)
        self._uncorrected = _never_corrected(record)
        self.deltas = {delta: self._delta(updates) for delta, updates in record.carried.items()}
        self.factors = {delta: self._weights.of_delta.get(delta, 0) for delta in self.deltas}
        self._expected = sum(self.factors[delta] * matrix for delta, matrix in self.deltas.items())
        self.snapshot = np.reshape(record.matrices, (-1, self._rows, COLUMNS))  # In each stripe.

    def _delta(self, updates: list[Update]) -> Matrix:
        total, rounds = np.zeros((self._rows, COLUMNS)), defaultdict(list)
        for update in updates:
            receipt = update.receipts[0]
            if not (update.steps and receipt["share"]):
                continue
            work = np.sum([pattern(step["pattern"], self._rows) for step in update.steps], axis=0)
            is_far = len(update.steps) > self._far_steps
            if self._whitens and not is_far and receipt["discount"] == receipt["limit"] == 1:
                rounds[receipt["round"]].append((receipt["share"], work))
            else:
                total += receipt["share"] * work
        return sum(map(whitened_step, rounds.values()), total).astype(np.float32)

    def misfit(self, delta: str, extra: float = 0) -> str:
        """What is wrong with the snapshot's part along a delta, if `extra` more of it is added."""
        matrix, factor = self.deltas[delta], self.factors[delta]
        if delta in self._in_doubt or not matrix.any():
            return ""
        first = self._record.carried[delta][0]
        most = self._weights.most_if_late(delta)
        rounding = EXACT if is_lossless(self._record) else LOSSY
        # What a codec holds back gets another factor, or none if the run ends first.
        late = max(map(_held_back, self._codecs[first.steps[0]["version"] if first.steps else 0]))
        low = factor * (1 - late) * (1 - rounding)
        high = (factor + late * max(0, most - factor)) * (1 + rounding)
        if delta in self._uncorrected:
            high *= MOST_ENLARGED**2  # At its region, and again at the owner.
        size = np.linalg.norm(matrix)
        for stripe, copy in enumerate(self.snapshot):
            beyond = copy - self._expected + extra * matrix
            along = np.vdot(beyond, matrix) / size**2
            chance = DEVIATIONS * np.std(beyond - along * matrix) / size + 1e-6
            if not low - chance <= factor + along <= high + chance:
                return (
                    f"stripe {stripe}'s matrix holds delta {delta} {factor + along:.4g} times, "
                    f"where the ledger gives {factor:.4g}"
                )
        return ""

    def unjudged(self) -> list[str]:
        """The version's deltas that would still pass if they were dropped, or doubled."""
        return [
            delta
            for delta, factor in self._weights.of_delta.items()
            if delta not in self.deltas
            or not (self.misfit(delta, -factor) and self.misfit(delta, factor))
        ]

    def misfits(self) -> Iterator[str]:
        yield from filter(None, map(self.misfit, self.deltas))
        # An error in all deltas at once would pass for chance in each of them.
        late = max(_held_back(bits) for near in self._codecs.values() for bits in near)
        loose = self._in_doubt | self._uncorrected
        doubt = sum(self.factors[d] ** 2 * np.sum(self.deltas[d] ** 2) for d in loose)
        if whole := np.vdot(self._expected, self._expected):
            for stripe, copy in enumerate(self.snapshot):
                times = np.vdot(copy, self._expected) / whole
                if abs(times - 1) > LOSSY + late + doubt / whole:
                    yield f"stripe {stripe}'s matrix holds {times:.3g} times the replayed work"


def _held_back(bits: float) -> float:
    """The most of a delta that the entropy codec leaves for later, at its region and the owner.
    Each misses about 2^(-1.3 bits) of Gaussian values. It doesn't make up for that while deltas
    point against the momentum, as those of synthetic sites do."""
    sent = 1 - 2 ** (-1.3 * bits)
    return 0 if bits in (4, 8, 32) else float(1 - sent**2)


def _never_corrected(record: Record) -> set[str]:
    """A restore undoes the steps that carried the codec's errors in the restored version."""
    restored = {entry.get("restores") for entry in record.ledger} - {None}
    deltas = {delta for delta in record.carried if record.applied_in(delta) in restored}
    return set() if is_lossless(record) else deltas


def _deltas_in_doubt(record: Record) -> set[str]:
    """Those with a round that may hold an update of unknown weight, and so can't be replayed."""
    rounds: dict[int, dict[tuple[str, int], float]] = defaultdict(dict)
    doubted = set()
    for delta, updates in record.carried.items():
        for update in updates:
            receipt = update.receipts[0]
            rounds[update.site.region.index].setdefault((delta, receipt["round"]), receipt["t"])
    timed = {region: sorted((t, key[0]) for key, t in v.items()) for region, v in rounds.items()}
    for update in record.updates:
        unknown = not update.receipts or (update.delta and not update.receipts[0]["share"])
        if unknown and update.steps:
            answers = timed.get(update.site.region.index, [])
            first = bisect.bisect(answers, (update.steps[-1]["t"],))
            doubted |= {delta for _, delta in answers[first:][:ROUNDS_IN_DOUBT]}
            doubted |= {update.delta} if update.delta else set()
    return doubted
