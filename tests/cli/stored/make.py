"""Makes a stored run in this release's format, for test_stored_runs.py. Run it once for a format:

    .venv/bin/python tests/cli/stored/make.py format-4

It keeps one hub's disk, and prints what `verify` finds on another's, for the test to expect.
"""

import itertools
import json
import shutil
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:0] = [str(HERE.parents[1] / "python"), str(HERE.parents[2] / "python")]

import numpy as np  # noqa: E402
from command import call  # noqa: E402
from headwater import ArraySite  # noqa: E402
from local_run import REGIONS, LocalRun, headwater_command, step_until  # noqa: E402
from readers import reader_of  # noqa: E402

RANDOM = np.random.default_rng(4)


def train(run, versions):
    """Dense, quiet and sparse tensors, so that steps have every kind of segment, and a buffer."""
    shapes = {"dense": (16, 64), "quiet": (50,), "rows": (64, 16), "statistic": (3,)}
    models = [
        {name: np.zeros(shape, np.float32) for name, shape in shapes.items()} for _ in REGIONS
    ]
    sites = [
        run.join(ArraySite, model, region=region, buffers=["statistic"])
        for model, region in zip(models, REGIONS, strict=True)
    ]
    turns = itertools.cycle(zip(sites, models, strict=True))

    def step():
        site, model = next(turns)
        model["dense"] += 1e-2 * RANDOM.standard_normal(shapes["dense"], np.float32)
        model["quiet"] += 1e-6 * RANDOM.standard_normal(shapes["quiet"], np.float32)
        model["rows"][RANDOM.integers(8) * 8] += 1e-2
        model["statistic"][:] = RANDOM.random(3)
        site.report_loss(2.0)
        site.step(100)

    last = sites[0].version.number + versions
    step_until(lambda: sites[0].version.number >= last, step)
    for site in sites:
        site.leave()
    run.export()  # It waits for the closing version.


def main(name):
    with tempfile.TemporaryDirectory() as folder:
        run = LocalRun(
            Path(folder) / "run",
            "wan_bits = 1.2\nbeat = 0.3\ncheckpoint_every = 100\nkeep_every_tokens = 30000",
            regions=(*REGIONS, "east"),
            non_voters=["east"],
        )
        with run:
            train(run, 4)
            with reader_of(run).hold(3) as version:
                version.report({"loss": 2.5})
            for command in ("quarantine", "release"):
                headwater_command(command, run.folder, "--region=north", "--site=site-0")
            call("pin", run.folder, "3")  # It fails if `keep_every_tokens` has pinned that one.
            headwater_command("promote", run.folder, "--region=east")
            headwater_command("restore", run.folder, "3", "--rewind")
            train(run, 4)
        kept, other = (run.folder / "data" / region for region in REGIONS)
        shutil.copytree(kept, HERE / name)
        found = json.loads(headwater_command("verify", other, "--json"))
        print({key: found[key] for key in ("ledger_size", "version", "digest", "digests")})


if __name__ == "__main__":
    main(sys.argv[1])
