"""The codec's noise leaves the export, also in values that no gradient corrects."""

import numpy as np
from local_run import PATIENCE_S, LocalRun, step_until
from open_site import OpenSite

SETTINGS = LocalRun.PLAIN.replace("wan_bits = 8", "wan_bits = 1.2\nlan_bits = 32")
VALUES = 2**15


def errors_after(folder, scales, sizes):
    """Each version has a random step of one of `sizes`, times the `scales` of each tensor's values.
    Returns the export's error in each value, over the usual size of its whole move."""
    random = np.random.default_rng(1)
    weights = {name: np.zeros(scale.shape, np.float32) for name, scale in scales.items()}
    sums = {name: np.zeros(scale.shape) for name, scale in scales.items()}
    with LocalRun(folder / "run", SETTINGS, regions=["north"]) as run:
        site = run.join(OpenSite, weights)
        for tokens, size in enumerate(sizes):
            for name, scale in scales.items():
                change = size * scale * random.standard_normal(scale.shape)
                weights[name] += change
                sums[name] += change
            site.step(1)
            step_until(lambda tokens=tokens: site.progress.tokens > tokens, lambda: site.step(0))
        site.leave(PATIENCE_S)
        exported = run.exported()
    move = np.linalg.norm(sizes)
    return {name: (exported[name] - sums[name]) / (move * scales[name]) for name in scales}


def test_noise_is_taken_back_though_far_smaller_deltas_follow(tmp_path):
    errors = errors_after(tmp_path, {"w": np.ones(VALUES)}, [1] * 5 + [30] + [1] * 4)
    assert errors["w"].std() < 0.1


def test_a_quiet_tensor_keeps_about_as_little_noise_as_its_neighbours(tmp_path):
    scales = {"before": np.ones(30_017), "gain": np.full(48, 1e-3), "after": np.ones(10_000)}
    errors = errors_after(tmp_path, scales, [1] * 30)
    assert errors["gain"].std() < 3 * errors["before"].std()


def test_narrow_quiet_rows_keep_little_of_their_neighbours_noise(tmp_path):
    is_quiet = np.repeat(np.random.default_rng(2).random(VALUES // 16) > 0.3, 16)
    errors = errors_after(tmp_path, {"w": np.where(is_quiet, 0.01, 1)}, [1] * 30)
    assert 0.01 * errors["w"][is_quiet].std() < 0.05


def test_the_noise_of_the_first_version_is_taken_back(tmp_path):
    errors = errors_after(tmp_path, {"w": np.ones(VALUES)}, [1] * 5)
    assert errors["w"].std() < 0.1


def test_noise_does_not_grow_where_a_site_undoes_all_that_it_sees(tmp_path):
    bottom = np.random.default_rng(3).standard_normal(VALUES, np.float32)
    weights = np.zeros(VALUES, np.float32)
    with LocalRun(tmp_path / "run", SETTINGS, regions=["north"]) as run:
        site = run.join(OpenSite, {"w": weights})
        for tokens in range(30):
            weights[:] = bottom
            site.step(1)
            step_until(lambda tokens=tokens: site.progress.tokens > tokens, lambda: site.step(0))
        site.leave(PATIENCE_S)
        assert (run.exported()["w"] - bottom).std() < 0.01
