"""The checker passes a real record, and fails it once it is falsified in any one way."""

import dataclasses
import json
from pathlib import Path

import pytest
from headwater_lab.checks import CHECKS, violations_in
from headwater_lab.checks.marks import applied_exactly_once
from headwater_lab.checks.matrices import Replay
from headwater_lab.checks.weights import snapshot_version
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.record import Record, only
from headwater_lab.reports.figures import figures_of
from headwater_lab.reports.page import page_of
from headwater_lab.reports.report import report_of
from lab_testing import lab, passing_report

pytestmark = pytest.mark.xdist_group("checker")  # Its tests share one run.
FORGERIES = []


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    out = tmp_path_factory.mktemp("checked")
    passing_report(out, "run", Path(__file__).with_name("checked.toml"))
    return RunFolder(out)


def caught_by(check):
    def register(forge):
        FORGERIES.append(pytest.param(forge, check, id=forge.__name__))
        return forge

    return register


def site(record, name):
    return next(lines for site, lines in record.sites.items() if site.name == f"site:{name}")


def region(record, name):
    return [lines for site, lines in record.sites.items() if site.region.name == name]


def observer(record):
    return record.observers[record.scenario.regions[0]]


def entries(record):
    return [entry for lines in record.observers.values() for entry in only(lines, "entry")]


def late_delta(record):
    """One of oslo's, applied whole when the faults were over and well before the last snapshot."""
    whole = [delta for delta, kept in record.kept.items() if kept == 1 and delta.startswith("0/")]
    return sorted(whole, key=record.applied_in)[-10]


def judgements_of(record, delta):
    return [j for entry in entries(record) for j in entry["judgements"] if j["delta"] == delta]


def scale_marks(record, updates, factor):
    for update in updates:
        for step in update.steps:
            record.marks[step["mark"]] *= factor


def drop(record, lines, event, after_s):
    lines[:] = [x for x in lines if x["event"] != event or x["t"] < record.begin + after_s]


def act(record, event, **fields):
    record.actions.append({"t": record.begin + 20, "event": event, **fields})


@caught_by("one_chain")
def two_hubs_show_different_entries(record):
    only(observer(record), "entry")[5]["digest"] = "0" * 32


@caught_by("one_chain")
def an_entry_has_another_parent(record):
    for entry in entries(record):
        entry["parent"] = "0" * 32 if entry["index"] == 5 else entry["parent"]


@caught_by("never_rolled_back")
def a_hub_rolls_back(record):
    versions = only(observer(record), "version")
    observer(record).append(versions[-3] | {"t": versions[-1]["t"]})


def backup_of_version_0(record, **changes):
    digest = next(line["digest"] for _, line in record.sightings if line["version"] == 0)
    act(record, "backup", name="hub:oslo", version=0, **{"digest": digest, "tokens": 0} | changes)


@caught_by("backups_hold_their_versions")
def a_backup_has_other_weights(record):
    backup_of_version_0(record, digest="0" * 32)


@caught_by("backups_hold_their_versions")
def a_backup_credits_too_much(record):
    backup_of_version_0(record, tokens=1)


@caught_by("backups_hold_their_versions")
def a_confirmed_backup_is_damaged(record):
    backup_of_version_0(record, error="part-0 is missing")


@caught_by("on_a_majority_of_disks")
def a_version_is_acknowledged_early(record):
    for disk in only(record.actions, "disk")[:2]:
        disk["found"]["version"] = max(record.acknowledged) - 1


@caught_by("judged_once_in_order")
def a_delta_is_judged_twice(record):
    again = judgements_of(record, late_delta(record))[0]
    for entry in entries(record):
        entry["judgements"] += [again] * (entry["index"] == record.ledger[-1]["index"])


@caught_by("every_delta_judged")
def a_delta_gets_no_verdict(record):
    for entry in entries(record):
        entry["judgements"] = [j for j in entry["judgements"] if j["delta"][0] != "2"]


@caught_by("receipts_hold")
def an_update_goes_into_two_deltas(record):
    lines = site(record, "lima/0")
    lines.append(only(lines, "receipt")[0] | {"delta": only(lines, "receipt")[-1]["delta"]})


@caught_by("samples_were_listed")
def the_command_that_lists_the_samples_fails(record):
    record.data.clear()


@caught_by("repeats_have_a_cause")
def the_ledger_owns_up_to_a_repeat_long_after_the_last_fault(record):
    row = max((row for row in record.data if row.get("samples")), key=lambda row: row["version"])
    row["repeated"] = row["samples"]


@caught_by("samples_at_most_once")
def two_steps_train_the_same_samples(record):
    held = [s for u in record.updates if record.applied_in(u.delta) for s in u.steps]
    first, *_, last = (step for step in held[:20] if step["samples"])
    last["samples"] = first["samples"]


@caught_by("samples_are_as_listed")
def the_model_lacks_the_marks_of_samples_that_are_done(record):
    delta = [row["delta"] for row in record.data if row.get("delta") in record.carried][-10]
    for marks in (record.marks, *(snapshot.marks for snapshot in record.earlier.values())):
        for step in (step for update in record.carried[delta] for step in update.steps):
            marks[step["mark"]] = 0


@caught_by("samples_are_as_listed")
def a_version_holds_samples_that_are_not_listed(record):
    record.data[:] = [row for row in record.data if not row.get("delta", "").startswith("2/")]


@caught_by("done_passes_are_whole")
def a_pass_is_called_done_too_early(record):
    assert record.data[0]["passes_done"] > 0
    record.data[0]["passes_done"] += 1


@caught_by("sites_get_samples")
def a_site_gets_only_its_first_batches(record):
    for step in only(site(record, "lima/0"), "step")[10:]:
        step["samples"] = []


@caught_by("lookups_agree")
def a_look_up_forgets_a_verdict(record):
    next(line for line in record.lookups if line["delta"] == "0/1/1")["verdict"] = "pending"


@caught_by("applied_exactly_once")
def a_delta_is_applied_twice(record):
    scale_marks(record, record.carried[late_delta(record)], 2)


@caught_by("applied_exactly_once")
def a_delta_is_dropped(record):
    scale_marks(record, record.carried[late_delta(record)], 0)


@caught_by("applied_exactly_once")
def one_update_is_dropped(record):
    scale_marks(record, record.carried[late_delta(record)][:1], 0)


@caught_by("applied_exactly_once")
def a_refused_delta_is_applied(record):
    for judgement in judgements_of(record, late_delta(record)):
        judgement["verdict"] = "refused_stale"


@caught_by("applied_exactly_once")
def poison_reaches_the_model(record):
    record.marks[-1] = float("nan")


@caught_by("sound_sites_keep_their_share")
def a_sound_site_is_quarantined(record):
    only(region(record, "oslo")[0], "receipt")[-1]["refusal"] = "the hub has quarantined the site"


def add_to_matrices(record, times):
    replay = Replay(record, snapshot_version(record))
    delta = max(replay.deltas.keys() - replay.unjudged(), key=replay.factors.get)
    forged = replay.snapshot + times * replay.factors[delta] * replay.deltas[delta]
    record.matrices = forged.ravel().tolist()


@caught_by("matrices_match_a_replay")
def a_delta_is_applied_twice_to_matrices_only(record):
    add_to_matrices(record, 1)


@caught_by("matrices_match_a_replay")
def a_delta_is_dropped_from_matrices_only(record):
    add_to_matrices(record, -1)


@caught_by("not_stale")
def a_stale_delta_is_applied(record):
    delta = late_delta(record)
    for judgement in judgements_of(record, delta):
        judgement["base"] = record.judgements[delta].parent - record.scenario.max_staleness - 1


@caught_by("every_update_has_its_fate")
def an_update_is_never_settled(record):
    lines = site(record, "lima/0")
    lines.remove(only(lines, "fate")[1])


@caught_by("every_update_has_its_fate")
def a_site_is_told_another_verdict(record):
    only(site(record, "lima/0"), "fate")[1]["verdict"] = "refused_stale"


@caught_by("none_from_before_a_restore")
def work_outlives_a_restore(record):
    version = record.applied_in(late_delta(record))
    for entry in entries(record):
        if entry["version"] == version:
            entry["restores"] = 1


@caught_by("old_work_is_discounted")
def stale_work_gets_a_new_label(record):
    for lines in region(record, "lima"):
        for model in only(lines, "model"):
            model.update(version=0, digest=only(lines, "join")[0]["digest"])


def end_an_outage(record, gain=1, total=1):
    """In the version of a late delta, whose deltas all get a discount of a half."""
    version = record.applied_in(late_delta(record))
    for entry in entries(record):
        if entry["version"] == version:
            entry.update(outage=20, outer_rate=gain, outer_momentum=0)
            for one in entry["judgements"]:
                one.update(discount=0.5, limit=1, share=0.5 * total / len(entry["judgements"]))
    return version


@caught_by("outages_end_in_a_mean")
def the_gain_after_an_outage_undoes_a_discount(record):
    end_an_outage(record, gain=2)


@caught_by("outages_end_in_a_mean")
def the_shares_after_an_outage_undo_a_discount(record):
    end_an_outage(record, total=2)


@caught_by("no_loss_spike")
def the_loss_jumps_at_the_end_of_an_outage(record):
    ended_at = end_an_outage(record)
    for version in record.acknowledged:
        act(record, "loss", version=version, loss=2.5 if version >= ended_at else 2.0)


@caught_by("one_digest_per_version")
def a_site_gets_another_digest(record):
    only(site(record, "lima/0"), "model")[-1]["digest"] = "0" * 32


@caught_by("sites_never_go_back")
def a_restarted_site_gets_an_older_version(record):
    first, second = only(site(record, "oslo/2"), "join")
    second.update(version=first["version"], digest=first["digest"])


@caught_by("silent_sites_removed")
def a_paused_site_stays_a_member(record):
    for lines in region(record, "oslo"):
        for model in only(lines, "model"):
            model["members"] = [*model["members"], "oslo-1"]


@caught_by("slow_sites_kept")
def the_slow_site_is_removed(record):
    for lines in region(record, "oslo"):
        for model in only(lines, "model"):
            if model["t"] > record.begin + 30:
                model["members"] = [name for name in model["members"] if name != "oslo-0"]


@caught_by("slow_sites_kept")
def the_slow_site_is_removed_as_if_it_were_broken(record):
    the_slow_site_is_removed(record)
    for receipt in only(site(record, "oslo/0"), "receipt"):
        receipt["refusal"] = "the hub has quarantined the site"


@caught_by("sites_keep_running")
def a_site_fails(record):
    act(record, "exit", name="site:oslo/0", code=1, detail="it failed")


@caught_by("rounds_go_on")
def a_cut_off_region_stops_its_rounds(record):
    for lines in region(record, "tokyo"):
        drop(record, lines, "model", after_s=4)


@caught_by("regions_rejoin")
def a_hub_never_catches_up(record):
    drop(record, record.observers[record.scenario.regions[1]], "version", after_s=4)


@caught_by("regions_rejoin")
def a_hub_on_a_full_but_equal_link_never_catches_up_and_its_sites_are_told(record):
    a_hub_never_catches_up(record)
    for entry in entries(record):
        entry["step_bytes"] = 10**6
    for lines in region(record, "tokyo"):
        for fate in only(lines, "fate"):
            fate["verdict"] = "refused_stale"


@caught_by("regions_rejoin")
def a_hub_on_a_thin_link_gives_its_sites_one_sketch_and_no_more(record):
    a_hub_never_catches_up(record)
    for entry in entries(record):
        entry["step_bytes"] = 10**6
    for phase in record.history.during(record.begin, float("inf")):
        phase.conditions.links[1] = dataclasses.replace(phase.conditions.links[1], mbit_s=2)
    last = min(version for version, t in record.acknowledged.items() if t > record.begin + 16)
    for lines in region(record, "tokyo"):
        for model in only(lines, "model"):
            model["version"] = min(model["version"], last)


@caught_by("no_loss_spike")
def the_loss_jumps_at_the_rejoin(record):
    healed = record.begin + 12
    back = min(
        version
        for delta in record.kept
        if delta[0] == "1" and record.acknowledged[version := record.applied_in(delta)] > healed
    )
    for version in record.acknowledged:
        act(record, "loss", version=version, loss=2.5 if version >= back else 2.0)


@caught_by("hubs_keep_running")
def a_hub_crashes(record):
    act(record, "exit", name="hub:oslo", code=-6, detail="it crashed")


@caught_by("versions_go_on")
def versions_carry_no_new_work(record):
    for entry in entries(record):
        for judgement in entry["judgements"] if entry["t"] > record.begin + 4 else []:
            judgement["tokens"] = 0


@caught_by("within_budget")
def a_hub_overspends(record):
    for sample in record.wan[len(record.wan) // 2 :]:
        sample["regions"][2]["offered_in"] += 5.2e6


@caught_by("queues_bounded")
def a_queue_grows(record):
    record.wan[-1]["regions"][0]["queue_hist"]["4000"] = 10**6


@pytest.mark.parametrize(("forge", "check"), FORGERIES)
def test_a_falsified_record_is_caught(folder, forge, check):
    record = Record.load(folder)
    forge(record)
    without_cached_facts = dataclasses.replace(record)
    assert check in {violation["check"] for violation in violations_in(without_cached_facts)}


def striped(record, copies=3):
    """The same run, as if it had been on that many stripes."""
    regions = tuple(dataclasses.replace(r, stripes=copies) for r in record.scenario.regions)
    scenario = dataclasses.replace(record.scenario, regions=regions)
    return dataclasses.replace(record, scenario=scenario, marks=record.marks * copies, earlier={})


@pytest.mark.parametrize("factor", [0, 2])
@pytest.mark.parametrize("answered", [True, False])
def test_work_that_reaches_only_some_stripes_is_caught(folder, factor, answered):
    whole = Record.load(folder)
    update = whole.carried[late_delta(whole)][0]
    if not answered:
        lines = whole.sites[update.site]
        lines[:] = [line for line in lines if line not in update.receipts]
    record = striped(whole)
    assert not list(applied_exactly_once(record))
    for step in update.steps:
        record.marks[2 * len(whole.marks) + step["mark"]] *= factor
    assert "in the stripes" in next(applied_exactly_once(record))


def test_every_check_has_a_forgery():
    assert {forgery.values[1] for forgery in FORGERIES} == {check.__name__ for _, check in CHECKS}


def test_check_makes_the_same_report_again(folder):
    before = json.loads(folder.report_json.read_text())
    folder.report_json.unlink()
    assert lab("check", folder.root).returncode == 0
    assert json.loads(folder.report_json.read_text()) == before
    # The killed site may leave a round that can't be replayed.
    unchecked = [note for note in before["unchecked"] if "P2 in the matrices" not in note]
    assert (before["violations"], unchecked) == (
        [],
        ["P6's loss spike, since this model has no loss"],
    )


def test_missing_steps_lower_busy_and_refusals_lower_goodput(folder):
    record = Record.load(folder)
    real = figures_of(record, None)
    for lines in record.sites.values():
        lines[:] = [line for line in lines if line["event"] != "step" or line["step"] % 2]
    for entry in entries(record):
        for judgement in entry["judgements"]:
            judgement["verdict"] = (
                "refused_stale" if judgement["delta"][0] == "2" else judgement["verdict"]
            )
    forged = figures_of(dataclasses.replace(record), None)
    assert forged["busy"] == pytest.approx(real["busy"] / 2, rel=0.05)
    assert (real["worst_region_goodput"] > 0, forged["worst_region_goodput"]) == (True, 0)


def test_the_page_escapes_what_processes_said(folder):
    record = Record.load(folder)
    act(record, "exit", name="hub:oslo", code=1, detail="<script>alert(1)</script>")
    page = page_of(record, report_of(record, None))
    assert "&lt;script&gt;alert(1)" in page
    assert "<script" not in page
