"""What the codecs hold back of a member that stops."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from headwater import ArraySite
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until

VALUES = 4096
THIN = LocalRun.PLAIN.replace("wan_bits = 8", "wan_bits = 1.2")


def noise():
    return np.random.default_rng(1).standard_normal(VALUES, np.float32)


def entries(run):
    return [*map(json.loads, headwater_command("ledger", run.folder, "--json").splitlines())]


def judgements(run, region):
    found = (each for entry in entries(run) for each in entry["judgements"])
    return [each for each in found if each["delta"].startswith(f"{region}/")]


def error_of(weights):
    return np.linalg.norm(weights - noise()) / np.linalg.norm(noise())


def test_what_an_idle_region_held_back_arrives_at_once_and_not_at_the_closing(tmp_path):
    with LocalRun(tmp_path / "run", THIN + "\nlan_bits = 32") as run:
        models = [{key: np.zeros(VALUES, np.float32) for key in ("early", "late")} for _ in "ab"]
        early = run.join(ArraySite, models[0])
        late = run.join(ArraySite, models[1], region="south")
        models[0]["early"] += noise()
        early.step(1)
        # The run would close if the other site stood still meanwhile.
        with ThreadPoolExecutor() as pool:
            leaving = pool.submit(early.leave, PATIENCE_S)
            step_until(leaving.done, lambda: late.step(1))
            leaving.result()
        left_at = max(entry["version"] or 0 for entry in entries(run))
        step_until(lambda: late.version.number >= left_at + 40, lambda: late.step(1))
        before = run.exported()["early"]
        late.leave(PATIENCE_S)
        step_until(lambda: any(entry["closing"] for entry in entries(run)))
        moved = np.linalg.norm(run.exported()["early"] - before) / np.linalg.norm(before)
        work, rest = judgements(run, region=0)
    assert (rest["tokens"], rest["share"]) == (0, work["share"])
    assert error_of(before / work["share"]) < 0.1
    assert moved < 0.005


def test_a_hub_that_stops_hands_in_what_its_codecs_hold_back(tmp_path):
    run = LocalRun(tmp_path / "run", THIN + "\nlan_bits = 32", regions=["north", "south", "west"])
    with run.served_apart() as hubs:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(ArraySite, {"w": weights}, region="west")
        other = run.join(ArraySite, {"w": weights.copy()})
        step_until(lambda: site.version.number >= 3, lambda: other.step(1), lambda: site.step(0))
        weights += noise()
        site.step(1)
        step_until(lambda: judgements(run, region=2), lambda: other.step(1))
        hubs["west"].terminate()
        step_until(lambda: hubs["west"].poll() is not None, lambda: other.step(1))
        other.leave(PATIENCE_S)
        share = judgements(run, region=2)[0]["share"]
        assert error_of(run.exported()["w"] / share) < 0.12


def test_the_rest_of_a_delta_keeps_its_share_when_its_region_gets_a_larger_one(tmp_path):
    with LocalRun(tmp_path / "run", THIN + "\nlan_bits = 32") as run:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(ArraySite, {"w": weights})
        other = run.join(ArraySite, {"w": weights.copy()}, region="south")
        step_until(lambda: site.version.number >= 3, lambda: other.step(1), lambda: site.step(0))
        weights += noise()
        site.step(1)
        time.sleep(0.005)
        site.step(1)  # With a pace, it counts as training, and its region keeps the rest.
        step_until(lambda: judgements(run, region=0), lambda: other.step(1))
        other.leave(PATIENCE_S)
        site.leave(PATIENCE_S)
        assert error_of(run.exported()["w"] / judgements(run, region=0)[0]["share"]) < 0.12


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
