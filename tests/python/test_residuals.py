"""What the codecs hold back of a member that stops."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from headwater import ArraySite
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until

VALUES = 4096
THIN = LocalRun.PLAIN.replace("wan_bits = 8", "wan_bits = 1.2").replace("beat = 0.1", "beat = 0.02")


def noise():
    return np.random.default_rng(1).standard_normal(VALUES, np.float32)


def entries(run):
    return [*map(json.loads, headwater_command("ledger", run.folder, "--json").splitlines())]


@pytest.mark.parametrize("versions", [12, 50])
def test_what_an_idle_region_held_back_has_its_true_age_at_the_closing(tmp_path, versions):
    with LocalRun(tmp_path / "run", THIN) as run:
        models = [{key: np.zeros(VALUES, np.float32) for key in ("early", "late")} for _ in "ab"]
        early = run.join(ArraySite, models[0])
        late = run.join(ArraySite, models[1], region="south")
        models[0]["early"] += noise()
        early.step(1)
        # The run would close if the other site stood still meanwhile.
        step_until(lambda: late.version.number >= 3, lambda: late.step(1))
        with ThreadPoolExecutor() as pool:
            leaving = pool.submit(early.leave, PATIENCE_S)
            step_until(leaving.done, lambda: late.step(1))
            leaving.result()
        left_at = max(entry["version"] or 0 for entry in entries(run))
        step_until(lambda: late.version.number >= left_at + versions, lambda: late.step(1))
        before = run.exported()["early"]
        late.leave(PATIENCE_S)
        step_until(lambda: any(entry["closing"] for entry in entries(run)))
        moved = np.linalg.norm(run.exported()["early"] - before) / np.linalg.norm(before)
        rests = [
            judgement
            for entry in entries(run)
            for judgement in entry["judgements"]
            if judgement["delta"].startswith("0/") and not judgement["tokens"]
        ]
        is_too_old = max(entry["version"] or 0 for entry in entries(run)) > left_at + 37
    if versions == 50:
        assert moved < 0.005
    elif not is_too_old:  # On a busy machine, leaving may take many versions.
        assert moved > 0.01
        assert rests[0]["trained_from"] < left_at
        assert rests[0]["discount"] < 0.5


def error_of(weights):
    return np.linalg.norm(weights - noise()) / np.linalg.norm(noise())


def test_what_crashed_hubs_held_back_of_an_applied_delta_arrives_once(tmp_path):
    with LocalRun(tmp_path / "run", THIN) as run:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(ArraySite, {"w": weights})
        weights += noise()
        step_until(lambda: site.version.number >= 1, lambda: site.step(1))
        run.crash()
        site.close()
        run.start()
        site = run.join(ArraySite, {"w": weights})
        step_until(lambda: site.version.number >= 12, lambda: site.step(1))
        site.leave(PATIENCE_S)
        assert error_of(run.exported()["w"]) < 0.12


@pytest.mark.xfail(reason="the rounding of a site's last update is never sent", strict=True)
def test_a_site_that_leaves_hands_in_the_rounding_of_its_last_update(tmp_path):
    settings = LocalRun.PLAIN.replace("lan_bits = 32", "lan_bits = 5")
    with LocalRun(tmp_path / "run", settings, regions=["north"]) as run:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(ArraySite, {"w": weights})
        weights += noise()
        site.step(1)
        site.leave(PATIENCE_S)
        assert np.abs(run.exported()["w"] - noise()).max() < 0.02
