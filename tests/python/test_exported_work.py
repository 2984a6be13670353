"""An export holds each applied step once, and its weight decay too."""

import contextlib
import math
import random
import re
import signal
import time

import numpy as np
import pytest
from backups import digest_of_export
from command import eventually, objects, output
from hubs import SharingHubs
from local_run import PATIENCE_S, LocalRun, step_until
from open_site import OpenSite

LOSSLESS = "wan_bits = 32\nlan_bits = 32\nbeat = 0.1"


def lossless_run(folder, regions, rule=""):
    """Only the hub "voter" votes, and it has no sites. No work gets old enough for a discount."""
    run = LocalRun(folder, f"{LOSSLESS}\n{rule}", regions=[*regions, "voter"], non_voters=regions)
    file = folder / "cluster.toml"
    file.write_text(file.read_text().replace("[promises]\n", "[promises]\nmax_staleness = 100\n"))
    return run


@contextlib.contextmanager
def outage(hubs):
    hubs["voter"].send_signal(signal.SIGSTOP)
    yield
    hubs["voter"].send_signal(signal.SIGCONT)


@pytest.mark.parametrize("seed", range(3))
def test_one_region_exports_the_sum_of_its_steps_at_any_pace(tmp_path, seed):
    dice, marks = random.Random(seed), np.zeros(12, np.float32)
    made = np.zeros_like(marks)
    run = lossless_run(tmp_path / "run", ["north"])
    with run.served_apart() as hubs:
        site = run.join(OpenSite, {"marks": marks})
        events = dice.sample(["drain", "drain", "outage", "outage", *[""] * 7], 11)
        for place, event in enumerate([*events, ""]):
            step_s = dice.choice([0.002, 0.01, 0.04])
            with outage(hubs) if event == "outage" else contextlib.nullcontext():
                for _ in range(round((2 if event == "outage" else 0.4) / step_s)):
                    marks[place] += 1e-3
                    made[place] += 1e-3
                    site.step(1)
                    time.sleep(step_s)
            if event == "drain":
                output("drain", run.folder)
                output("resume", run.folder)
        site.leave(PATIENCE_S)
        said = output("drain", run.folder)
        assert (run.exported()["marks"] / made).tolist() == pytest.approx([1] * 12, abs=0.002)
        *_, before_closing, _ = (each for each in objects("ledger", run.folder) if each["version"])
        if not before_closing["outer_momentum"]:  # It ended an outage, and so is no mean.
            assert "running mean" not in said
            return
        [mean] = re.findall(r"Version (\d+) is the running mean", said)
        assert 0 < run.exported(f"--version={mean}")["marks"][-1] < 0.9 * made[-1]


def train_and_drain(run, weights):
    """Returns the running mean's number."""
    site = run.join(OpenSite, {"w": weights})
    for _ in range(10):
        weights += 0.1
        site.step(1)
    site.leave(PATIENCE_S)
    [mean] = re.findall(r"Version (\d+) is the running mean", output("drain", run.folder))
    return int(mean)


def test_an_export_under_a_rate_alone_holds_its_last_steps(tmp_path):
    with lossless_run(tmp_path / "run", ["north"], "outer_rate = 0.3") as run:
        train_and_drain(run, np.zeros(8, np.float32))
        assert run.exported()["w"].min() > 1 - 1e-4


def test_an_export_under_a_users_momentum_holds_its_last_steps(tmp_path):
    with lossless_run(tmp_path / "run", ["north"], "outer_momentum = 0.9") as run:
        train_and_drain(run, np.zeros(8, np.float32))
        assert run.exported()["w"] == pytest.approx(1, rel=1e-4)


def test_each_drain_keeps_its_running_mean(tmp_path):
    with lossless_run(tmp_path / "run", ["north"]) as run:
        means = set()
        for _ in range(3):
            means.add(train_and_drain(run, np.zeros(8, np.float32)))
            [history] = objects("history", run.folder)
            assert means <= {each["version"] for each in history["kept"] if each["stored"]}
            output("resume", run.folder)


def test_a_drain_closes_a_restored_version_and_a_repeated_restore_keeps_its_undo(tmp_path):
    with lossless_run(tmp_path / "run", ["north"]) as run:
        mean = train_and_drain(run, np.zeros(8, np.float32))
        closed, restored = run.exported()["w"], run.exported(f"--version={mean}")["w"]
        undo = f"To undo that, restore version {mean + 1}."
        assert undo in output("restore", run.folder, mean)
        assert run.exported()["w"].tolist() == restored.tolist()
        output("drain", run.folder)
        assert run.exported()["w"] == pytest.approx(closed, rel=1e-5)
        assert undo in output("restore", run.folder, mean)


def test_a_drain_closes_no_version_twice(tmp_path):
    with lossless_run(tmp_path / "run", ["north"], "outer_rate = 0.7\nouter_momentum = 0.9") as run:
        with run.join(OpenSite, {"w": (weights := np.zeros(8, np.float32))}) as site:
            weights += 1
            site.step(1)
        output("drain", run.folder)
        closed, closing = run.exported()["w"], objects("status", run.folder)[0]["version"]
        output("pin", run.folder, closing - 1)
        for version in closing - 1, closing:
            output("restore", run.folder, version)
        output("drain", run.folder)
        assert run.exported()["w"].tolist() == closed.tolist()


def test_the_crash_of_a_drained_hub_closes_no_restored_version(tmp_path):
    with SharingHubs(tmp_path, "beat = 0.3", regions=["north"]) as hubs:
        hubs.begin("north")
        [mean] = re.findall(r"Version (\d+) is the running mean", output("drain", hubs.folder))
        output("restore", hubs.folder, mean)
        restored = digest_of_export(hubs.folder)
        hubs.kill("north")
        hubs.serve("north")
        eventually(lambda: hubs.status("north").get("version"))
        assert digest_of_export(hubs.folder) == restored


class Decayer:
    """Only its decay changes the tensor `idle`."""

    def __init__(self, run, region):
        self.arrays = {"w": np.zeros(1024, np.float32), "idle": np.full(128, 0.1, np.float32)}
        self.site = run.join(OpenSite, self.arrays, region=region)

    def step(self, decay=0.0):
        for array in self.arrays.values():
            array *= 1 - decay
        self.arrays["w"] += 1e-3
        self.site.step(1, decay=decay)


def times_decayed(run, decayers, decay):
    for each in decayers:
        each.site.leave(PATIENCE_S)
    return math.log(run.exported()["idle"].mean() / 0.1) / math.log(1 - decay)


def test_the_decay_of_the_first_delta_acts_once_under_a_users_rule(tmp_path):
    with lossless_run(tmp_path / "run", ["north"], "outer_rate = 2.0\nouter_momentum = 0.0") as run:
        decayer = Decayer(run, "north")
        decayer.step(0.01)
        assert times_decayed(run, [decayer], 0.01) == pytest.approx(1, abs=0.02)


def test_the_decay_of_an_outage_acts_once(tmp_path):
    regions = ["north", "east", "south"]
    run = lossless_run(tmp_path / "run", regions)
    with run.served_apart() as hubs:
        decayers = [Decayer(run, region) for region in regions]

        def train(decay=0.0, step_s=0.03):
            for each in decayers:
                each.step(decay)
            time.sleep(step_s)

        step_until(lambda: decayers[0].site.version.number >= 12, train)
        with outage(hubs):
            # These fill the deltas that are still sealed as usual.
            for _ in range(20):
                train()
            for step in range(600):
                train(0.001 if step < 200 else 0, 0.003)
        acted = times_decayed(run, decayers, 0.001) / 200
        assert any(entry["outage"] for entry in objects("ledger", run.folder) if entry["version"])
        assert acted == pytest.approx(1, abs=0.05)


def test_the_decay_of_a_cut_off_region_acts_once(tmp_path):
    """The two sides of the cut take turns, so neither hears the other."""
    regions = ["north", "east", "south"]
    run = lossless_run(tmp_path / "run", regions)
    with run.served_apart() as hubs:
        north, *others = decayers = [Decayer(run, region) for region in regions]

        def make_versions(count, sites):
            def train():
                for each in sites:
                    each.step()
                time.sleep(0.03)

            last = sites[0].site.version.number + count
            step_until(lambda: sites[0].site.version.number >= last, train)

        make_versions(12, decayers)
        with outage(hubs):
            for step in range(620):
                # The first steps fill the deltas that are still sealed as usual.
                amount = 1e-4 if 20 <= step < 120 else 0
                north.arrays["w"][0] += amount
                north.step(amount)
                time.sleep(0.03 if step < 20 else 0.003)
            hubs["north"].send_signal(signal.SIGSTOP)
        make_versions(50, others)
        hubs["north"].send_signal(signal.SIGCONT)
        make_versions(12, [*others, north])
        decays = times_decayed(run, decayers, 1e-4)
        # The same steps made work, which gets the same share, and a gain of well over 1.5.
        marked, plain = run.exported()["w"][:2]
        steps = (marked - plain) / 1e-4
        assert steps / 2.2 < decays < steps / 1.5
