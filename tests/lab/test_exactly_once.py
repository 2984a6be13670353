"""Under each codec that hubs choose by themselves, no delta can be doubled or dropped unseen."""

import dataclasses
import re
from pathlib import Path

import pytest
from headwater_lab.checks import marks, noise, unchecked_in
from headwater_lab.checks.matrices import Replay
from headwater_lab.checks.weights import Weights, snapshot_version
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.record import Record, delta_parts
from lab_testing import passing_report

CODECS = {
    "lossless": "wan_bits=32,lan_bits=32",
    "8-bit": "wan_bits=8",
    "4-bit": "wan_bits=4,lan_bits=4",
    "entropy": "wan_bits=1.2",
}


@pytest.fixture(
    scope="module",
    params=[pytest.param(name, marks=pytest.mark.xdist_group(f"once-{name}")) for name in CODECS],
)
def run(request, tmp_path_factory):
    out = tmp_path_factory.mktemp("once")
    changes = ["duration_s=20", f'hub={{beat="fastest",{CODECS[request.param]}}}']
    changes += ["model.values=40_000"]
    scenario = Path(__file__).with_name("checked.toml")
    passing_report(out, "run", scenario, *(f"--set={change}" for change in changes))
    return request.param, RunFolder(out)


def quiet_in(record):
    """The discounts of the work from tokyo's cut. A quick machine refuses that as stale. A slow one
    makes fewer versions meanwhile, and applies it. A codec's noise is then taken back with no
    discount, so a fault must show there at the size that it has with none."""
    applied = [delta for delta, judgement in record.judgements.items() if judgement.applied]
    quiet = {
        delta: discount
        for delta in ([] if noise.is_lossless(record) else applied)
        if record.scenario.regions[delta_parts(delta)[0]].name == "tokyo"
        and (discount := record.judgements[delta].line["discount"]) <= 1 / 3
    }
    places = sorted(map(delta_parts, quiet))
    among = [each for each in applied if places and places[0] <= delta_parts(each) <= places[-1]]
    assert len(among) == len(quiet), "there was only one cut"
    return quiet


@pytest.mark.parametrize("times", [0, 2])
def test_the_marks_show_every_delta_or_report_it(run, times):
    codec, folder = run
    record = Record.load(folder)
    version = snapshot_version(record)
    weights, unjudged = Weights(record, version), set(marks.unjudged(record, version))
    assert bool(unjudged) == any("P2 in the marks" in note for note in unchecked_in(record))

    def caught(discounts):
        # Deltas have cells of their own, so all of them can be falsified in one record.
        forged = Record.load(folder)
        for delta, factor in weights.of_delta.items():
            for update in forged.carried.get(delta, []):
                size = factor / discounts.get(delta, 1) * update.receipts[0]["share"]
                for step in update.steps:
                    forged.marks[step["mark"]] += (times - 1) * size
        return re.findall(r"marks of delta (\S+)", " ".join(marks.applied_exactly_once(forged)))

    assert weights.of_delta
    assert weights.of_delta.keys() - caught({}) <= unjudged
    # A delta whose only site was killed before its receipt has nothing to be compared with.
    hidden, quiet = unjudged & record.carried.keys(), quiet_in(record)
    if quiet:
        hidden -= quiet.keys() & caught(quiet)
    assert len(hidden) <= (len(weights.of_delta) / 10 if codec == "4-bit" else 0)


@pytest.mark.parametrize("times", [0, 2])
def test_one_wrong_update_in_a_delta_does_not_pass_for_noise(run, times):
    record = Record.load(run[1])
    version, cells = snapshot_version(record), marks.Cells(record)
    weights, quiet = Weights(record, version), quiet_in(record)

    def is_caught(update):
        forged, marked = list(record.marks), [step["mark"] for step in update.steps]
        for cell in marked:
            forged[cell] += (times - 1) * weights.bounds(update)[0] / quiet.get(update.delta, 1)
        return bool(marks.Expectation(record, cells, version, forged).misfit(marked))

    updates = [update for delta in weights.of_delta for update in record.carried.get(delta, [])]
    caught = [update for update in updates if is_caught(update)]
    assert len(caught) > 0.9 * len(updates)
    # Nor may the many updates from the cut make up for others.
    found, made = (sum(x.delta not in quiet for x in each) for each in (caught, updates))
    assert found > 0.9 * made


def test_updates_lost_from_every_delta_do_not_pass_for_noise(run):
    record = Record.load(run[1])
    weights = Weights(record, snapshot_version(record))
    for lost in (each for updates in record.carried.values() for each in updates[::2]):
        for step in lost.steps:
            record.marks[step["mark"]] -= weights.bounds(lost)[0]
    assert "all of oslo's work" in " ".join(marks.applied_exactly_once(record))


@pytest.mark.parametrize("times", [0, 2])
def test_the_replay_of_matrices_shows_every_delta_or_reports_it(run, times):
    codec, folder = run
    record = Record.load(folder)
    replay = Replay(record, snapshot_version(record))
    applied, sound = [d for d, factor in replay.factors.items() if factor], replay.snapshot

    def is_caught(delta):
        replay.snapshot = sound + (times - 1) * replay.factors[delta] * replay.deltas[delta]
        return bool(replay.misfit(delta))

    unjudged = replay.unjudged()
    assert bool(unjudged) == any("P2 in the matrices" in note for note in unchecked_in(record))
    assert {delta for delta in applied if not is_caught(delta)} <= set(unjudged)
    assert len(unjudged) < len(applied) * (0.75 if codec == "entropy" else 0.5)


def test_hubs_that_whiten_fail_the_replay_of_plain_averaging(run):
    record = Record.load(run[1])
    hub = record.scenario.hub | {"outer_rate": 1.0}
    record.scenario = dataclasses.replace(record.scenario, hub=hub)
    assert list(Replay(record, snapshot_version(record)).misfits())
