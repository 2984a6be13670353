"""A buffer stays within the values that sites gave it, under the default settings."""

import itertools

import numpy as np
import pytest
from headwater import ArraySite
from local_run import PATIENCE_S, LocalRun, step_until
from safetensors.numpy import load_file


def join(run, region="north", first=1.0):
    arrays = {"w": np.zeros(128, np.float32), "state_var": np.full(4, first, np.float32)}
    return run.join(ArraySite, arrays, buffers=["state_var"], region=region), arrays["state_var"]


@pytest.mark.parametrize("region", ["north", "south"])
@pytest.mark.parametrize("value", [10, 0, -3])
def test_a_value_that_two_sites_set_one_after_the_other_is_not_added_up(tmp_path, region, value):
    with LocalRun(tmp_path / "run", hub="") as run:
        (early, first), (late, second) = join(run), join(run, region)
        first[:2] = second[1:3] = value
        early.step(1)
        early.leave(PATIENCE_S)
        assert run.exported()["state_var"].tolist() == [value, value, 1, 1]
        step_until(lambda: second[0] != 1, lambda: late.step(1))
        late.leave(PATIENCE_S)
        assert second.tolist() == run.exported()["state_var"].tolist() == [value] * 3 + [1]


def test_a_counter_of_any_size_is_taken_and_a_huge_statistic_is_refused(run):
    arrays = {"w": np.zeros(1, np.float32), "bytes": np.zeros(1, np.int64)}
    arrays["mean"] = np.zeros(1, np.float32)
    site = run.join(ArraySite, arrays, buffers=["bytes", "mean"])
    arrays["bytes"] += 2**60
    site.step(1)
    step_until(lambda: site.receipts, lambda: site.step(0))
    arrays["mean"] += 1e30
    site.step(1)
    step_until(lambda: len(site.receipts) > 1, lambda: site.step(0))
    assert [receipt.delta is None for receipt in site.receipts] == [False, True]


def test_a_value_that_sites_of_unequal_paces_keep_overwriting_never_overshoots(tmp_path):
    with LocalRun(tmp_path / "run", hub="") as run:
        loops = [(*join(run, region), every) for region in ("north", "south") for every in (1, 4)]
        turns = iter(range(10**6))

        def step():
            turn = next(turns)
            for site, buffer, every in loops:
                if turn % every == 0:
                    assert 1 <= buffer.min() <= buffer.max() <= 5
                    buffer[:] = 5 if turn // 20 % 2 else 1
                    site.step(every)

        step_until(lambda: loops[0][0].version.number >= 30, step)
        for site, buffer, _ in loops:
            buffer[:] = 3
            site.step(1)
        for site, _, _ in loops:
            site.leave(PATIENCE_S)
        assert all(1 <= each <= 5 for each in run.exported()["state_var"])


def test_an_integer_is_always_one_that_a_site_gave_it(tmp_path):
    """Its three floats must all come from one writer, in a version also where a shard ends."""
    random, given = np.random.default_rng(0), {0}
    in_one_shard = 3 * np.arange(1000) % 1024 < 1022  # Sites hear of each shard when it comes.
    with LocalRun(tmp_path / "run", hub="") as run:
        tables = [np.zeros(1000, np.int64) for _ in range(5)]
        sites = [
            run.join(ArraySite, {"w": np.zeros(1, "f"), "t": t}, buffers=["t"], region=region)
            for t, region in zip(tables, ["north", "south"] * 2 + ["north"], strict=True)
        ]

        def step():
            for site, table in zip(sites, tables, strict=True):
                if site is not sites[-1]:
                    value = int(random.integers(-(2**62), 2**62)) >> int(random.integers(63))
                    table[random.random(1000) < 0.1] = value
                    given.add(value)
                site.step(1)
                assert given >= set(table[in_one_shard].tolist())

        step_until(lambda: sites[0].version.number >= 30, step)
        for site in sites:
            site.leave(PATIENCE_S)
        exported = set(load_file(run.export())["t"].tolist())
        assert given >= exported and len(exported) > 4


def test_a_lone_sites_buffers_stay_as_it_left_them_however_far_they_move(run):
    arrays = {"w": np.zeros(1, "f"), "count": np.zeros(1, np.int64), "best": np.full(1, 1e8, "f")}
    site = run.join(ArraySite, arrays, buffers=["count", "best"])
    arrays["count"] += 10**9
    arrays["best"][0] = 0.01
    counts = itertools.count(10**9 + 1)

    def step():
        arrays["count"] += 1
        site.step(1)
        assert (arrays["count"][0], arrays["best"][0]) == (next(counts), np.float32(0.01))

    step_until(lambda: site.version.number >= 10, step)
    site.leave(PATIENCE_S)
    exported = load_file(run.export())
    assert (exported["count"], exported["best"]) == (arrays["count"], arrays["best"])
