"""Open bugs of a Trainer that takes the run's data."""

import pytest
from headwater import Data
from known_bug import known_bug
from local_run import LocalRun, step_until
from loops import Climber
from test_trainer import LENGTH, Job


def test_the_schedule_ends_with_the_last_pass(plain_run):
    job = Job(plain_run, 80, options={"data": Data("rows", 80, passes=1)}, max_steps=20).train()
    with known_bug("a site doesn't hear how much of a pass is done"):
        assert job.rates[-1] == pytest.approx(job.rates[0] / 10)


def test_a_trainer_that_others_have_outrun_ends_well_and_its_receipt_says_stale(tmp_path):
    def let_another_finish(*_, **__):
        with (other := Climber(run, tokens_per_step=8 * LENGTH)).site:
            step_until(lambda: other.site.version.number > 45, lambda: other.climb(1))
        job.callback._last_step = other.site.progress.steps + 1
        job.trainer.control.should_training_stop = True

    with LocalRun(tmp_path / "run", LocalRun.QUICK, regions=["north"]) as run:
        job = Job(run, max_steps=100)
        job.on_step_end = let_another_finish
        job.train()
    assert job.callback.site.receipts[-1].is_stale
