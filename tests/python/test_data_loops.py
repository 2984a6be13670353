"""Loops that leave an iteration over the run's data, and begin another."""

from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest
from headwater import Data, HeadwaterError
from tally import Tally


def batches_of(tally):
    return tally.site.batches(Data("rows", 120), 4)


def stream_of(tally, size=4):
    return tally.site.stream(Data("files", 4), lambda file: range(30 * file, 30 * file + 30), size)


@pytest.mark.parametrize("make", [batches_of, stream_of])
def test_epochs_that_break_before_the_step_lose_and_repeat_nothing(plain_run, make):
    tally = Tally(plain_run, 120)
    batches = make(tally)
    assert len([*islice(batches, 9)]) == 9
    for _ in range(11):
        for number, batch in enumerate(batches):
            if number == 3:
                break
            tally.train([batch])
    assert sorted(tally.trained) == [*range(120)]
    assert batches.passes_done == [1]


@pytest.mark.parametrize("make", [batches_of, stream_of])
def test_a_step_may_accumulate_batches_of_two_epochs(plain_run, make):
    tally, held = Tally(plain_run, 120), []
    batches = make(tally)
    for _ in range(10):
        for batch in islice(batches, 3):
            held += batch
            if len(held) == 8:
                tally.train([held])
                held = []
    assert sorted(tally.trained) == [*range(120)]


def test_a_step_may_accumulate_batches_of_an_iteration_each(plain_run):
    tally = Tally(plain_run, 120)
    batches = batches_of(tally)
    for count in (1, 3, 3):
        tally.train([[index for _ in range(count) for index in next(iter(batches))]])
    assert len(set(tally.trained)) == 28


def test_a_look_through_other_batches_of_the_set_loses_nothing(plain_run):
    tally = Tally(plain_run, 120)
    next(iter(batches_of(tally)))
    assert sorted(tally.train(batches_of(tally))) == [*range(120)]


def test_a_stream_whose_last_batch_is_short_ends_with_the_pass(plain_run):
    tally = Tally(plain_run, 120)
    tally.train(rows := stream_of(tally, 7))
    assert rows.passes_done == [1]


def test_a_thread_may_not_read_a_stream_ahead(plain_run):
    tally = Tally(plain_run, 120)
    tally.site.step(0)
    with ThreadPoolExecutor(1) as pool, pytest.raises(HeadwaterError, match="another thread"):
        pool.submit(list, stream_of(tally)).result()
