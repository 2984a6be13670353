"""`headwater restore --rewind` takes the run's steps and tokens back with the weights."""

import numpy as np
from command import objects, output
from headwater.clock import Clock, Reading
from local_run import LocalRun, step_until
from open_site import OpenSite


def test_a_sites_schedule_goes_back_with_the_run_and_forward_with_the_undo(tmp_path):
    with LocalRun(tmp_path, f"{LocalRun.QUICK}\ncheckpoint_every = 100") as run:
        weights = np.zeros(512, np.float32)
        site = run.join(OpenSite, {"w": weights})

        def step():
            site.catch_up()
            weights[:] += 1e-3
            site.step(10)

        def is_at(version):
            [kept] = (
                k for k in objects("history", run.folder)[0]["kept"] if k["version"] == version
            )
            now = site.progress
            return (now.steps, now.tokens, now.undone_steps) == (
                round(kept["steps"]),
                kept["tokens"],
                0,
            )

        step_until(lambda: site.version.number >= 3, step)
        output("pin", run.folder, 3)
        later = site.catch_up() + 400
        step_until(lambda: site.progress.steps > later, step)
        step_until(lambda: all(receipt.verdict != "pending" for receipt in site.receipts))
        before = site.catch_up()

        said = output("restore", run.folder, 3, "--rewind")
        assert "counts its steps and tokens from version 3" in said
        step_until(lambda: site.progress.rewinds == 1)
        assert is_at(3)
        assert site.progress.steps <= site.catch_up() < before

        undo = int(said.split("restore version ")[1].split(".")[0])
        output("restore", run.folder, undo)
        step_until(lambda: site.progress.rewinds == 2)
        assert is_at(undo)
        assert site.catch_up() > later


def test_steps_that_a_site_made_alone_before_a_rewind_dont_put_it_ahead():
    clock = Clock(Reading(300, 0, 0))
    assert clock.read(Reading(300, 400, 0)) == 700
    for step in range(100):
        known = step // 10 * 10
        judged = 400 + known if known else 0  # Dropped steps get no fate of their own.
        assert clock.read(Reading(200 + known, 400 + step, judged, rewinds=1)) == 200 + step


def test_a_late_undo_of_a_rewind_takes_that_versions_steps(tmp_path):
    with LocalRun(tmp_path, f"{LocalRun.QUICK}\ncheckpoint_every = 100", regions=["north"]) as run:
        weights = np.zeros(512, np.float32)
        site = run.join(OpenSite, {"w": weights})
        step = lambda: np.add(weights, 1e-3, out=weights), lambda: site.step(10)
        step_until(lambda: site.version.number >= 3, *step)
        output("pin", run.folder, 3)
        step_until(lambda: site.version.number >= 6, *step)
        step_until(lambda: all(receipt.verdict != "pending" for receipt in site.receipts))
        beyond = site.progress.steps + 100
        said = output("restore", run.folder, 3, "--rewind")
        step_until(lambda: site.progress.rewinds == 1)
        step_until(lambda: site.progress.steps > beyond, *step)
        output("restore", run.folder, said.split("restore version ")[1].split(".")[0])
        [hub] = objects("status", run.folder)
        step_until(lambda: site.version.number > hub["version"] + 1, *step)
        assert site.progress.rewinds == 2
