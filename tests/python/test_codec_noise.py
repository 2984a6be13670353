"""A version holds each applied delta at its share, and what the codecs get wrong is only noise."""

import json
import shutil

import numpy as np
import pytest
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until
from open_site import OpenSite
from safetensors.numpy import load_file

VALUES = 2**18
RANDOM = np.random.default_rng(1)
WORK = RANDOM.standard_normal(VALUES, np.float32)
IS_BUSY = np.arange(VALUES) % 2 == 0


def settings(wan_bits, lan_bits=32):
    return LocalRun.PLAIN.replace("wan_bits = 8", f"wan_bits = {wan_bits}\nlan_bits = {lan_bits}")


def first_applied(run):
    """The version that holds north's first work, and its share."""
    for entry in map(json.loads, headwater_command("ledger", run.folder, "--json").splitlines()):
        for each in entry["judgements"]:
            if each["delta"].startswith("0/"):
                return entry["version"], each["share"]
    return None


def step_of(run, version):
    after, before = (run.exported("--version", str(each))["w"] for each in (version, version - 1))
    return after - before


def times_in(weights, work):
    return np.vdot(weights, work) / np.vdot(work, work)


def busy_step(site, weights, tokens=1, where=1):
    """A step's work is noise, which hides in no codec's zeros."""

    def step():
        np.add(weights, where * RANDOM.standard_normal(VALUES, np.float32), out=weights)
        site.step(tokens)

    return step


def test_a_delta_with_a_small_share_is_whole_in_its_own_version(tmp_path):
    """So a restore of that version, or a later fault, has nothing of it to drop."""
    with LocalRun(tmp_path / "run", settings(1.2)) as run:
        small, large = np.zeros(VALUES, np.float32), np.zeros(VALUES, np.float32)
        site = run.join(OpenSite, {"w": small})
        other = run.join(OpenSite, {"w": large}, region="south")
        small += 2 * WORK
        steps = busy_step(site, small), busy_step(other, large, tokens=9)
        step_until(lambda: site.version.number >= 3 and first_applied(run), *steps)
        version, share = first_applied(run)
        assert times_in(step_of(run, version), 2 * WORK) == pytest.approx(share, rel=0.12)


def test_a_reboot_takes_nothing_of_an_applied_delta(tmp_path):
    change = np.where(IS_BUSY, 0, 0.3).astype(np.float32)
    run = LocalRun(tmp_path / "run", settings(1.2), regions=["north"])
    with run.served_apart() as hubs:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(OpenSite, {"w": weights})
        weights += change
        for version in (1, 2, 3):  # The noise would grow with more busy steps.
            busy_step(site, weights, where=IS_BUSY)()
            step_until(lambda due=version: site.version.number >= due, lambda: site.step(1))
        hubs["north"].kill()
        hubs["north"].wait()
        site.close()
        shutil.rmtree(run.folder / "north.run")
        run.serve("north")
        site = run.join(OpenSite, {"w": weights})
        step_until(lambda: site.version.number >= 8, lambda: site.step(1))
        site.leave(PATIENCE_S)
        assert times_in(run.exported()["w"], change) == pytest.approx(1, abs=0.05)


def test_an_applied_delta_counts_once_after_all_hubs_have_crashed(tmp_path):
    with LocalRun(tmp_path / "run", settings(1.2, lan_bits=5)) as run:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(OpenSite, {"w": weights})
        weights += WORK
        step_until(lambda: site.version.number >= 1, lambda: site.step(1))
        run.crash()
        site.close()
        run.start()
        site = run.join(OpenSite, {"w": weights})
        step_until(lambda: site.version.number >= 12, lambda: site.step(1))
        site.leave(PATIENCE_S)
        assert times_in(run.exported()["w"], WORK) == pytest.approx(1, abs=0.02)


def test_a_hub_that_stops_takes_nothing_of_an_applied_delta(tmp_path):
    run = LocalRun(tmp_path / "run", settings(1.2), regions=["north", "south", "west"])
    with run.served_apart() as hubs:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(OpenSite, {"w": weights})
        other = run.join(OpenSite, {"w": weights.copy()}, region="west")
        step_until(lambda: site.version.number >= 3, lambda: other.step(1), lambda: site.step(0))
        weights += WORK
        site.step(1)
        step_until(lambda: first_applied(run), lambda: other.step(1))
        _, share = first_applied(run)
        hubs["north"].terminate()
        step_until(lambda: hubs["north"].poll() is not None, lambda: other.step(1))
        other.leave(PATIENCE_S)
        exported = load_file(run.export("west"))["w"]
        assert times_in(exported, WORK) == pytest.approx(share, rel=0.02)


@pytest.mark.parametrize(("wan_bits", "lan_bits", "size"), [(1.2, 32, 0.3), (32, 5, 0.04)])
def test_a_small_change_in_a_busy_block_is_in_its_own_version(tmp_path, wan_bits, lan_bits, size):
    change = np.where(IS_BUSY, 0, size).astype(np.float32)
    with LocalRun(tmp_path / "run", settings(wan_bits, lan_bits), regions=["north"]) as run:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(OpenSite, {"w": weights})
        weights += change
        step_until(lambda: site.version.number >= 1, busy_step(site, weights, where=IS_BUSY))
        assert times_in(step_of(run, 1), change) == pytest.approx(1, abs=0.12)


def test_with_no_settings_every_step_is_in_the_model_after_a_clean_stop_of_three_voters(tmp_path):
    """Most tests that predict weights have plain averaging, no noise, one voter and a large S."""
    steps = np.random.default_rng(2).standard_normal((24, VALUES), np.float32)
    with LocalRun(tmp_path / "run", "", regions=["north", "south", "west"]) as run:
        weights = np.zeros(VALUES, np.float32)
        site = run.join(OpenSite, {"w": weights})
        for version, some in enumerate(np.split(steps, 4), 1):
            for step in some:
                weights += step
                site.step(1)
            step_until(lambda due=version: site.version.number >= due, lambda: site.step(1))
        site.leave(PATIENCE_S)
        run.stop()
        run.start()
        exported = load_file(run.export("west", options=["--timeout-s=100"]))["w"]
    times = np.linalg.lstsq(steps.T, exported)[0]
    assert times == pytest.approx(1, abs=0.02)
