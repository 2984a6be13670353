"""The outside checker. It shares no code with the hubs, and reads only a run's record.

Each check yields a sentence for each violation that it finds.
"""

import importlib.util
import itertools
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

from headwater_lab.checks import (
    backups,
    budget,
    deltas,
    durability,
    marks,
    members,
    naming,
    order,
    progress,
    samples,
    work,
)
from headwater_lab.checks.weights import snapshot_version
from headwater_lab.records.record import Record, only

if TYPE_CHECKING:
    from headwater_lab.checks.matrices import Replay

MOST_PER_CHECK = 10
MOST_NAMED = 5


def _replay(record: Record) -> "Replay | None":
    """The rest of the lab needs only the standard library, so `make build` installs no NumPy."""
    version = snapshot_version(record)
    if not (version and record.matrices and importlib.util.find_spec("numpy")):
        return None
    from headwater_lab.checks.matrices import Replay

    return Replay(record, version)


def matrices_match_a_replay(record: Record) -> Iterator[str]:
    if replay := _replay(record):
        yield from replay.misfits()


CHECKS: tuple[tuple[str, Callable[[Record], Iterator[str]]], ...] = (
    ("P1", durability.one_chain),
    ("P1", durability.never_rolled_back),
    ("P1", durability.on_a_majority_of_disks),
    ("P1", backups.backups_hold_their_versions),
    ("P2", deltas.judged_once_in_order),
    ("P2", deltas.receipts_hold),
    ("P2", deltas.every_delta_judged),
    ("P2", deltas.lookups_agree),
    ("P2", work.every_update_has_its_fate),
    ("P2", marks.applied_exactly_once),
    ("P2", matrices_match_a_replay),
    ("P3", deltas.not_stale),
    ("P3", deltas.none_from_before_a_restore),
    ("P3", deltas.outages_end_in_a_mean),
    ("P3", work.old_work_is_discounted),
    ("P4", order.one_digest_per_version),
    ("P4", order.sites_never_go_back),
    ("P5", members.silent_sites_removed),
    ("P5", members.slow_sites_kept),
    ("P5", naming.sound_sites_keep_their_share),
    ("P6", members.sites_keep_running),
    ("P6", progress.rounds_go_on),
    ("P6", progress.regions_rejoin),
    ("P6", progress.no_loss_spike),
    ("P7", progress.hubs_keep_running),
    ("P7", progress.versions_go_on),
    ("P8", budget.within_budget),
    ("P8", budget.queues_bounded),
    ("P9", samples.samples_were_listed),
    ("P9", samples.samples_at_most_once),
    ("P9", samples.repeats_have_a_cause),
    ("P9", samples.samples_are_as_listed),
    ("P9", samples.done_passes_are_whole),
    ("P9", samples.sites_get_samples),
)


def violations_in(record: Record) -> list[dict[str, str]]:
    return [
        {"promise": promise, "detail": detail, "check": check.__name__}
        for promise, check in CHECKS
        for detail in itertools.islice(check(record), MOST_PER_CHECK)
    ]


def unchecked_in(record: Record) -> list[str]:
    """What this record can't show, so that its silence isn't taken for a pass."""
    overflowed = record.wan and record.wan[-1]["overflowed"]
    notes = {
        "P2 from the model's bytes, which needs synthetic sites and a snapshot": record.marks,
        "P2's look-ups by id, since no hub answered at the end": only(record.lookups, "lookup"),
        "P6's loss spike, since this model has no loss": record.losses,
        "the sites of the hosts that were lost": not only(record.actions, "lost_hosts"),
        "P8, since the run was on loopback": record.wan,
        "the backups, since none was finished": only(record.actions, "backup")
        or all(event.do != "backup" for event in record.scenario.events),
        "changes of voters, since none was confirmed": len(only(record.actions, "voters")) != 1,
        "the links as specified, since the emulator fell behind and lost packets": not overflowed,
        "the events at their times, since the lab itself stalled; the machine may be overloaded": (
            not only(record.actions, "stall")
        ),
    }
    return [note for note, evidence in notes.items() if not evidence] + [*_unjudged(record)]


def _unjudged(record: Record) -> Iterator[str]:
    if version := snapshot_version(record):
        hidden = {"the marks": marks.unjudged(record, version)}
        if replay := _replay(record):
            hidden["the matrices"] = replay.unjudged()
        else:
            yield "P2 in matrices, which needs NumPy (`make all`) and room for the marked matrix"
        for where, found in hidden.items():
            named = ", ".join(found[:MOST_NAMED]) + ", ..." * (len(found) > MOST_NAMED)
            if found:
                yield f"P2 in {where} for {len(found)} deltas, where an error could hide: {named}"
