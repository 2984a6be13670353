"""A site that miscounts its tokens, on real hubs."""

import json
import subprocess
import time
from contextlib import nullcontext

import pytest
from headwater import Data
from known_bug import known_bug
from local_run import HEADWATER, PATIENCE_S, LocalRun, headwater_command, step_until
from test_health import Walker, hubs_of

ODD = "odd.1"


def pass_versions(walkers, count):
    goal = walkers[0].site.version.number + count
    step_until(
        lambda: walkers[0].site.version.number >= goal,
        *(each.step for each in walkers),
        lambda: time.sleep(0.01),
    )


def books_of(run, site):
    rows = map(json.loads, headwater_command("members", run.folder, "--json").splitlines())
    return next(row for row in rows if row["site"] == site)


def reason_of(run, region, site):
    hub = next(hub for hub in hubs_of(run) if hub["region"] == region)
    return "".join(each["reason"] for each in hub.get("sites", ()) if each["name"] == site)


def test_a_jump_counts_at_the_earlier_figure_through_restarts_of_the_hubs_and_the_site(tmp_path):
    with LocalRun(tmp_path / "run") as run:
        sound, odd = Walker(run, 1), Walker(run, 2, region="south", name="odd")
        pass_versions([odd, sound], 20)
        odd.tokens *= 128
        pass_versions([odd, sound], 10)
        assert "absurd jump" in reason_of(run, "south", "odd")
        run.crash()
        run.start()
        pass_versions([odd, sound], 10)
        odd.site.leave(PATIENCE_S)
        odd = Walker(run, 3, odd.tokens, region="south", name="odd")
        pass_versions([odd, sound], 10)
        odd.site.leave(PATIENCE_S)
        books = books_of(run, "odd")
        assert books["applied_tokens"] == 100 * books["applied_steps"]
        assert sound.site.progress.tokens < 3 * books["applied_tokens"]


def test_steps_that_a_regions_only_site_never_made_are_not_counted(tmp_path):
    with LocalRun(tmp_path / "run") as run:
        sound, odd = Walker(run, 1), Walker(run, 2, region="south", name="odd")
        pass_versions([odd, sound], 20)
        real_step = odd.step

        def step():
            real_step()
            for _ in range(127):
                odd.site.step(odd.tokens)

        odd.step = step
        pass_versions([odd, sound], 40)
        for walker in (odd, sound):
            walker.site.leave(PATIENCE_S)
        made = books_of(run, "site-0")
        assert books_of(run, "odd")["applied_tokens"] < 4 * made["applied_tokens"]
        assert sound.site.progress.steps < 4 * made["applied_steps"]


def test_a_miscount_from_the_first_step_is_named_and_its_cap_outlasts_a_restart(tmp_path):
    with LocalRun(tmp_path / "run") as run:
        walkers = [Walker(run, 1), Walker(run, 2, 10**9, region="south", name=ODD)]

        def says(text):
            step_until(
                lambda: text in reason_of(run, "south", ODD), lambda: pass_versions(walkers, 3)
            )

        says("where a typical site has")
        site = ["--region=south", f"--site={ODD}"]
        headwater_command("cap", run.folder, *site, "--tokens-s=1")
        headwater_command("cap", run.folder, *site, "--tokens-s=5000")
        says("is capped at 5000")
        run.crash()
        run.start()
        says("is capped at 5000")
        pass_versions(walkers, 10)
        before = books_of(run, ODD)["applied_tokens"]
        pass_versions(walkers, 10)
        assert 0 < books_of(run, ODD)["applied_tokens"] - before < 10**9
        headwater_command("uncap", run.folder, *site)
        says("headwater cap")


def test_a_site_below_its_cap_loses_no_token_of_its_first_update(tmp_path):
    run = LocalRun(tmp_path / "run", regions=["north"])
    headwater_command("cap", run.folder, "--region=north", "--site=only", "--tokens-s=1e9")
    with run:
        only = Walker(run, 1, name="only")
        pass_versions([only], 3)
        assert "is capped" in reason_of(run, "north", "only")
        only.site.leave(PATIENCE_S)
        books = books_of(run, "only")
        assert books["applied_tokens"] == 100 * books["applied_steps"]


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_site_that_counts_each_token_eight_times_is_booked_at_its_samples_count(
    tmp_path, is_declared
):
    with LocalRun(tmp_path / "run") as run:
        if is_declared:
            headwater_command("recipe", run.folder, "--sample-tokens=25")
        walkers = [Walker(run, 1), Walker(run, 2, 8 * 100, region="south", name="odd")]
        batches = [iter(each.site.batches(Data("rows", 10**6), 4)) for each in walkers]

        def step():
            for walker, own in zip(walkers, batches, strict=True):
                with walker.site.training(next(own)):
                    walker.step()

        step_until(lambda: walkers[1].site.version.number > 10, step)
        assert ("at most 25 each" in reason_of(run, "south", "odd")) == is_declared
        for walker in walkers:
            walker.site.leave(PATIENCE_S)
        sound, odd = (books_of(run, each.site.name) for each in walkers)
        assert sound["applied_tokens"] == 100 * sound["applied_steps"]
        with nullcontext() if is_declared else known_bug("no hub knows how long a sample is"):
            assert odd["applied_tokens"] == 100 * odd["applied_steps"]


def test_a_runs_only_site_may_grow_its_batch_at_once(tmp_path):
    with LocalRun(tmp_path / "run", regions=["north"]) as run:
        only = Walker(run, 1, name="only")
        pass_versions([only], 20)
        step_until(lambda: all(each.verdict != "pending" for each in only.site.receipts))
        only.tokens *= 128
        pass_versions([only], 10)
        only.site.leave(PATIENCE_S)
        books = books_of(run, "only")
        assert books["applied_tokens"] > 10 * 100 * books["applied_steps"]


@pytest.mark.parametrize(
    ("words", "error"),
    [
        ("cap --region=west --site=a --tokens-s=1", "west"),
        ("cap --region=north --site=\x01 --tokens-s=1", "can't be a site's name"),
        ("cap --region=north --site=a --tokens-s=0", "from 0.001 to 1e15"),
        ("cap --region=north --site=a --tokens-s=nan", "--tokens-s"),
        ("uncap --region=north --site=a", 'site "a" has no cap'),
    ],
)
def test_a_bad_cap_changes_nothing(tmp_path, words, error):
    file = LocalRun(tmp_path / "run").folder / "cluster.toml"
    before = file.read_text()
    verb, *options = words.split()
    done = subprocess.run(
        [HEADWATER, verb, file.parent, *options], capture_output=True, text=True, check=False
    )
    assert done.returncode != 0
    assert error in done.stderr
    assert file.read_text() == before
