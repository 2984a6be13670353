"""What the default update rule makes of whole runs, through real hubs."""

import json
import time

import numpy as np
import pytest
from local_run import PATIENCE_S, REGIONS, LocalRun, headwater_command, step_until
from open_site import OpenSite

SHAPE = (32, 64)


def noise(seed):
    return np.random.default_rng(seed).standard_normal(SHAPE, np.float32)


def exported(run):
    data = run.export().read_bytes()
    return np.frombuffer(data[-4 * SHAPE[0] * SHAPE[1] :], np.float32).reshape(SHAPE)


def versions(run):
    entries = map(json.loads, headwater_command("ledger", run.folder, "--json").splitlines())
    return [entry for entry in entries if entry["version"]]


def test_two_regions_whose_sites_have_momentum_settle_on_idle_links(tmp_path):
    with LocalRun(tmp_path / "run", hub="") as run:
        loops = []
        for region in REGIONS:
            weights = noise(0)
            site = run.join(OpenSite, {"w": weights}, region=region)
            loops.append((site, weights, noise(len(loops) + 1)))
        for _ in range(400):
            for site, weights, velocity in loops:
                velocity[:] = 0.9 * velocity - 0.5 * weights
                weights += velocity
                site.step(1)
                time.sleep(0.01)
        for site, _, _ in loops:
            site.leave(PATIENCE_S)
        assert np.abs(exported(run)).mean() < 0.05


@pytest.mark.parametrize("ending", ["leave", "drain"])
@pytest.mark.parametrize("bits", [None, 8, 1.2])
def test_the_export_of_a_short_run_holds_all_of_its_work(tmp_path, ending, bits):
    """Without a closing version, most of it would be left in the momentum."""
    hub = f"wan_bits = {bits}" if bits else ""
    with LocalRun(tmp_path / "run", hub=hub, regions=["north"]) as run:
        weights, work = np.zeros(SHAPE[0] * SHAPE[1], np.float32), noise(1)
        site = run.join(OpenSite, {"w": weights})
        weights += work.ravel()
        site.step(1)
        if ending == "leave":
            site.leave(PATIENCE_S)
        else:
            step_until(lambda: site.receipts, lambda: site.step(0))
            headwater_command("drain", run.folder)
        assert np.vdot(exported(run), work) == pytest.approx(np.vdot(work, work), rel=0.1)
        *earlier, last = versions(run)
        assert last["closing"] and not any(entry["closing"] for entry in earlier)
        assert not last["judgements"]
        error = np.linalg.norm(exported(run) - work) / np.linalg.norm(work)
        assert error < 0.15


def test_a_run_closes_only_once_its_last_site_has_left_and_can_then_go_on(tmp_path):
    with LocalRun(tmp_path / "run", hub="") as run:
        for _ in range(2):
            models = [np.zeros(SHAPE, np.float32) for _ in REGIONS]
            sites = [
                run.join(OpenSite, {"w": weights}, region=region)
                for weights, region in zip(models, REGIONS, strict=True)
            ]
            for site, weights in zip(sites, models, strict=True):
                weights += 0.01 * noise(1)
                site.step(1)
            sites[0].leave(PATIENCE_S)
            run.export()
            assert not versions(run)[-1]["closing"]
            sites[1].leave(PATIENCE_S)
            run.export()
            assert versions(run)[-1]["closing"]


def test_a_site_that_only_follows_the_run_does_not_keep_it_from_closing(tmp_path):
    with LocalRun(tmp_path / "run", hub="", regions=["north"]) as run:
        weights = np.zeros(SHAPE[0] * SHAPE[1], np.float32)
        run.join(OpenSite, {"w": weights.copy()}).step(0)
        site = run.join(OpenSite, {"w": weights})
        weights += noise(1).ravel()
        site.step(1)
        step_until(lambda: site.progress.tokens, lambda: site.step(0))
        site.leave(PATIENCE_S)
        assert np.linalg.norm(exported(run) - noise(1)) < 0.15 * np.linalg.norm(noise(1))


@pytest.mark.parametrize(
    ("rule", "has_momentum"),
    [(LocalRun.PLAIN, False), ("outer_rate = 0.15\nwan_bits = 8\nbeat = 0.1", True)],
    ids=["no momentum", "a rate alone"],
)
def test_a_new_rule_pays_out_what_a_users_momentum_holds(tmp_path, rule, has_momentum):
    slow = LocalRun.PLAIN.replace("rate = 1.0", "rate = 0.05").replace("tum = 0.0", "tum = 0.95")
    with LocalRun(tmp_path / "run", hub=slow, regions=["north"]) as run:
        weights = np.zeros(SHAPE, np.float32)
        site = run.join(OpenSite, {"w": weights})
        weights += 1
        site.step(1)
        step_until(lambda: site.progress.tokens, lambda: site.step(1))
        run.crash()  # A closing version would leave nothing to pay out.
        site.close()
        file = run.folder / "cluster.toml"
        file.write_text(file.read_text().replace(slow, rule))
        run.start()
        site = run.join(OpenSite, {"w": weights})
        step_until(lambda: site.version.number >= 30, lambda: site.step(1))
        site.leave(PATIENCE_S)
        assert exported(run).mean() == pytest.approx(1, rel=0.02)
        last = [entry for entry in versions(run) if not entry["closing"]][-1]
        assert (last["outer_momentum"] > 0) == has_momentum


def test_a_change_of_the_rule_keeps_the_work_that_the_momentum_holds(tmp_path):
    with LocalRun(tmp_path / "run", hub="beat = 0.2", regions=["north"]) as run:
        weights = np.zeros(SHAPE[0] * SHAPE[1], np.float32)
        site = run.join(OpenSite, {"w": weights})

        def step():
            weights[:] += 1
            site.step(1)
            time.sleep(0.05)

        step_until(lambda: site.version.number >= 6, step)
        run.crash()
        site.close()
        file = run.folder / "cluster.toml"
        file.write_text(
            file.read_text().replace("[hub]", "[hub]\nouter_rate = 1.0\nouter_momentum = 0.0")
        )
        run.start()
        site = run.join(OpenSite, {"w": weights})
        step()
        expected = weights.mean()
        site.leave(PATIENCE_S)
        assert exported(run).mean() == pytest.approx(expected, rel=0.1)
