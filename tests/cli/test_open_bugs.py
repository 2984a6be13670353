"""The known issues of the operator's commands. A test moves to its subject's file with its fix."""

import shutil
import time
from pathlib import Path

import numpy as np
from backups import STORED, ShapedRun, back_up
from command import output
from headwater import ArraySite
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


def test_members_until_a_time_includes_the_run_that_was_backed_up(tmp_path):
    before_the_new_run = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 60))
    with ShapedRun(tmp_path / "run", "", "--from-backup", STORED) as run:
        run.export(options=["--timeout-s=60"])
        assert "oslo" in output("members", run.folder)
        said = output("members", run.folder, "--until", before_the_new_run)
        with known_bug("the earlier run's work has the time of version 0"):
            assert "oslo" in said
