"""P2 in matrices, where the update rule is not linear: a replay of every round.

A synthetic step adds a random pattern to the marked matrix, and records the pattern's seed. The
receipts say which updates shared a round, and their weights. So each round is computed again here,
from docs/internals/design.md, and each delta is the sum of its rounds.

Patterns are nearly orthogonal. So if the snapshot holds a delta once too often or too seldom, what
it has beyond the replay points along that delta. The codecs' errors point nowhere in particular.
Each delta is judged in what changed from the snapshot before it to the first that holds it, which
are usually one version apart, and again in the last snapshot.
"""

import bisect
import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

from headwater_lab.checks import noise
from headwater_lab.checks.weights import Weights, earlier_versions
from headwater_lab.records.record import Record, Update, delta_parts

Matrix: TypeAlias = npt.NDArray[np.floating[Any]]

# The rule's constants, as in src/numeric/panel_rule.h and whitening.h.
PLAIN, WHITE, AGREED, MOVERS, PEAK = 0.6, 3.4, 3.0, 0.5, 0.3

COLUMNS = 256
# An update of more steps than both is not whitened, as in src/region/head/open_delta.cc.
FAR_STEPS, FAR_ROUNDS = 128, 16
# Rounding, also of the hubs' products, changes a delta's size by less than this share.
EXACT, LOSSY = 0.02, 0.03
# Of the work's squares: the sites' codec at 4 bits, after whitening, and the hubs' products.
OTHER_NOISE = 0.1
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


class Finding(NamedTuple):
    """How many times some values hold a delta, beside the `factor` that the ledger gives."""

    factor: float
    times: float
    deviation: float  # Of the noise in `times`.

    @staticmethod
    def of(beyond: Matrix, matrix: Matrix, factor: float) -> "Finding":
        size = float(np.linalg.norm(matrix))
        along = float(np.vdot(beyond, matrix)) / size**2
        return Finding(factor, factor + along, float(np.std(beyond - along * matrix)) / size + 1e-7)

    @staticmethod
    def pooled(findings: "list[Finding]") -> "Finding":
        """Each counts by its precision, and the factor is 1."""
        weight = sum((each.factor / each.deviation) ** 2 for each in findings)
        times = sum(each.times * each.factor / each.deviation**2 for each in findings)
        return Finding(1, times / weight, weight**-0.5)

    def fits(self, rounding: float) -> bool:
        slack = rounding * self.factor + noise.DEVIATIONS * self.deviation
        return abs(self.times - self.factor) <= slack


class Replay:
    def __init__(self, record: Record, version: int) -> None:
        self._record, self._version = record, version
        self._rows = len(record.matrices) // record.scenario.stripes // COLUMNS
        self._whitens = not record.scenario.hub.keys() & {"outer_rate", "outer_momentum"}
        round_steps = int(record.scenario.hub.get("round_steps", 2))
        self._far_steps = max(FAR_STEPS, FAR_ROUNDS * round_steps)
        self._in_doubt = _deltas_in_doubt(record)
        self.deltas = {delta: self._delta(updates) for delta, updates in record.carried.items()}
        self._rounding = EXACT if noise.is_lossless(record) else LOSSY
        self._applied = Weights(record, version).of_delta
        self.factors = {delta: self._applied.get(delta, 0) for delta in self.deltas}
        self._expected = self._sum(self.factors)
        self.snapshot = self._in_stripes(record.matrices)

    def _in_stripes(self, values: Sequence[float]) -> Matrix:
        return np.reshape(values, (-1, self._rows, COLUMNS))

    def _sum(self, factors: dict[str, float]) -> Matrix:
        terms = (factor * self.deltas[delta] for delta, factor in factors.items() if factor)
        return sum(terms, np.zeros((self._rows, COLUMNS)))

    def _can_judge(self, delta: str) -> bool:
        return delta not in self._in_doubt and bool(self.deltas[delta].any())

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
        for stripe, copy in enumerate(self.snapshot if self._can_judge(delta) else ()):
            found = Finding.of(copy - self._expected + extra * matrix, matrix, factor)
            if not found.fits(self._rounding):
                return _misfit(f"stripe {stripe}'s matrix", delta, found)
        return ""

    def unjudged(self) -> list[str]:
        """The version's deltas that would still pass if they were dropped, or doubled."""
        return [
            delta
            for delta, factor in self._applied.items()
            if delta not in self.deltas
            or not (self.misfit(delta, -factor) and self.misfit(delta, factor))
        ]

    def misfits(self) -> Iterator[str]:
        yield from filter(None, map(self.misfit, self.deltas))
        # An error in all deltas at once would pass for chance in each of them.
        doubt = sum(self.factors[d] ** 2 * np.sum(self.deltas[d] ** 2) for d in self._in_doubt)
        if whole := np.vdot(self._expected, self._expected):
            for stripe, copy in enumerate(self.snapshot):
                found = Finding.of(copy - self._expected, self._expected, 1)
                if not found.fits(self._rounding + float(doubt / whole)):
                    yield f"stripe {stripe}'s matrix holds all the work {found.times:.3g} times"
        yield from self._misfits_in_own_versions()

    def _changes(self) -> Iterator[tuple[range, dict[str, float], Matrix]]:
        """From each snapshot to the next: the versions, what they added to each delta's factor, and
        what each stripe's copy gained beyond that."""
        record, before = self._record, dict.fromkeys(self.deltas, 0.0)
        versions = [0, *earlier_versions(record, self._version), self._version]
        copies = np.zeros_like(self.snapshot)
        for last, version in itertools.pairwise(versions):
            held = Weights(record, version).of_delta
            added = {delta: held.get(delta, 0) - factor for delta, factor in before.items()}
            is_last = version == self._version
            now = self.snapshot if is_last else self._in_stripes(record.earlier[version].matrices)
            yield range(last + 1, version + 1), added, now - copies - self._sum(added)
            before, copies = {delta: held.get(delta, 0) for delta in before}, now

    def _misfits_in_own_versions(self) -> Iterator[str]:
        by_region: dict[int, list[Finding]] = defaultdict(list)
        noises = []
        for versions, added, beyond in self._changes():
            new = [d for d in added if added[d] > 0 and self._record.applied_in(d) in versions]
            for delta, stripe in itertools.product(
                filter(self._can_judge, new), range(len(beyond))
            ):
                found = Finding.of(beyond[stripe], self.deltas[delta], added[delta])
                if not found.fits(self._rounding):
                    yield _misfit(
                        f"in version {versions[-1]}, stripe {stripe}'s matrix", delta, found
                    )
                if stripe == 0:  # Stripes have the same work, and may have the same noise.
                    by_region[delta_parts(delta)[0]].append(found)
            if new and self._in_doubt.isdisjoint(new):
                work = sum(f**2 * float(np.sum(self.deltas[d] ** 2)) for d, f in added.items())
                noises.append(float(np.sum(beyond**2)) / len(beyond) / max(work, 1e-30))
        # This shows what is too little to see in one delta.
        for region, findings in sorted(by_region.items()):
            if not (found := Finding.pooled(findings)).fits(self._rounding):
                yield f"their own versions hold region {region}'s deltas {found.times:.3g} times"
        stated = noise.between_hubs(self._record) + OTHER_NOISE
        if noises and (usual := statistics.median(noises)) > stated:
            yield f"a version's noise has {usual:.3g} times its work's squares, not {stated:.3g}"


def _misfit(where: str, delta: str, found: Finding) -> str:
    return (
        f"{where} holds delta {delta} {found.times:.4g} times, "
        f"where the ledger gives {found.factor:.4g}"
    )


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
