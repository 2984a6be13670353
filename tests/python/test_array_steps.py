"""What a NumPy loop says about its steps, and what is refused if it doesn't."""

import time

import headwater
import numpy as np
import pytest
from headwater import ArraySite, Data
from local_run import PATIENCE_S
from open_site import OpenSite


def filled(value):
    return np.full(300, value, np.float32)


def end_step(site):
    site.step(arrays=site._arrays, decay=0)


@pytest.mark.parametrize("missing", ["before_update", "arrays", "decay"])
def test_a_step_that_leaves_out_a_statement_is_refused_and_not_sent(plain_run, missing):
    weights = filled(1)
    site = plain_run.join(ArraySite, {"w": weights})
    site.before_update()
    weights += 1
    end_step(site)
    if missing != "before_update":
        site.before_update()
    weights *= 0.25
    stated = {"arrays": {"w": weights}, "decay": 0.75}
    with pytest.raises(headwater.HeadwaterError, match=r"before_update\(\).*arrays=.*decay="):
        site.step(7, **{key: each for key, each in stated.items() if key != missing})
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(2)


@pytest.mark.parametrize("key", ["w", "tied", "mean"])
@pytest.mark.parametrize("new", [np.copy, np.flip, list, lambda each: each[1:], lambda _: None])
def test_a_loop_that_rebinds_an_array_is_stopped_though_it_keeps_the_old_one(run, key, new):
    arrays = dict.fromkeys(["w", "tied"], filled(1)) | {"mean": filled(1)}
    site = run.join(ArraySite, arrays, buffers=["mean"])
    site.before_update()
    with pytest.raises(headwater.HeadwaterError, match=f"was given as '{key}'"):
        site.step(arrays=arrays | {key: new(arrays[key])}, decay=0)


def test_a_step_may_give_new_views_of_its_arrays_but_no_further_array(plain_run):
    flat = filled(1)
    site = plain_run.join(ArraySite, {"w": flat[:100]})
    site.before_update()
    flat += 1
    with pytest.raises(headwater.HeadwaterError, match="arrays= has 'v'"):
        site.step(arrays={"w": flat[:100], "v": flat[100:]}, decay=0)
    site.step(arrays={"w": flat[:100]}, decay=0)
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(2)


def test_a_loop_that_takes_samples_must_say_when_a_merge_may_come(run):
    site = run.join(ArraySite, {"w": filled(1)})
    with pytest.raises(headwater.HeadwaterError, match="merge_early=True"):
        site.batches(Data("rows", 8), 4)
    with pytest.raises(headwater.HeadwaterError, match="merge_early=True"):
        site.stream(Data("files", 8), range, 4)


class Walker:
    """Each step raises every weight by 0.001, give or take five times that."""

    def __init__(self, run):
        self.random = np.random.default_rng(0)
        self.weights, self.sum = filled(1), filled(1)
        self.site = run.join(OpenSite, {"w": self.weights})
        self.sum[:] = self.weights

    def walk(self, steps, rate=0.001):
        for _ in range(steps):
            step = self.random.normal(rate, 5 * rate, 300).astype(np.float32)
            self.weights += step
            self.sum += step
            self.site.step()
            time.sleep(0.003)


def exported_weights(run):
    return np.frombuffer(run.export().read_bytes()[-1200:], np.float32)


@pytest.mark.parametrize("begin", ["before_update", "begin_again", None])
@pytest.mark.parametrize("place", [7, slice(None)], ids=["edit", "load"])
def test_a_change_between_steps_is_undone_and_stops_the_loop(plain_run, begin, place):
    weights = filled(1)
    site = plain_run.join(ArraySite, {"w": weights})
    site.before_update()
    weights += 1
    end_step(site)
    weights[place] = 0
    with pytest.raises(headwater.HeadwaterError, match="'w' was changed between one step and"):
        if begin:
            getattr(site, begin)()
        site.step(int(bool(begin)), arrays={"w": weights}, decay=0)
    assert weights == pytest.approx(2)
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(2)


def test_a_step_that_is_given_up_keeps_its_writes_to_buffers(run):
    weights, mean = filled(1), filled(1)
    site = run.join(ArraySite, {"w": weights, "mean": mean}, buffers=["mean"])
    mean[7] = 2
    site.before_update()
    weights[8] = mean[8] = 2
    site.begin_again()  # As for a bad batch.
    assert (weights[8], mean[7], mean[8]) == (1, 2, 2)


def test_a_checkpoint_is_undone_with_a_warning_and_erases_no_later_write(run, caplog):
    def start(steps):
        arrays = {"w": filled(1), "table": filled(0)}
        site = run.join(ArraySite, arrays, buffers=["table"])
        train(site, arrays, steps)
        return site, arrays

    def train(site, arrays, steps):
        for _ in range(steps):
            site.before_update()
            arrays["w"] += 2**-8
            end_step(site)

    other, theirs = start(1)
    theirs["table"][:] = 7
    train(other, theirs, 1)
    other.leave(PATIENCE_S)
    site, own = start(0)
    own["w"][:], own["table"][:] = 0.5, 0
    train(site, own, 1)
    site.leave(PATIENCE_S)
    assert (run.exported()["table"] == 7).all() and run.exported()["w"].min() > 1
    assert "'w' was changed before the first step" in caplog.text


@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_loop_whose_steps_never_reach_its_arrays_is_told(run, caplog, is_in_place):
    weights = first = filled(1)
    site = run.join(ArraySite, {"w": first})
    for _ in range(16):
        site.before_update()
        weights = np.add(weights, 1, out=weights if is_in_place else None)
        end_step(site)
    site.leave()
    assert ("16 steps have changed no parameter" in caplog.text) != is_in_place


@pytest.mark.parametrize("earlier_steps", [0, 3])
@pytest.mark.parametrize("parts", [np.s_[:, :], np.s_[:150, 150:]], ids=["same", "apart"])
def test_a_loop_that_begins_its_step_for_each_of_two_optimizers_is_stopped(
    plain_run, earlier_steps, parts
):
    weights = filled(1)
    site = plain_run.join(ArraySite, {"w": weights})
    for _ in range(earlier_steps):
        site.before_update()
        weights += 2**-4
        end_step(site)
    for part in parts:
        site.before_update()
        weights[part] += 1
    with pytest.raises(headwater.HeadwaterError, match="Begin a step once"):
        end_step(site)
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1 + earlier_steps * 2**-4, abs=2**-8)


def test_a_line_search_may_begin_every_step_anew(plain_run, caplog):
    weights = filled(1)
    site = plain_run.join(ArraySite, {"w": weights})
    for _ in range(8):
        for rate in (1, 2**-4, 2**-8):
            site.begin_again()
            weights += rate
        end_step(site)
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1 + 8 * 2**-8, abs=2**-10)
    assert "'w'" not in caplog.text


def test_a_step_that_has_changed_nothing_may_be_begun_twice(plain_run):
    weights, mean = filled(1), filled(1)
    site = plain_run.join(ArraySite, {"w": weights, "mean": mean}, buffers=["mean"])
    for _ in range(8):
        site.before_update()
        mean += 1  # A bad batch's forward pass.
        site.before_update()
        weights += 2**-8
        end_step(site)
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1 + 8 * 2**-8, abs=2**-10)


def test_the_last_try_of_a_line_search_may_round_to_no_change_in_an_array(plain_run):
    weights, bias = filled(1), np.ones(2, np.float16)
    site = plain_run.join(ArraySite, {"w": weights, "b": bias})
    for _ in range(8):
        for rate in (2**-8, 2**-12):
            site.begin_again()
            weights += rate
            bias += rate
        end_step(site)
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1 + 8 * 2**-12, abs=2**-12)


def test_a_load_into_a_new_run_is_an_error(run):
    weights = filled(1)
    site = run.join(ArraySite, {"w": weights})
    weights[:] = 2
    for _ in range(2):
        site.before_update()
        with pytest.raises(headwater.HeadwaterError, match="'w' was loaded after joining"):
            end_step(site)


def test_a_projection_now_and_then_is_no_load(plain_run):
    loop = Walker(plain_run)
    for _ in range(4):
        loop.walk(50)
        for weights in (loop.weights, loop.sum):
            weights.clip(0.99, 1.01, out=weights)
    loop.walk(1)
    loop.site.leave(PATIENCE_S)
    assert np.allclose(exported_weights(plain_run), loop.sum, atol=0.02)


def test_a_rate_that_jumps_is_no_load(plain_run):
    loop = Walker(plain_run)
    for rate in (1e-5, 0.001, 0.1, 0.001):
        loop.walk(20, rate)
    loop.site.leave(PATIENCE_S)
    assert np.allclose(exported_weights(plain_run), loop.sum, atol=0.05)


def test_a_few_values_that_move_far_are_no_load(plain_run):
    loop = Walker(plain_run)
    for step in range(20):
        for weights in (loop.weights, loop.sum):
            weights[step] += (-1) ** step
        loop.walk(10)
    loop.site.leave(PATIENCE_S)
    assert np.allclose(exported_weights(plain_run), loop.sum, atol=0.05)
