"""Makes a stored run in this release's format, for test_stored_runs.py. Run it once for a format:

    .venv/bin/python tests/cli/stored/make.py format-5

It keeps one hub's disk, and writes what `verify` finds on another's to NAME.json, for the test.
It replaces both, so never give it the name of a released format. It takes some minutes.
"""

import itertools
import json
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:0] = [str(HERE.parents[1] / "python"), str(HERE.parents[2] / "python")]

import numpy as np  # noqa: E402
from command import call  # noqa: E402
from headwater import ArraySite, Data  # noqa: E402
from local_run import REGIONS, LocalRun, headwater_command, step_until  # noqa: E402
from readers import reader_of  # noqa: E402

RANDOM = np.random.default_rng(4)
SHAPES = {"dense": (16, 64), "quiet": (50,), "rows": (64, 16), "statistic": (3,)}


def new_model():
    return {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}


def train(run, versions, commands=()):
    """Dense, quiet and sparse tensors, so that steps have every kind of segment, and a buffer.

    It makes so many versions, and as many again after each of the operator's `commands`.
    """
    models = [new_model() for _ in REGIONS]
    sites = [
        run.join(ArraySite, model, region=region, buffers=["statistic"])
        for model, region in zip(models, REGIONS, strict=True)
    ]
    loaders = [iter(site.batches(Data("rows", 1_000_000), 4)) for site in sites]
    turns = itertools.cycle(zip(sites, models, loaders, strict=True))

    def step():
        site, model, loader = next(turns)
        next(loader)
        model["dense"] += 1e-2 * RANDOM.standard_normal(SHAPES["dense"], np.float32)
        model["quiet"] += 1e-6 * RANDOM.standard_normal(SHAPES["quiet"], np.float32)
        model["rows"][RANDOM.integers(8) * 8] += 1e-2
        model["statistic"][:] = RANDOM.random(3)
        site.report_loss(2.0)
        site.step(100)

    def make_versions():
        last = sites[0].version.number + versions
        step_until(lambda: sites[0].version.number >= last, step)

    make_versions()
    for command, *words in commands:
        headwater_command(command, run.folder, *words)
        make_versions()
    for site in sites:
        site.leave()
    run.export()  # It waits for the closing version.


def have_a_quarantine_refuse_a_delta(run):
    """The ledger refuses only a delta that is already on its way, so this may take a few tries."""
    for _ in range(10):
        train(run, 3, [("quarantine", "--region=south"), ("release", "--region=south")])
        if "refused_quarantined" in headwater_command("ledger", run.folder, "--json"):
            return
    raise AssertionError("no delta was refused")


def leave_samples_in_every_state(run):
    """A file that is empty, and so fails, one that stays open, and a batch that a `break` drops."""
    for _ in range(2):  # The second site tries the failed file again.
        site = run.join(ArraySite, model := new_model(), buffers=["statistic"])
        short = site.stream(Data("short files", 3), lambda file: range(8 * file), 4)
        long = site.stream(Data("long files", 3), lambda _: range(1000), 4)
        batches = site.batches(Data.of(np.linspace(0, 1, 400).reshape(100, 4)), 4)
        for source, steps in [(batches, 2), (short, None), (long, 20)]:
            if source is short:
                next(iter(batches))
                next(iter(batches))
                batches.give_back()
            for _ in itertools.islice(source, steps):
                model["dense"] += 1e-2 * RANDOM.standard_normal(SHAPES["dense"], np.float32)
                site.step(100)
        site.leave()


def fill_a_chapter(run):
    """With small entries. All that came before is then in a chapter, and in a snapshot."""

    def fill(site):
        while not (run.folder / "data/north/chapters/000000.hw").exists():
            for command in ("quarantine", "release"):
                headwater_command(
                    command, run.folder, f"--region={REGIONS[site % 2]}", f"--site=site-{site}"
                )

    with ThreadPoolExecutor() as pool:
        list(pool.map(fill, range(4)))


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
            call("pin", run.folder, "3")  # It fails if `keep_every_tokens` has pinned that one.
            headwater_command("promote", run.folder, "--region=east")
            headwater_command("restore", run.folder, "3", "--rewind")
            headwater_command("data", "skip", run.folder, "--from=4", "--to=4")
            have_a_quarantine_refuse_a_delta(run)
            leave_samples_in_every_state(run)
            fill_a_chapter(run)
            train(run, 4)
        kept, other = (run.folder / "data" / region for region in REGIONS)
        found = json.loads(headwater_command("verify", other, "--json"))
        expected = {key: found[key] for key in ("ledger_size", "version", "digest", "digests")}
        shutil.rmtree(HERE / name, ignore_errors=True)
        shutil.copytree(kept, HERE / name)
        (HERE / f"{name}.json").write_text(json.dumps(expected, indent=2) + "\n")


if __name__ == "__main__":
    main(sys.argv[1])
