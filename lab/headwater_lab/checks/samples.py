"""P9: which samples does a version hold, and does `headwater data` say so?

Sites record the samples of each step. A step's mark in a snapshot shows whether that version holds
the step. Where the mark could be noise, or there is no snapshot, the step's receipt decides.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from headwater_lab.checks import patience
from headwater_lab.checks.marks import Cells, Expectation
from headwater_lab.checks.weights import earlier_versions, gains, snapshot_version
from headwater_lab.records import spans
from headwater_lab.records.history import Phase
from headwater_lab.records.record import Record, Update, only

# A site may wait for samples for a moment, as after a fault.
MOST_EMPTY_STEPS = 100

Sample = tuple[int | None, int]  # Its pass, which a site in a long cut has none of, and its index.


class Holding(NamedTuple):
    """How often one version holds each sample."""

    version: int
    surely: Counter[Sample]
    perhaps: Counter[Sample]  # Besides those: in steps that nothing tells the fate of.
    done: Counter[Sample]  # These two are by `headwater data`.
    repeats: Counter[Sample]


def listed_version(record: Record) -> int | None:
    """The last one that `headwater data` has listed, and whose ledger the record has."""
    listed = [line["version"] for line in record.data if "passes_done" in line]
    known = next(n for n in range(len(record.versions) + 1) if n not in record.versions) - 1
    return min(listed[0], known) if listed else None


def _is_held(record: Record, update: Update, versions: dict[int, float]) -> bool | None:
    words = update.receipts or update.fates
    return record.applied_in(words[0]["delta"]) in versions if words else None


def _holding(record: Record, version: int, marks: Expectation | None = None) -> Holding:
    found = Holding(version, Counter(), Counter(), Counter(), Counter())
    versions = gains(record, version)  # Without those that a restore undid.
    for update in record.updates:
        by_receipt = _is_held(record, update, versions)
        for step in update.steps:
            by_mark = marks.shows(step["mark"]) if marks else None
            is_held = by_receipt if by_mark is None else by_mark
            if is_held is not False:
                counts = found.surely if is_held else found.perhaps
                counts.update((number, index) for number, index in step.get("samples", ()))
    for row in record.data:
        if "delta" in row and row["version"] in versions:
            for counts, lists in (found.done, row["samples"]), (found.repeats, row["repeated"]):
                counts.update((each["pass"], index) for each in lists for index in each["indices"])
    return found


def _holdings(record: Record) -> Iterator[Holding]:
    """A version holds all that the one before it does, unless it is a restore. So these are the
    last versions before each restore and before the end, and the last snapshots up to those."""
    if (last := listed_version(record)) is None:
        return
    snapshots = {}
    if newest := snapshot_version(record):
        snapshots = {n: record.earlier[n].marks for n in earlier_versions(record, newest)}
        snapshots[newest] = record.marks
    ends = {last, *(n - 1 for n in range(last + 1) if record.versions[n].get("restores"))}
    seen = {max((n for n in snapshots if n <= end), default=end) for end in ends}
    for version in sorted(ends | seen):
        marks = snapshots.get(version)
        expectation = Expectation(record, Cells(record), version, marks) if marks else None
        yield _holding(record, version, expectation)


def _named(sample: Sample) -> str:
    number, index = sample
    return f"sample {index} of {'no pass' if number is None else f'pass {number}'}"


def samples_were_listed(record: Record) -> Iterator[str]:
    """The other checks pass if they have no list."""
    if "samples" in record.scenario.model.options and listed_version(record) is None:
        causes = [line["detail"] for line in only(record.actions, "unlisted")]
        yield f"no hub listed the samples at the end: {causes[0] if causes else 'none answered'}"


def samples_at_most_once(record: Record) -> Iterator[str]:
    for held in _holdings(record):
        for sample, times in (held.surely | (held.done + held.repeats)).items():
            if times - held.repeats[sample] > (sample[0] is not None):
                yield (
                    f"version {held.version} holds {_named(sample)} {times} times, and the ledger "
                    f"records {held.repeats[sample]} repeats of it"
                )


def samples_are_as_listed(record: Record) -> Iterator[str]:
    for held in _holdings(record):
        listed = held.done + held.repeats
        for sample in listed | held.surely:
            if not 0 <= listed[sample] - held.surely[sample] <= held.perhaps[sample]:
                yield (
                    f"version {held.version} holds {_named(sample)} {held.surely[sample]} times, "
                    f"but `headwater data` lists it {listed[sample]} times"
                )


def done_passes_are_whole(record: Record) -> Iterator[str]:
    last = listed_version(record)
    for state in record.data:
        if "passes_done" in state and state["version"] == last:
            held = _holding(record, state["version"])
            for place in range(state["passes_done"] * state["size"]):
                sample = divmod(place, state["size"])
                if not (held.done[sample] and held.surely[sample] + held.perhaps[sample]):
                    yield f"version {last} lacks {_named(sample)}, though that pass is done"


def _may_silence(phase: Phase) -> bool:
    """Whether a site or a region may have gone unheard, or had no leader."""
    scenario, now = phase.scenario, phase.conditions
    return (
        not all(map(phase.runs, now.states))
        or bool(now.cuts)
        or now.links != [region.link for region in scenario.regions]
        or len(now.voters) > 1
    )


def _is_faint(record: Record, update: Update) -> bool:
    if record.applied_in(update.delta) is None:
        return False
    lines = update.receipts[0], record.judgements[update.delta or ""].line
    return math.prod(float(line.get("discount", 1)) for line in lines) < 0.5


def repeats_have_a_cause(record: Record) -> Iterator[str]:
    """The lab's sites pad no batch. So a repeated sample must have been trained, or been on its way
    to a version, while a member was cut off or silent, or had yet to recover from that. Or its work
    was so late that it counts for under a half."""
    troubles = spans.merged(
        (span[0], span[1] + patience.for_rejoin_s(record, span))
        for span in record.history.when(_may_silence)
    )
    troubled: dict[Sample, set[str | None]] = defaultdict(set)  # The deltas of such steps.
    for update in record.updates:
        judged_at = record.acknowledged.get(record.applied_in(update.delta) or -1, record.end)
        for step in update.steps:
            if _is_faint(record, update) or spans.overlap(troubles, step["t"], judged_at):
                for number, index in step.get("samples", ()):
                    troubled[number, index].add(update.delta)
    for row in record.data:
        for each in row["repeated"] if "delta" in row else ():
            for sample in ((each["pass"], index) for index in each["indices"]):
                deltas = troubled[sample]
                # A step whose receipt was lost may be in any delta.
                if not (deltas if sample[0] is not None else deltas & {row["delta"], None}):
                    yield f"delta {row['delta']} repeats {_named(sample)}, with no fault near it"


def sites_get_samples(record: Record) -> Iterator[str]:
    """The lab's sites step on without a batch, and the other checks pass if none ever comes."""
    for site, lines in record.sites.items():
        steps = only(lines, "step")
        empty = sum(step.get("samples") == [] for step in steps)
        if empty > max(MOST_EMPTY_STEPS, len(steps) / 2):
            yield f"{site.name} had no batch for {empty} of its {len(steps)} steps"
