"""Weight decay acts once, under the default rule and codecs."""

import time

import numpy as np
import pytest
from local_run import PATIENCE_S, REGIONS, LocalRun, step_until
from open_site import OpenSite

DECAY, STEPS = 2e-4, 300
IDLE = np.arange(256) % 8 == 0


def times_that_decay_acts(folder, reported):
    """In the columns of a matrix that get no gradient, beside others that get noise."""
    random = np.random.default_rng(0)
    first = 0.06 * random.standard_normal((64, 256), np.float32)
    with LocalRun(folder, hub="") as run:
        models = [first.copy() for _ in range(4)]
        sites = [
            run.join(OpenSite, {"w": weights}, region=region)
            for weights, region in zip(models, 2 * REGIONS, strict=True)
        ]
        for _ in range(STEPS):
            for site, weights in zip(sites, models, strict=True):
                weights *= np.float32(1 - DECAY)
                weights += 1e-3 * random.standard_normal(first.shape, np.float32) * ~IDLE
                site.step(1, decay=reported)
            time.sleep(0.02)
        for site in sites:
            site.leave(PATIENCE_S)
        before, after = first[:, IDLE], run.exported()["w"].reshape(first.shape)[:, IDLE]
        steps = sites[-1].progress.steps
    left = np.vdot(after, before) / np.vdot(before, before)
    drift = np.linalg.norm(after - left * before) / np.linalg.norm(before)
    return np.log(left) / np.log(1 - DECAY) / steps, drift


def test_reported_decay_acts_once_on_values_without_gradient(tmp_path):
    times, drift = times_that_decay_acts(tmp_path / "run", DECAY)
    assert 0.5 < times < 1.3
    assert drift < 0.001


def test_reported_decay_leaves_a_steps_work_at_its_size(plain_run):
    weights = np.ones(256, np.float32)
    site = plain_run.join(OpenSite, {"w": weights})
    weights *= np.float32(0.95)
    weights += 1
    site.step(1, decay=0.05)
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1.95)


def test_values_that_no_site_writes_stay_beside_others_that_shrink(tmp_path):
    first = np.random.default_rng(0).standard_normal(4096, np.float32)
    with LocalRun(tmp_path / "run", hub="") as run:
        weights = first.copy()
        site = run.join(OpenSite, {"w": weights})

        def step():
            weights[:2048] *= np.float32(0.999)
            site.step(1)

        step_until(lambda: site.version.number >= 20, step)
        site.leave(PATIENCE_S)
        assert run.exported()["w"][2560:] == pytest.approx(first[2560:], rel=1e-3)


def test_a_site_with_very_many_tensors_may_report_decay(tmp_path):
    with LocalRun(tmp_path / "run", LocalRun.PLAIN.replace("bits = 8", "bits = 32")) as run:
        weights = np.ones((40_000, 1), np.float32)
        site = run.join(OpenSite, {str(index): row for index, row in enumerate(weights)})
        weights *= np.float32(0.99)
        site.step(1, decay=0.01)
        step_until(lambda: site.receipts, lambda: site.step(0))
        site.leave(PATIENCE_S)
        assert np.concatenate([*run.exported().values()]) == pytest.approx(0.99)
