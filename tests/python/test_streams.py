"""A stream's file is done only once versions hold all of its rows."""

from itertools import islice

import numpy as np
import pytest
from command import output
from headwater import Data
from local_run import step_until
from tally import Tally


def refusal(run, tally, rows):
    tally.site.before_update()
    tally.counts[next(rows)] = np.nan
    tally.site.step(4)
    step_until(lambda: np.isfinite(tally.counts).all(), lambda: tally.site.step(0))


def crash(run, tally, rows):
    tally.train(islice(rows, 5))
    run.crash()
    run.start()


def restore(run, tally, rows):
    site = tally.site
    step_until(lambda: site.progress.tokens == 8, lambda: site.step(0))
    output("pin", run.folder, version := str(site.version.number))
    tally.train(islice(rows, 2))
    step_until(lambda: site.progress.tokens == 16, lambda: site.step(0))
    output("restore", run.folder, version)
    step_until(lambda: site.progress.restored_at, lambda: site.step(0))


@pytest.mark.parametrize("fault", [refusal, crash, restore])
def test_a_fault_in_the_middle_of_a_file_loses_no_row(plain_run, fault):
    tally, files = Tally(plain_run, 120), np.arange(120).reshape(3, 40).tolist()
    rows = iter(tally.site.stream(Data("files", 3), files.__getitem__, 4))
    hit = tally.train(islice(rows, 2))[0] // 40
    fault(plain_run, tally, rows)
    tally.train(rows)
    assert np.flatnonzero(plain_run.exported()["counts"] < 0.01).tolist() == []
    if fault is not crash:  # The site hears of that while it reads later files.
        assert sum(row // 40 != hit for row in tally.trained) == 80


def test_a_file_with_a_skipped_step_is_trained_again(plain_run):
    tally = Tally(plain_run, 12)
    stream = tally.site.stream(Data("files", 1), lambda _: range(12), 4)
    next(rows := iter(stream))
    stream.give_back()
    assert tally.train(rows) == [*range(4, 12), *range(12)]


@pytest.mark.parametrize("lengths", [(8, 0), (0, 8, 0, 0), (0,)])
def test_empty_files_do_not_keep_a_pass_from_ending(plain_run, lengths):
    tally, files = Tally(plain_run, 8), Data("files", len(lengths), block=len(lengths))
    rows = tally.site.stream(files, lambda file: range(lengths[file]), 4)
    assert tally.train(rows) == [*range(sum(lengths))]
    assert not rows.remain()
    assert rows.passes_done == [1]
