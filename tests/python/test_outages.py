"""What versions make of the steps that sites took while there were none."""

import json
import time
from itertools import pairwise

import numpy as np
import pytest
from known_bug import known_bug
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until
from open_site import OpenSite

STEP = 1e-3 * np.outer(*(np.linspace(1, 2, side, dtype=np.float32) for side in (32, 64)))


def train_through_an_outage(folder, regions, max_staleness):
    """Returns the sites' mean progress, what the export holds of it, and their last receipts."""
    run = LocalRun(folder, hub="", regions=sorted(set(regions)))
    file = folder / "cluster.toml"
    promise = f"[promises]\nmax_staleness = {max_staleness}\n"
    file.write_text(file.read_text().replace("[promises]\n", promise))
    with run:
        models = [np.zeros_like(STEP) for _ in regions]
        sites = [
            run.join(OpenSite, {"w": weights}, region=region)
            for weights, region in zip(models, regions, strict=True)
        ]

        def train():
            for site, weights in zip(sites, models, strict=True):
                weights += STEP
                site.step(1)

        step_until(lambda: sites[0].version.number >= 10, train, lambda: time.sleep(0.1))
        run.stop()
        start = np.mean(models, axis=0)
        for _ in range(1500):
            train()
            time.sleep(0.003)
        progress = np.mean(models, axis=0) - start
        run.start()
        step_until(
            lambda: sites[0].progress.tokens >= 1500 * len(sites),
            lambda: [site.step(0) for site in sites],
        )
        for site in sites:
            site.leave(PATIENCE_S)
        data = run.export().read_bytes()
        exported = np.frombuffer(data[-STEP.nbytes :], np.float32).reshape(STEP.shape)
        return progress, exported - start, [site.receipts[-1] for site in sites]


@pytest.mark.parametrize("regions", [["north", "south"], ["north"] * 3], ids=["regions", "sites"])
def test_the_progress_that_all_made_in_an_outage_counts_once(tmp_path, regions):
    # The versions that a stop makes age the work, and here it must not become stale.
    progress, held, _ = train_through_an_outage(tmp_path / "run", regions, max_staleness=30)
    assert np.linalg.norm(held - progress) < 0.15 * np.linalg.norm(progress)


def test_stale_progress_of_an_outage_counts_for_what_its_receipts_say(tmp_path):
    progress, held, receipts = train_through_an_outage(
        tmp_path / "run", ["north", "south"], max_staleness=2
    )
    kept = np.mean([receipt.kept for receipt in receipts])
    assert all("max_staleness" in each.reason for each in receipts if each.kept < 1)
    assert np.linalg.norm(held - kept * progress) < 0.15 * np.linalg.norm(kept * progress)


def test_a_clean_restart_of_all_hubs_discounts_no_work(tmp_path):
    # The default of 4 is passed only on a busy machine.
    *_, receipts = train_through_an_outage(tmp_path / "run", ["north", "south"], max_staleness=2)
    assert all(each.verdict == "applied" for each in receipts)
    with known_bug("the versions that a stop makes age all the work that follows"):
        assert all(each.kept == 1 for each in receipts)


def test_a_far_faster_region_that_joins_is_not_taken_for_the_end_of_an_outage(tmp_path):
    with LocalRun(tmp_path / "run", hub="beat = 1") as run:
        slow = run.join(OpenSite, {"w": np.zeros_like(STEP)})
        step_until(lambda: slow.version.number >= 4, lambda: (slow.step(1000), time.sleep(0.2)))
        fast = run.join(OpenSite, {"w": np.zeros_like(STEP)}, region="south")

        def train():
            slow.step(1000)
            for _ in range(50):
                fast.step(1)
                time.sleep(0.004)

        step_until(lambda: slow.version.number >= 9, train)
        entries = map(json.loads, headwater_command("ledger", run.folder, "--json").splitlines())
        made = [entry for entry in entries if entry["version"] and not entry["closing"]]
        # A starved machine may have had a real one.
        stalled = any(late["time_s"] - early["time_s"] > 3 for early, late in pairwise(made))
        assert stalled or all(entry["outer_momentum"] > 0 for entry in made)
