"""Sites whose rows differ only by rounding share a set, and no other sites do."""

import dataclasses

import numpy as np
import pytest
from command import objects
from headwater import Data, RefusedError
from headwater.samples import content
from known_bug import known_bug
from tally import Tally


def sets_after(run, *all_rows):
    for number, rows in enumerate(all_rows):
        Tally(run, 1).site.batches(Data.of(rows, f"set {number}"), 1)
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
    for rows in [1, 2, 3], [4, 5, 6]:
        Tally(run, 1).site.batches(Data.of(rows), 1)
    assert len(objects("data", run.folder)) == 2
    assert caplog.text.count('already has a data set "data"') == 1


def test_likeness_is_the_same_in_every_release():
    outline, sketch, survey = Data.of(
        [{"x": np.arange(n) / 3, "y": n / 7} for n in range(9)]
    ).likeness
    assert outline.hex() == "5346f79b52e00dcb482f14913e935c20"
    assert sketch[:2] == pytest.approx((-267479365134.26, -1402360556884.01), abs=0.1)
    assert survey[:9].hex() == "0943a76db8e01b01ca"


def packed(tokens, width, skipped=0):
    return [{"input_ids": tokens[at : at + width].tolist()} for at in range(skipped, 6000, width)]


TOKENS, NUMBERS = np.random.default_rng(0).integers(0, 500, (2, 6000)), np.arange(100_000)
COPIES = {
    "another order": ([1, 2, 3], [3, 2, 1]),
    "one other row": (NUMBERS, np.where(NUMBERS == 417, 0, NUMBERS)),
    "one other float": (NUMBERS / 7, np.where(NUMBERS == 417, 0, NUMBERS / 7)),
    "two exchanged rows": (-NUMBERS, -np.r_[NUMBERS[:417], 418, 417, NUMBERS[419:]]),
    "fewer rows": ([f"text {n}" for n in range(500)], [f"text {n}" for n in range(3, 500)]),
    "packed from another place": (packed(TOKENS[0], 16), packed(TOKENS[0], 16, 21)),
    "packed to another width": (packed(TOKENS[1], 16), packed(TOKENS[1], 100)),
}


def test_a_copy_that_differs_is_refused_until_it_has_a_name(run):
    for name, (rows, copy) in COPIES.items():
        with Tally(run, 1).site as first, Tally(run, 1).site as second:
            first.batches(Data.of(rows, name), 1)
            sets = len(objects("data", run.folder))
            with pytest.raises(RefusedError, match=r"another copy.*headwater\.Data\("):
                second.batches(Data.of(copy, name, passes=2), 1)
            assert [each["passes"] for each in objects("data", run.folder)] == [1] * sets, name
            assert next(iter(second.batches(Data(f"own {name}", len(copy)), 1)))


def test_unrelated_sets_need_no_names_though_they_have_the_same_masks_and_prompt(run):
    def rows_of(seed):
        random = np.random.default_rng(seed)
        texts = (np.r_[TOKENS[1, :300], random.integers(0, 500, 12)] for _ in range(200 + seed))
        return [{"ids": each, "flags": random.integers(0, 2, 3000)} for each in texts]

    for seed in range(3):
        Tally(run, 1).site.batches(Data.of(rows_of(seed)), 1)
    assert len(objects("data", run.folder)) == 3


def test_a_name_stands_for_one_size(run):
    Tally(run, 1).site.batches(Data("web", 1999), 1)
    with pytest.raises(RefusedError, match=r"of 1999 samples, and this site's 1997"):
        Tally(run, 1).site.batches(Data("web", 1997), 1)


def test_a_set_that_is_too_large_to_read_is_refused_in_another_order_and_size(run, monkeypatch):
    monkeypatch.setattr(content, "HEAD", 1000)
    monkeypatch.setattr(content, "WHOLE", 10_000)
    for _ in range(2):
        Tally(run, 1).site.batches(Data.of(NUMBERS), 1)
    for copy in NUMBERS[::-1], NUMBERS[:7:-1]:
        with pytest.raises(RefusedError, match="another copy"):
            Tally(run, 1).site.batches(Data.of(copy), 1)
    Tally(run, 1).site.batches(Data.of(NUMBERS[:7:-1], "other"), 1)


def test_a_set_of_an_earlier_release_keeps_its_key_and_its_done_samples(run):
    data = Data.of(np.arange(40))
    first, second = Tally(run, 40), Tally(run, 40)
    earlier = dataclasses.replace(data, likeness=data.likeness._replace(survey=b""))
    first.train([next(iter(first.site.batches(earlier, 8)))])
    first.site.leave()
    second.train(second.site.batches(data, 8))
    assert sorted(first.trained + second.trained) == [*range(40)]


def test_a_set_of_an_earlier_release_is_compared_in_every_row(run):
    data = Data.of(NUMBERS)
    earlier = dataclasses.replace(data, likeness=data.likeness._replace(survey=b""))
    Tally(run, 1).site.batches(earlier, 1)
    with (
        known_bug("its first site made no survey", pytest.fail.Exception),
        pytest.raises(RefusedError),
    ):
        Tally(run, 1).site.batches(Data.of(COPIES["one other row"][1]), 1)


@pytest.mark.parametrize("kind", ["u2", "f4", "c8", "?"])
def test_an_array_has_the_survey_of_the_list_of_its_rows(kind):
    rows = (np.arange(6000).reshape(200, 5, 6) / 3).astype(kind)
    assert Data.of(rows).likeness == Data.of([*rows]).likeness


def test_a_row_that_cannot_be_read_does_not_keep_a_site_out():
    class Rows(list):
        def __getitem__(self, index):
            return 1 // (index - unread) + index

    unread = 5000 * 6181 % 10_000  # The digest's rows lie at that stride, and end before.
    assert Data.of(Rows(NUMBERS[:10_000])).likeness.survey
