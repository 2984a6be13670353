"""Sites whose rows differ only by rounding share a set, and no other sites do."""

import numpy as np
import pytest
from command import objects
from headwater import Data
from known_bug import known_bug
from tally import Tally


def sets_after(run, *all_rows):
    for rows in all_rows:
        Tally(run, 1).site.batches(Data.of(rows), 1)
    return len(objects("data", run.folder))


def random_rows(random):
    shape = random.integers(2, 200), *random.integers(1, 30, random.integers(3))
    return (random.normal(size=shape) * 10.0 ** random.integers(-9, 4)).astype(
        random.choice(["f4", "f8"])
    )


def rounded_otherwise(rows, random):
    return rows + random.integers(-2, 3, rows.shape).astype(rows.dtype) * np.spacing(rows)


def test_rows_that_were_rounded_otherwise_are_one_set_and_changed_ones_are_not(run):
    site, sets = Tally(run, 1).site, 0
    for seed in range(6):
        rows = random_rows(random := np.random.default_rng(seed))
        changed = rows.copy()
        changed.flat[random.integers(rows.size)] += np.abs(rows).mean() / 4
        for each, is_new in [
            (rows, True),
            (rounded_otherwise(rows, random), False),
            (changed, True),
            (rows * 1.001, True),
            (rows[::-1], True),
        ]:
            site.batches(Data.of(each), 1).close()
            sets += is_new
        assert len(objects("data", run.folder)) == sets, seed


def test_a_site_goes_on_with_the_pass_of_one_that_rounds_otherwise(run):
    rows = (random := np.random.default_rng(0)).normal(size=(40, 9)).astype(np.float32)
    first, second = Tally(run, 40), Tally(run, 40)
    first.train([next(iter(first.site.batches(Data.of(rows), 8)))])
    first.site.leave()
    second.train(second.site.batches(Data.of(rounded_otherwise(rows, random)), 8))
    assert sorted(first.trained + second.trained) == [*range(40)]


def test_the_order_within_a_set_of_tags_is_no_content(run):
    assert [*{0, 8}] != [*{8, 0}]
    assert sets_after(run, [{"tags": {0, 8}}], [{"tags": {8, 0}}], [{"tags": {8, 1}}]) == 2


def test_large_whole_numbers_and_precise_ones_count_exactly(run):
    ids, times = np.arange(50, dtype=np.float32) + 1e7, np.arange(50) + 1.7e9 + 0.5
    assert sets_after(run, ids, ids + 1, times, times + 1) == 4


def test_a_second_set_of_one_name_and_size_is_remarked_on(run, caplog):
    assert sets_after(run, [1, 2, 3], [1, 2, 4]) == 2
    assert caplog.text.count('already has a data set "data"') == 1


def test_likeness_is_the_same_in_every_release():
    outline, sketch = Data.of([{"x": np.arange(n) / 3, "y": n / 7} for n in range(9)]).likeness
    assert outline.hex() == "5346f79b52e00dcb482f14913e935c20"
    assert sketch[:2] == pytest.approx((-267479365134.26, -1402360556884.01), abs=0.1)


def test_rows_in_another_order_are_the_same_set(run):
    sets = sets_after(run, [1, 2, 3], [3, 2, 1])
    with known_bug("sites would need each other's order"):
        assert sets == 1


def test_large_sets_that_differ_in_one_row_are_two_sets(run):
    rows = np.arange(100_000)
    sets = sets_after(run, rows, np.where(rows == 417, 0, rows))
    with known_bug("only some rows are read"):
        assert sets == 2
