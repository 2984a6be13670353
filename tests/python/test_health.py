"""A run's unit, its loss, and sites that send the same work, on real hubs."""

import json
import time

import headwater
import numpy as np
import pytest
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until
from open_site import OpenSite


class Walker:
    """Each step is random, by its seed."""

    def __init__(self, run, seed, tokens=100, loss=None, **options):
        self.weights, self.dice = np.ones(1024, np.float32), np.random.default_rng(seed)
        self.site = run.join(OpenSite, {"w": self.weights}, **options)
        self.tokens, self.loss = tokens, loss

    def step(self):
        self.weights += 0.001 * self.dice.standard_normal(1024, np.float32)
        if self.loss is not None:
            self.site.report_loss(self.loss)
        self.site.step(self.tokens)


def hubs_of(run):
    lines = headwater_command("status", run.folder, "--json").splitlines()
    return [json.loads(line) for line in lines]


def notes_of(run):
    return [note["text"] for note in hubs_of(run)[0]["cluster"]["notes"]]


def train(walkers, steps):
    goal = walkers[0].site.progress.steps + steps
    step_until(lambda: walkers[0].site.progress.steps >= goal, *(each.step for each in walkers))


@pytest.mark.parametrize(
    ("options", "own"), [({"tokens": None}, "steps"), ({"unit": "samples"}, "samples")]
)
def test_a_site_with_another_unit_is_stopped_before_it_sends_anything(any_run, options, own):
    first = Walker(any_run, 1)
    train([first], 1)
    other = Walker(any_run, 2, **options)
    assert other.site.progress.unit == "tokens"
    with pytest.raises(headwater.RefusedError, match=f"in {own}, but the run's unit is tokens"):
        other.step()
    other.site.leave(PATIENCE_S)
    assert not other.site.receipts


def test_of_two_units_that_start_together_one_is_stopped(run):
    walkers = [Walker(run, 1), Walker(run, 2, tokens=None, region="south")]
    with pytest.raises(headwater.RefusedError, match="the run's unit is"):
        step_until(lambda: False, *(each.step for each in walkers))


def test_status_names_sites_of_two_regions_that_send_the_same_work(run):
    twin, other = Walker(run, 1, name="a"), Walker(run, 2, name="b")
    train([twin, other], 10)
    assert not any("same work" in note for note in notes_of(run))
    late = Walker(run, 1, name="a", region="south")
    assert late.site.seed != twin.site.seed

    def is_named():
        train([late, twin, other], 50)
        return any("sites a of north and a of south send the same" in n for n in notes_of(run))

    step_until(is_named)


def test_the_loss_is_weighed_by_tokens_and_a_broken_site_is_named(run):
    walkers = [Walker(run, 1, 100, 2.0), Walker(run, 2, 300, 2.4), Walker(run, 3, 400, 1e4)]
    walkers.append(Walker(run, 4, 400, 3.0, region="south"))

    def has_settled():
        train(walkers, 30)
        north, south = hubs_of(run)
        found = [north["loss"], south["loss"], north["cluster"]["loss"]]
        names = [each["site"] for each in north["outliers"]]
        return found == pytest.approx([2.3, 3.0, 2.65], abs=0.15) and names == ["site-2"]

    step_until(has_settled)
    entries = map(json.loads, headwater_command("ledger", run.folder, "--json").splitlines())
    deltas = [delta for entry in entries for delta in entry["judgements"] if delta["outliers"]]
    assert deltas[-1]["outliers"][0]["loss"] == 1e4
    assert 0.0001 < deltas[-1]["size"] < 0.0011


def test_a_spike_on_all_sites_shows_in_status(run):
    walkers = [Walker(run, 1, loss=2.0), Walker(run, 2, loss=2.0, region="south")]
    step_until(lambda: walkers[0].site.version.number > 10, lambda: train(walkers, 40))
    assert hubs_of(run)[0]["cluster"]["spike"] is None
    good = walkers[0].site.version.number
    for each in walkers:
        each.loss = 6.0
    step_until(lambda: hubs_of(run)[0]["cluster"]["spike"], lambda: train(walkers, 10))
    assert hubs_of(run)[0]["cluster"]["spike"]["since_version"] > good
    assert "the loss has spiked" in headwater_command("status", run.folder)


def test_the_operator_accepts_a_loss_that_rose_on_purpose(run):
    walkers = [Walker(run, 1, loss=2.0), Walker(run, 2, loss=2.0, region="south")]
    step_until(lambda: walkers[0].site.version.number > 10, lambda: train(walkers, 40))
    for each in walkers:
        each.loss = 2.6

    def has_settled():
        return all(hub["loss"] == pytest.approx(2.6, abs=0.01) for hub in hubs_of(run))

    step_until(has_settled, lambda: train(walkers, 10))
    assert "`headwater accept-loss DIR`" in headwater_command("status", run.folder)
    headwater_command("accept-loss", run.folder)
    goal = walkers[0].site.version.number + 10
    step_until(lambda: walkers[0].site.version.number > goal, lambda: train(walkers, 40))
    assert not hubs_of(run)[0]["cluster"]["in_doubt"]


def test_status_doubts_the_versions_once_one_region_is_far_from_the_others(run):
    walkers = [Walker(run, 1, loss=2.0), Walker(run, 2, loss=2.0, region="south")]
    train(walkers, 100)
    assert "Sites report a loss of 2 on their own weights." in headwater_command(
        "status", run.folder
    )
    walkers[1].loss = 50.0
    step_until(lambda: hubs_of(run)[1]["far_loss"], lambda: train(walkers, 10))
    assert hubs_of(run)[0]["cluster"]["in_doubt"]
    assert "the loss in south is" in headwater_command("status", run.folder)


def test_the_last_good_version_stays_kept_while_a_spike_lasts(tmp_path):
    settings = LocalRun.PLAIN + "\ncheckpoint_every = 2\nhistory = 3"
    with LocalRun(tmp_path / "run", settings, regions=["north"]) as run:
        walker = Walker(run, 1, loss=2.0)

        def good():
            return (hubs_of(run)[0]["cluster"]["spike"] or {}).get("last_good_kept_version")

        def pass_versions(count):
            goal = walker.site.version.number + count
            step_until(lambda: walker.site.version.number >= goal, step_slowly)

        def step_slowly():
            """A spike of very many steps would be the new normal."""
            walker.step()
            time.sleep(0.02)

        train([walker], 40)
        pass_versions(20)
        walker.loss = 6.0
        step_until(good, step_slowly)
        pass_versions(4)
        named = good()
        pass_versions(80)
        assert good() == named
        assert len(json.loads(headwater_command("history", run.folder, "--json"))["kept"]) <= 3 + 2
        headwater_command("restore", run.folder, str(named))


def test_a_loss_must_be_one_number(any_run):
    with pytest.raises(headwater.HeadwaterError, match="one number"):
        Walker(any_run, 1).site.report_loss(np.ones(3))


def test_the_books_have_a_refused_update_and_the_record_the_dropped_steps(tmp_path, monkeypatch):
    monkeypatch.setenv("HEADWATER_RECORD", str(record := tmp_path / "record"))
    with LocalRun(tmp_path / "run", regions=["north"]) as run:
        weights, tokens = np.zeros(1024, np.float32), []
        site = run.join(OpenSite, {"w": weights})

        def step():
            weights[:] += 0.001
            tokens.append(100)
            site.step(100)

        step_until(lambda: site.receipts, step)
        weights[:] = np.nan
        step_until(lambda: np.isfinite(weights).all(), step)
        step()
        site.leave(PATIENCE_S)
        books = json.loads(headwater_command("members", run.folder, "--json"))
    events = [json.loads(line) for line in record.read_text().splitlines()]
    sent = {each["update"]: each["tokens"] for each in events if each["event"] == "update"}
    refused = sum(sent[receipt.last_update] for receipt in site.receipts if receipt.refusal)
    assert books["refused_tokens"] == refused > 0
    assert books["applied_tokens"] == sum(sent.values()) - refused
    assert sum(each["tokens"] for each in events if each["event"] == "step") == sum(tokens)
