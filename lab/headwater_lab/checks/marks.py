"""P2 from the model's bytes: how often was each step applied?

A synthetic step adds 1 to a cell of its own in a vector. For vectors the update rule is linear, so
the ledger and the receipts say what each cell must hold: update's share x delta's share x the
optimizer's gain. That is compared with a snapshot, over each update's cells and over each delta's.
A step marks one cell in every stripe, so each stripe's copy must fit, and all copies must agree.
Each delta is judged in the first snapshot that holds it, and again in the last.
"""

import bisect
import functools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from headwater_lab.checks import noise
from headwater_lab.checks.weights import Weights, earlier_versions, snapshot_version
from headwater_lab.records.record import Record, Update, only

# How far a cell may be off besides its noise, as a share of its own value. A site's codec takes a
# level that is within a 128th. journal/outside-checker.md has the errors that sound runs show.
EXACT, LOSSY = 0.001, 0.01
FLOAT_ERROR = 2e-6
# Deltas of one region within so many versions have about the same noise.
NEAR_VERSIONS = 3
FARTHEST_VERSIONS = 24
# The scatter of a few marks may be this much less than their variance.
SCATTER_MARGIN = 2
LEAST_MARKS = 3


class Cells:
    """The updates that marked each cell, and each version's deltas with their regions."""

    def __init__(self, record: Record) -> None:
        self.count = len(record.marks) // record.scenario.stripes
        self.updates: dict[int, list[Update]] = defaultdict(list)
        for update in record.updates:
            for step in update.steps:
                self.updates[step["mark"]].append(update)
        self.deltas: dict[int | None, list[tuple[int, str]]] = defaultdict(list)
        for delta, updates in record.carried.items():
            self.deltas[record.applied_in(delta)].append((updates[0].site.region.index, delta))


class Expectation:
    """What the cells may hold in `version`, whose snapshot has `marks`."""

    def __init__(self, record: Record, cells: Cells, version: int, marks: Sequence[float]) -> None:
        self._record, self._cells, self._marks = record, cells, marks
        self.weights = Weights(record, version)
        self._rounding = EXACT if noise.is_lossless(record) else LOSSY
        self._of_update: dict[int, tuple[float, float, float]] = {}
        self._scatter = functools.cache(self._scatter_of)

    def _of(self, update: Update) -> tuple[float, float, float]:
        """The least and the most that one of its marks adds, and the variance of that."""
        if id(update) not in self._of_update:
            # The next delta takes its noise back, at that one's factor, also after a refusal.
            beside = self._record.carried.get(update.delta or "", [])
            share = max((each.receipts[0]["share"] or 1 for each in beside), default=1)
            peak = share * self.weights.most(update)
            stated = noise.between_hubs(self._record) * peak**2
            least = noise.between_hubs(self._record, at_least_bits=noise.FINEST_BITS) * peak**2
            is_measured = bool(beside) and self._scatter(update.delta) is not None
            factors = self.weights.of_delta if is_measured else self.weights.with_next
            size = share * factors.get(update.delta or "", self.weights.most(update))
            seen = SCATTER_MARGIN * self._scatter_near(update) * size**2 if size else 0
            variance = max(least, min(stated, seen)) + noise.at_a_site(self._record) * peak**2
            self._of_update[id(update)] = (*self.weights.bounds(update), variance)
        return self._of_update[id(update)]

    def _scatter_near(self, update: Update, reach: int = NEAR_VERSIONS) -> float:
        """The codec states its noise for a full frame. Marks that have one to themselves get more
        bits, and how many shows in their scatter. A wrong factor on a delta adds none. The update's
        own marks are left out, or losing it would pass for noise."""
        version = self._record.applied_in(update.delta) or update.steps[-1]["version"] + 1
        near = range(version - reach, version + reach + 1)
        own, of_all = [], []
        for region, delta in (pair for each in near for pair in self._cells.deltas[each]):
            is_own = delta == update.delta
            scatter = self._scatter_of(delta, update) if is_own else self._scatter(delta)
            if scatter is not None:
                of_all.append(scatter)
                own += [scatter] if region == update.site.region.index else []
        if of_all:
            return max([*own, statistics.median_high(of_all)])
        # Quick versions may all have too few marks for a scatter.
        return self._scatter_near(update, 2 * reach) if reach < FARTHEST_VERSIONS else math.inf

    def _scatter_of(self, delta: str, without: Update | None = None) -> float | None:
        """Over the square of its largest mark."""
        pairs = [
            (self.weights.bounds(update)[1], step["mark"])
            for update in self._record.carried[delta]
            if update is not without
            for step in update.steps
        ]
        if len(pairs) < LEAST_MARKS or not (total := sum(due for due, _ in pairs)):
            return None
        worst = 0.0
        for first in range(0, len(self._marks), self._cells.count):
            times = sum(self._marks[first + cell] for _, cell in pairs) / total
            squares = sum((self._marks[first + cell] - times * due) ** 2 for due, cell in pairs)
            worst = max(worst, squares / (len(pairs) - 1))
        return worst / max(due for due, _ in pairs) ** 2

    def _sum_of(self, cells: list[int]) -> tuple[float, float, float]:
        """The least and the most that is due, and how far rounding and noise may take it."""
        added = [self._of(update) for cell in cells for update in self._cells.updates.get(cell, [])]
        low, high, variance = (sum(each[part] for each in added) for part in range(3))
        slack = FLOAT_ERROR * len(cells) + self._rounding * high
        return low, high, slack + noise.DEVIATIONS * math.sqrt(variance)

    def shows(self, cell: int) -> bool | None:
        """Whether it has the mark of its one step, if that stands out from the noise."""
        if len(self._cells.updates[cell]) > 1:
            return None
        low, _, slack = self._sum_of([cell])
        if self._marks[cell] > slack:
            return True
        is_empty = self._marks[cell] == 0 and self._rounding == EXACT
        return False if is_empty or low > 2 * slack else None

    def misfit(self, cells: list[int], change: float = 0) -> str:
        """What is wrong with the sum of these cells, if `change` is added to it."""
        low, high, slack = self._sum_of(cells)
        found = [
            change + sum(self._marks[first + cell] for cell in cells)
            for first in range(0, len(self._marks), self._cells.count)
        ]
        least, most = min(found), max(found)
        if low - slack <= least and most <= high + slack and most - least <= 2 * slack:
            return ""
        sums = ", ".join(f"{value:.4g}" for value in found)
        sums += " in the stripes" if len(found) > 1 else ""
        expected = f"{high:.4g}" if low == high else f"{low:.4g} to {high:.4g}"
        return f"add up to {sums}, where the ledger and the receipts give {expected}"


def applied_exactly_once(record: Record) -> Iterator[str]:
    for snapshot in only(record.actions, "marks"):
        version = snapshot["version"]
        if not all(math.isfinite(value) for value in (*record.marks, *record.matrices)):
            yield f"version {version} holds values that are not finite"
        elif snapshot_version(record) is None:
            yield f"version {version} was read, but the ledger that leads to it was not shown"
        else:
            yield from _misfits(record, version)


def _misfits(record: Record, version: int) -> Iterator[str]:
    cells, lossless = Cells(record), noise.is_lossless(record)
    earlier = earlier_versions(record, version)
    # The deltas that a snapshot is the first to hold.
    new: dict[int, list[str]] = defaultdict(list)
    for delta in record.carried:
        place = bisect.bisect_left(earlier, record.applied_in(delta) or version)
        if place < len(earlier):
            new[earlier[place]].append(delta)
    for first, deltas in sorted(new.items()):
        marks = record.earlier[first].marks
        yield from _of_deltas(record, Expectation(record, cells, first, marks), first, deltas)
    expectation = Expectation(record, cells, version, record.marks)
    yield from _of_deltas(record, expectation, version, record.carried)
    groups: dict[str, list[int]] = defaultdict(list)
    for update in record.updates:
        for step in update.steps:
            when = record.at((step if lossless else update.steps[0])["t"])
            name = f"{update.site.name}'s work from {when} (delta {update.delta})"
            groups[name].append(step["mark"])
            # A loss in most deltas passes for their noise. But it adds up faster than noise does.
            groups[f"all of {update.site.region.name}'s work"].append(step["mark"])
    for name, marked in groups.items():
        if misfit := expectation.misfit(sorted(set(marked))):
            yield f"in version {version}, the marks of {name} {misfit}"
    for cell in sorted(range(cells.count) - cells.updates.keys()):
        if misfit := expectation.misfit([cell]):
            yield f"in version {version}, no step marked cell {cell}, yet its values {misfit}"


def _of_deltas(
    record: Record, expectation: Expectation, version: int, deltas: Iterable[str]
) -> Iterator[str]:
    for delta in deltas:
        if misfit := expectation.misfit(_cells(record.carried[delta])):
            applied = record.applied_in(delta)
            fate = "not applied" if applied is None else f"applied in version {applied}"
            yield f"in version {version}, the marks of delta {delta} ({fate}) {misfit}"


def unjudged(record: Record, version: int) -> list[str]:
    """The version's deltas whose marks would still pass if they were dropped, or doubled."""
    expectation = Expectation(record, Cells(record), version, record.marks)

    def is_sharp(updates: list[Update]) -> bool:
        bounds = expectation.weights.bounds
        once = sum(bounds(update)[0] * len(update.steps) for update in updates)
        return all(expectation.misfit(_cells(updates), change) for change in (-once, once))

    return [d for d in expectation.weights.of_delta if not is_sharp(record.carried.get(d, []))]


def _cells(updates: Iterable[Update]) -> list[int]:
    return [step["mark"] for update in updates for step in update.steps]
