"""The known issues of the operator's commands. A test moves to its subject's file with its fix."""

import shutil
from pathlib import Path

import numpy as np
from backups import back_up
from command import REGIONS, call, eventually, output
from headwater import ArraySite
from hubs import SharingHubs
from known_bug import known_bug
from local_run import LocalRun
from safetensors.numpy import save_file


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


def test_a_stopped_run_keeps_a_promoted_voter(tmp_path):
    regions = [*REGIONS, "south"]
    with SharingHubs(tmp_path, "beat = 0.2", regions=regions, non_voters=["south"]) as hubs:
        hubs.begin("north")
        output("promote", hubs.folder, "--region=south", "--timeout-s=60")
        hubs.advance("north")
        hubs.kill(*hubs.processes)
        done = call("remove-region", hubs.folder, "--region=south")
        assert "no hub answers" in done.stderr
        hubs.serve("north")
        eventually(lambda: "the cluster file removes it" in call("status", hubs.folder).stdout)
        with known_bug("only the hubs know of a promotion"):
            assert done.returncode == 1
