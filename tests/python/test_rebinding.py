"""A NumPy loop that has gone on to other arrays is stopped, where the site can know that."""

import pickle

import headwater
import numpy as np
import pytest
from headwater import ArraySite
from known_bug import known_bug
from local_run import PATIENCE_S
from safetensors.numpy import load, save


def ones(count=300):
    return np.ones(count, np.float32)


def test_a_loop_that_rebinds_its_variable_is_stopped_at_that_step(plain_run):
    weights = ones()
    site = plain_run.join(ArraySite, {"w": weights, "tied": weights})
    weights += 1
    site.step()
    weights = weights + 1
    with pytest.raises(headwater.HeadwaterError, match="only the site still has the array 'w'"):
        site.step()
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(2 * ones())


@pytest.mark.parametrize("key", ["w", "small", "mean"])
def test_a_loop_that_replaces_an_array_in_its_dict_is_stopped(run, key):
    arrays = {"w": ones(), "small": ones(4), "mean": ones(4)}
    site = run.join(ArraySite, arrays, buffers=["mean"])
    arrays[key] = arrays[key] + 1
    with pytest.raises(headwater.HeadwaterError, match=f"still has the array '{key}'"):
        site.step()


def test_a_loop_may_reach_its_arrays_in_any_way(plain_run):
    flat, named, viewed, listed = ones(), ones(), ones(), ones()
    arrays = {"part": flat[:100], "named": named, "viewed": viewed, "listed": listed}
    site = plain_run.join(ArraySite, arrays)
    view = viewed.reshape(3, -1)
    del viewed, listed
    arrays |= {"part": None, "named": ones(), "viewed": None}
    for each in flat, named, view, arrays["listed"]:
        each += 1
    del each
    site.step()
    site.leave(PATIENCE_S)
    found = {key: each.mean() for key, each in plain_run.exported().items()}
    assert found == pytest.approx(dict.fromkeys(arrays, 2))


def test_leaving_confirms_no_steps_that_were_made_on_another_array(plain_run):
    first = weights = ones()
    site = plain_run.join(ArraySite, {"w": first})
    for _ in range(16):
        weights = weights + 2**-4
        site.step()
    site.leave(PATIENCE_S)
    found = plain_run.exported()["w"]
    with known_bug("a loop that keeps the first array looks like one at a rate of zero"):
        assert found == pytest.approx(weights)


VIEWS = {
    "safetensors": lambda: load(save({"w": ones()}))["w"],
    "pickle": lambda: pickle.loads(pickle.dumps(ones())),
    "reshaped": lambda: ones().reshape(3, -1),
}


@pytest.mark.parametrize("kind", VIEWS)
@pytest.mark.parametrize("sound_steps", [0, 1])
def test_a_loop_that_rebinds_a_loaded_array_is_stopped(run, kind, sound_steps):
    weights = VIEWS[kind]()
    site = run.join(ArraySite, {"w": weights})
    for _ in range(sound_steps):
        weights += 1
        site.step()
    weights = weights + 1
    with pytest.raises(headwater.HeadwaterError, match="only the site still has the array 'w'"):
        site.step()


@pytest.mark.parametrize("kept", ["memory", "memoryview", "flat", "other view"])
def test_a_loop_may_keep_only_what_its_arrays_are_views_of(run, kept):
    ways = {"memory": bytearray(2400)}
    ways["memoryview"] = memoryview(ways["memory"])
    ways["flat"] = np.frombuffer(ways["memoryview"], np.float32)
    ways["other view"] = ways["flat"].reshape(2, -1)
    site = run.join(ArraySite, {"a": ways["flat"][:300], "b": ways["flat"][300:]})
    ways = ways[kept]
    site.step()
    del ways
    with pytest.raises(headwater.HeadwaterError, match="only the site still has the array"):
        site.step()


def test_a_load_never_moves_the_run_though_the_loop_begins_no_step(plain_run):
    weights = ones()
    site = plain_run.join(ArraySite, {"w": weights})
    for step in range(16):
        if step == 8:
            weights[:] = 1
        weights += 2**-4
        site.step()
    site.leave(PATIENCE_S)
    found = plain_run.exported()["w"]
    with known_bug("without before_update, a load is a part of a step"):
        assert found == pytest.approx(2 * ones())
