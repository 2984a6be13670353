"""A running site's buffers are its own, and a version has a recent snapshot of them."""

import numpy as np
import pytest
from local_run import PATIENCE_S, LocalRun, step_until
from open_site import OpenSite
from safetensors.numpy import load_file


def join(run, region="north", **buffers):
    arrays = {"w": np.zeros(128, np.float32), **buffers}
    return run.join(OpenSite, arrays, buffers=list(buffers), region=region)


def pass_versions(site, *steps):
    version = site.version.number
    step_until(lambda: site.version.number > version + 3, *steps)


@pytest.mark.parametrize("region", ["north", "south"])
def test_a_version_has_the_mean_of_floats_and_the_largest_shares_integers(tmp_path, region):
    with LocalRun(tmp_path / "run", LocalRun.PLAIN.replace("0.1", "0.5")) as run:
        means, counts = np.zeros((2, 4), np.float32), np.zeros((2, 4), np.int64)
        small, large = (
            join(run, where, mean=mean, count=count)
            for where, mean, count in zip(["north", region], means, counts, strict=True)
        )
        means[:], counts[:] = [[1], [5]], [[10], [2**60 + 1]]

        def has_both():
            pass_versions(small, lambda: small.step(10), lambda: large.step(30))
            found = load_file(run.export())
            assert 0 <= found["mean"].min() == found["mean"].max() <= 5
            assert len(set(found["count"])) == 1 and found["count"][0] in (0, 10, 2**60 + 1)
            return 3 < found["mean"][0] < 4.9 and found["count"][0] == 2**60 + 1

        step_until(has_both)
        assert means[:, 0].tolist() == [1, 5] and counts[:, 0].tolist() == [10, 2**60 + 1]


def test_a_late_site_takes_the_runs_buffers_and_no_later_ones(run):
    firsts, lates = np.zeros((2, 3), np.float32)
    first = join(run, mean=firsts)
    firsts[:] = [-3, 0, 7]
    step_until(lambda: first.version.number > 3, first.step)
    late = join(run, mean=lates)
    firsts[:] = 9
    pass_versions(late, first.step, lambda: late.step(0))
    assert lates.tolist() == [-3, 0, 7]


@pytest.mark.parametrize("closed", [-np.inf, np.inf, np.nan, np.finfo(np.float32).min, -1e30])
def test_a_buffer_may_go_back_to_the_extreme_value_that_it_began_with(run, closed):
    gates = np.full(4, closed, np.float32)
    site = join(run, gates=gates)
    gates[1:] = 0
    pass_versions(site, site.step)
    gates[:3] = closed
    site.step()
    site.leave(PATIENCE_S)
    found = run.exported()["gates"]
    np.testing.assert_array_equal(found, gates)


@pytest.mark.parametrize("extreme", [np.inf, 2.0**100])
def test_an_extreme_value_has_no_part_in_the_mean_of_sites_buffers(run, extreme):
    lows = np.full((2, 2), extreme, np.float32)
    sites = [join(run, low=low) for low in lows]
    lows[0, 0] = lows[1, 1] = 5

    def has_both():
        pass_versions(sites[0], *(site.step for site in sites))
        found = {*run.exported()["low"].tolist()}
        assert found <= {5, extreme}
        return found == {5}

    step_until(has_both)


def test_a_counter_of_any_size_is_taken_and_a_huge_statistic_is_refused(run):
    count, mean = np.zeros(1, np.int64), np.zeros(1, np.float32)
    site = join(run, bytes=count, mean=mean)
    count += 2**60
    site.step(1)
    step_until(lambda: site.receipts, lambda: site.step(0))
    mean += 1e30
    site.step(1)
    step_until(lambda: len(site.receipts) > 1, lambda: site.step(0))
    assert [receipt.delta is None for receipt in site.receipts] == [False, True]


def test_a_table_of_integers_is_always_one_sites_whole_also_where_a_shard_ends(tmp_path):
    random, given = np.random.default_rng(0), {bytes(8000)}
    with LocalRun(tmp_path / "run", hub="") as run:
        tables = np.zeros((4, 1000), np.int64)
        sites = [join(run, x, t=t) for t, x in zip(tables, ["north", "south"] * 2, strict=True)]

        def step():
            for site, table in zip(sites, tables, strict=True):
                table[:] = random.integers(-(2**63), 2**63, 1000) >> random.integers(63, size=1000)
                given.add(own := table.tobytes())
                site.step(1)
                assert table.tobytes() == own

        for _ in range(5):
            pass_versions(sites[0], step)
            assert load_file(run.export())["t"].tobytes() in given - {bytes(8000)}
            (late := join(run, t=(taken := np.ones(1000, np.int64)))).close()
            assert taken.tobytes() in given, late.version


def test_a_lone_sites_buffers_stay_as_it_left_them_however_far_they_move(run):
    count, best = np.zeros(1, np.int64), np.full(1, 1e8, np.float32)
    site = join(run, count=count, best=best)
    count += 10**9
    best[0] = 0.01
    step_until(lambda: site.version.number >= 10, lambda: np.add(count, 1, out=count), site.step)
    site.leave(PATIENCE_S)
    exported = load_file(run.export())
    assert exported["count"] == count == 10**9 + site._steps
    assert exported["best"] == best == np.float32(0.01)


def test_the_next_snapshot_replaces_those_that_a_hub_has_lost(tmp_path):
    with LocalRun(tmp_path / "run", "beat = 30", regions=["north"]) as run:
        rows = np.zeros(300, np.float32)
        site = join(run, rows=rows)

        def fill():
            rows[site._steps % 300] += 1
            site.step()

        step_until(lambda: len(site.receipts) > 20, fill)
        run.crash()
        run.start()
        step_until(lambda: any(x.verdict == "refused_closed" for x in site.receipts), fill)
        fill()
        site.leave()
        assert run.exported()["rows"].sum() == rows.sum() == site._steps
