"""Makes a backup in this release's format, for make.py. NAME.json gets what the run itself says of
that version, for test_backup_files.py to expect."""

import itertools
import json
import shutil
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from backups import ShapedRun, back_up, digest_of_export
from command import objects, output
from headwater import Data
from open_site import OpenSite
from safetensors.numpy import save_file

HERE = Path(__file__).resolve().parent


def make_backup(name):
    random = np.random.default_rng(4)
    model = {"dense": np.zeros((32, 64), np.float32), "statistic": np.zeros(3, np.float32)}
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        save_file(model, first := Path(folder) / "first.safetensors")
        options = ("--run=stored", "--from", first)
        run = stack.enter_context(
            ShapedRun(Path(folder) / "run", "beat = 0.1", *options, stripes=2)
        )
        (run.folder / "model-files").rmdir()  # The backup then says that it lacks them.
        kept = None
        for site_name in ("oslo", "undone"):
            with run.join(OpenSite, model, buffers=["statistic"], name=site_name) as site:
                model["dense"] += 1e-2
                site.step(100)
            digest_of_export(run.folder)  # It waits for the closing version.
            if kept is None:
                output("pin", run.folder, kept := objects("history", run.folder)[0]["recent"][1])
        output("restore", run.folder, kept, "--rewind")
        output("recipe", run.folder, "--step-tokens=1000")
        site = run.join(OpenSite, model, buffers=["statistic"], name="oslo")
        for batch in itertools.islice(site.batches(Data("rows", 5000), 4), 1000):
            model["dense"] += 1e-2 * random.standard_normal((32, 64), np.float32)
            model["statistic"][:] = random.random(3)
            with site.training(batch):
                site.step(len(batch))
            time.sleep(0.003)
        site.leave()
        *_, last = (each for each in objects("ledger", run.folder) if each["judgements"])
        version = f"--version={last['version']}"  # The closing version has no momentum.
        output("issue", run.folder, "--region=north", "--site=gone")
        output("revoke", run.folder, "--region=north", "--site=gone")
        output("quarantine", run.folder, "--region=north", "--site=oslo")
        shutil.rmtree(HERE / name, ignore_errors=True)
        shutil.copytree(back_up(run.folder, Path(folder) / "backups", version).place, HERE / name)
        expected = {
            "digest": digest_of_export(run.folder, version),
            "members": objects("members", run.folder),
            "recipe": output("recipe", run.folder),
        }
        (HERE / f"{name}.json").write_text(json.dumps(expected, indent=2) + "\n")
