"""P2 from the model's bytes: how often was each step applied?

A synthetic step adds 1 to a cell of its own in a vector. For vectors the update rule is linear, so
the ledger and the receipts say what each cell must hold: update's share x delta's share x the
optimizer's gain. That is compared with a snapshot, over each update's cells and over each delta's.
A step marks one cell in every stripe, so each stripe's copy must fit, and all copies must agree.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from headwater_lab.checks.weights import Weights, codecs_near, is_lossless, snapshot_version
from headwater_lab.records.record import Record, Update, only
from headwater_lab.scenarios.scenario import BLOCK_VALUES

# How far a cell may be off, as a share of its own value. journal/outside-checker.md has the errors
# that sound runs show.
EXACT = 0.001
LOSSY = 0.3
STARVED = 0.6  # Below one bit a value, a small shard has no room for all of a delta's marks.
FLOAT_ERROR = 2e-6
# What a codec rounds off a mark travels with a later delta, and gets that one's factor.
CARRIED_OVER: dict[float, float] = defaultdict(lambda: 0.015, {4: 2 / 14})
# These block codecs have no level for zero. They put an error into every cell of a marked block,
# of up to this share of its largest mark: half a level at the region, and half at the owner.
SPILL: dict[float, float] = {2: 2 / 3, 3: 2 / 7}


class Expectation:
    """The least and the most that each cell may hold in `version`, and the codec's error in it."""

    def __init__(self, record: Record, version: int) -> None:
        self._record = record
        self.weights = Weights(record, version)
        self.cells = len(record.marks) // record.scenario.stripes
        self._low, self._high = [0.0] * self.cells, [0.0] * self.cells
        self._error = [FLOAT_ERROR] * self.cells
        self._spilled: dict[int, float] = defaultdict(float)  # For each block.
        lossless, codecs = is_lossless(record), codecs_near(record)
        lossy = STARVED if float(record.scenario.hub.get("wan_bits", 1)) < 1 else LOSSY
        peak_shares = {
            delta: max(update.receipts[0]["share"] or 1 for update in updates)
            for delta, updates in record.carried.items()
        }
        for update in record.updates:
            low, high = self.weights.bounds(update)
            # What the codec holds back of an old delta is discounted, and may be again in the next.
            judgement = None if lossless else record.judgements.get(update.delta or "")
            discount = judgement.line.get("discount", 1) if judgement else 1
            least = low * (1 - lossy * (1 - discount))
            # An update or a delta that is refused may leave its rounding error behind too.
            peak = peak_shares.get(update.delta or "", 1) * self.weights.most(update)
            for step in update.steps:
                cell, block = step["mark"], step["mark"] // BLOCK_VALUES
                carried = max(CARRIED_OVER[bits] for bits in codecs[step["version"]])
                self._low[cell] += least
                self._high[cell] += high
                self._error[cell] += EXACT * high if lossless else lossy * low + carried * peak
                spill = max(SPILL.get(bits, 0) for bits in codecs[step["version"]])
                self._spilled[block] = max(self._spilled[block], spill * peak)

    def misfit(self, cells: list[int], change: float = 0) -> str:
        """What is wrong with the sum of these cells, if `change` is added to it."""
        low, high = (sum(bound[cell] for cell in cells) for bound in (self._low, self._high))
        slack = sum(self._error[cell] + self._spilled[cell // BLOCK_VALUES] for cell in cells)
        marks = self._record.marks
        found = [
            change + sum(marks[first + cell] for cell in cells)
            for first in range(0, len(marks), self.cells)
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
    expectation, lossless = Expectation(record, version), is_lossless(record)
    for delta, updates in record.carried.items():
        if misfit := expectation.misfit(_cells(updates)):
            applied = record.applied_in(delta)
            fate = "not applied" if applied is None else f"applied in version {applied}"
            yield f"in version {version}, the marks of delta {delta} ({fate}) {misfit}"
    groups: dict[str, list[int]] = defaultdict(list)
    for update in record.updates:
        for step in update.steps:
            when = record.at((step if lossless else update.steps[0])["t"])
            name = f"{update.site.name}'s work from {when} (delta {update.delta})"
            groups[name].append(step["mark"])
    for name, cells in groups.items():
        if misfit := expectation.misfit(cells):
            yield f"in version {version}, the marks of {name} {misfit}"
    for cell in sorted(set(range(expectation.cells)) - set(_cells(record.updates))):
        if misfit := expectation.misfit([cell]):
            yield f"in version {version}, no step marked cell {cell}, yet its values {misfit}"


def unjudged(record: Record, version: int) -> list[str]:
    """The version's deltas whose marks would still pass if they were dropped, or doubled."""
    expectation = Expectation(record, version)

    def is_sharp(updates: list[Update]) -> bool:
        bounds = expectation.weights.bounds
        once = sum(bounds(update)[0] * len(update.steps) for update in updates)
        return all(expectation.misfit(_cells(updates), change) for change in (-once, once))

    return [d for d in expectation.weights.of_delta if not is_sharp(record.carried.get(d, []))]


def _cells(updates: Iterable[Update]) -> list[int]:
    return [step["mark"] for update in updates for step in update.steps]
