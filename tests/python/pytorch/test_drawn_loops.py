"""A site sends exactly its counted steps and announced edits, on all of its ranks alike."""

from functools import partial

import drawn_loop
import headwater
import pytest
from local_run import output_of
from loops import exported


def assert_exact(run, edits):
    for name, values in exported(run).items():
        if expected := {"cells": 1, "edits": edits}.get(name.partition(".")[2]):
            found = ((values - 1) / drawn_loop.RATE).tolist()
            assert found == pytest.approx([expected] * len(found), abs=0.1), name


@pytest.mark.parametrize("seed", range(12))
def test_the_export_has_each_sample_and_each_edit_once(plain_run, device, seed):
    job = drawn_loop.Job(partial(plain_run.join, headwater.join), seed, device)
    assert_exact(plain_run, job.run())


@pytest.mark.parametrize("seed", range(4))
def test_the_same_holds_for_each_stage_of_a_pipeline(plain_run, seed):
    launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    ranks = plain_run.python(*launcher, "--nproc-per-node=2", drawn_loop.__file__, str(seed))
    assert_exact(plain_run, int(output_of(ranks).split()[-1]))
