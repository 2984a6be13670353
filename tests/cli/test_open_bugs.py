"""The known issues of the operator's commands. A test moves to its subject's file with its fix."""

import shutil
import time
from pathlib import Path

import numpy as np
from backups import STORED, ShapedRun, back_up
from command import REGIONS, eventually, objects, output
from headwater import ArraySite
from hubs import Hubs, SharingHubs, SufferingHub
from known_bug import known_bug
from local_run import LocalRun, step_until
from safetensors.numpy import save_file


def test_status_does_not_count_a_voter_that_is_cut_off(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.begin("north", "west")
        hubs.kill("north", "east")
        for at, region in enumerate(REGIONS):  # West knows nothing of the new ports.
            hubs.edit(f':{hubs.site_port(region) - 1}"', f':{hubs.port + 8 + at}"')
        hubs.give("north", "east")
        hubs.serve_all("north", "east")
        hubs.advance("north", 5)
        with known_bug("each hub's own word is taken for the run's"):
            for _ in range(10):
                assert "3 of 3 replicas vote" not in output("status", hubs.folder)
                hubs.advance("north")


def test_a_drain_outlasts_the_stop_of_a_worker(tmp_path):
    with SufferingHub(tmp_path, stripes=2, spares=1) as hub:
        hub.train()
        output("drain", hub.folder)
        hub.stop("north@1")
        hub.logs(2, "holding stripe 1")
        eventually(lambda: hub.status().get("version"))
        with known_bug("a worker's stop is taken for the hub's"):
            assert all(hub.status()["drained"] for _ in range(200))


def test_a_backup_from_a_hubs_own_folder_has_the_models_files(tmp_path):
    model, first = {"w": np.ones(8, np.float32)}, tmp_path / "first"
    first.mkdir()
    save_file(model, first / "model.safetensors")
    (first / "tokenizer.json").write_text('{"words": "of the tokenizer"}')
    with LocalRun(tmp_path / "run", start_from=first, regions=["north"]) as run:
        run.join(ArraySite, model)
        home = shutil.copytree(run.folder / "credentials", tmp_path / "hub/credentials").parent
        shutil.copy(run.folder / "cluster.toml", home)
        record = Path(back_up(home, tmp_path / "backups").place, "backup.hw").read_bytes()
    with known_bug("a backup takes what it knows of the run from the command's folder"):
        assert b"of the tokenizer" in record


def test_status_names_the_backup_that_no_hub_has(tmp_path):
    with Hubs(tmp_path, options=("--from-backup", STORED), regions=["north"]) as hubs:
        hubs.serve_all()
        eventually(lambda: "first-backup" in hubs.status("north").get("waiting_for", ""))
        eventually(lambda: hubs.status("north").get("leader"))
        with known_bug("status has one advice for a run without a version"):
            assert "first-backup" in output("status", hubs.folder)


def test_members_until_a_time_includes_the_run_that_was_backed_up(tmp_path):
    before_the_new_run = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 60))
    with ShapedRun(tmp_path / "run", "", "--from-backup", STORED) as run:
        run.export(options=["--timeout-s=60"])
        assert "oslo" in output("members", run.folder)
        said = output("members", run.folder, "--until", before_the_new_run)
        with known_bug("the earlier run's work has the time of version 0"):
            assert "oslo" in said


def test_a_removal_is_no_restart(tmp_path):
    regions = ["north", "south"]
    with SharingHubs(tmp_path, "beat = 0.2", regions=regions, non_voters=["south"]) as hubs:
        hubs.begin("south")
        output("remove-region", hubs.folder, "--region=south")
        assert hubs.processes["south"].wait(120) == 0
        eventually(
            lambda: (
                sum(len(each["grants"]) for each in objects("ledger", hubs.folder, "--from=1")) == 3
            )
        )
        with known_bug("the entry that closes a region counts as a start"):
            assert "restarted" not in output("members", hubs.folder)


def test_a_late_undo_of_a_rewind_takes_that_versions_steps(tmp_path):
    with LocalRun(tmp_path, f"{LocalRun.QUICK}\ncheckpoint_every = 100", regions=["north"]) as run:
        weights = np.zeros(512, np.float32)
        site = run.join(ArraySite, {"w": weights})
        step = lambda: np.add(weights, 1e-3, out=weights), lambda: site.step(10)
        step_until(lambda: site.version.number >= 3, *step)
        output("pin", run.folder, 3)
        step_until(lambda: site.version.number >= 6, *step)
        step_until(lambda: all(receipt.verdict != "pending" for receipt in site.receipts))
        beyond = site.progress.steps + 100
        said = output("restore", run.folder, 3, "--rewind")
        step_until(lambda: site.progress.rewinds == 1)
        step_until(lambda: site.progress.steps > beyond, *step)
        output("restore", run.folder, said.split("restore version ")[1].split(".")[0])
        [hub] = objects("status", run.folder)
        step_until(lambda: site.version.number > hub["version"] + 1, *step)
        with known_bug("an undo is known only by its having more steps than the run"):
            assert site.progress.rewinds == 2
