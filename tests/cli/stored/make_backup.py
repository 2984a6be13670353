"""Makes a backup in this release's format, for test_backup_files.py. Run it once for a format:

    .venv/bin/python tests/cli/stored/make_backup.py backup-5

It prints what the run itself says of that version, for the tests to expect. It replaces the
backup, so never give it the name of a released format.
"""

import itertools
import shutil
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:0] = [str(HERE.parents[1] / "python"), str(HERE.parents[2] / "python")]

import numpy as np  # noqa: E402
from backups import ShapedRun, back_up, digest_of_export  # noqa: E402
from command import objects, output  # noqa: E402
from headwater import Data  # noqa: E402
from open_site import OpenSite  # noqa: E402
from safetensors.numpy import save_file  # noqa: E402


def main(name):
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
        print(digest_of_export(run.folder, version), site.progress)
        print(objects("members", run.folder), objects("data", run.folder))


if __name__ == "__main__":
    main(sys.argv[1])
