"""Makes a stored run in this release's format, for test_stored_runs.py. Run it once for a format:

    .venv/bin/python tests/cli/stored/make.py format-5

It keeps one hub's disk, and writes what `verify` finds on another's to NAME.json, for the test.
NAME-spare is a spare's disk in the midst of a takeover, in a run from this format's backup. So run
make_backup.py first. It replaces all three, so never give it the name of a released format.
It takes some minutes.
"""

import itertools
import json
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:0] = [str(HERE.parent), str(HERE.parents[1] / "python"), str(HERE.parents[2] / "python")]

import numpy as np  # noqa: E402
from command import call, eventually  # noqa: E402
from headwater import Data, Reader  # noqa: E402
from hubs import SharingHubs  # noqa: E402
from local_run import REGIONS, LocalRun, headwater_command, step_until  # noqa: E402
from open_site import OpenSite  # noqa: E402
from readers import reader_of  # noqa: E402
from test_stored_runs import takes_over  # noqa: E402

RANDOM = np.random.default_rng(4)
SHAPES = {"dense": (16, 64), "quiet": (50,), "rows": (64, 16), "statistic": (3,)}


def new_model():
    model = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    model["statistic"][0] = np.inf  # Steps then carry its stand-in.
    return model


def train(run, versions, commands=(), leap=1):
    """Dense, quiet and sparse tensors, so that steps have every kind of segment, and a buffer.

    It makes so many versions, and as many again after each of the operator's `commands`.
    In the last two, the first site's steps are `leap` times as large.
    """
    models = [new_model() for _ in REGIONS]
    sites = [
        run.join(OpenSite, model, region=region, buffers=["statistic"])
        for model, region in zip(models, REGIONS, strict=True)
    ]
    loaders = [iter(site.batches(Data("rows", 1_000_000), 4)) for site in sites]
    leaps_at = sites[0].version.number + versions - 2
    turns = itertools.cycle(zip(sites, models, loaders, strict=True))

    def step():
        site, model, loader = next(turns)
        size = 1e-2 * (leap if site is sites[0] and site.version.number >= leaps_at else 1)
        model["dense"] += size * RANDOM.standard_normal(SHAPES["dense"], np.float32)
        model["quiet"] += 1e-6 * RANDOM.standard_normal(SHAPES["quiet"], np.float32)
        model["rows"][RANDOM.integers(8) * 8] += 1e-2
        model["statistic"][1:] = RANDOM.random(2)
        if site is sites[0] or site.version.number % 3 == 0:
            site.report_loss(2.0)
        time.sleep(0.002)
        with site.training(next(loader)):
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
        site = run.join(OpenSite, model := new_model(), buffers=["statistic"])
        short = site.stream(Data("short files", 3), lambda file: range(8 * file), 4)
        long = site.stream(Data("long files", 3), lambda _: range(1000), 4)
        batches = site.batches(Data.of(np.linspace(0, 1, 400).reshape(100, 4)), 4)
        for source, steps in [(batches, 2), (short, None), (long, 20)]:
            if source is short:
                _, skipped, trained = itertools.islice(batches, 3)
                batches.give_back(skipped)
                with site.training(trained):
                    site.step(100)
                batches.close()  # The ledger then lists the first as a repeat.
            for batch in itertools.islice(source, steps):
                model["dense"] += 1e-2 * RANDOM.standard_normal(SHAPES["dense"], np.float32)
                with site.training(batch):
                    site.step(100)
        site.leave()


def slice_the_data_state(run):
    """So many bars that no entry on a thin link has room for all, and a restore beside them."""
    headwater_command("budget", run.folder, "--mbit-s=2")
    for first in range(500_000, 1_000_000, 100_000):
        ranges = (f"--samples={each}" for each in range(first, first + 100_000, 500))
        headwater_command("data", "skip", run.folder, "--set=rows", *ranges)
    train(run, 2)
    headwater_command("restore", run.folder, "3")


def cap_and_drain(run):
    headwater_command("cap", run.folder, "--region=north", "--site=site-0", "--tokens-s=100")
    train(run, 4)
    headwater_command("uncap", run.folder, "--region=north", "--site=site-0")
    headwater_command("drain", run.folder)
    headwater_command("resume", run.folder, "--region=north")
    headwater_command("resume", run.folder)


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


def catch_a_takeover(root, backup):
    """The disk of a second spare that has claimed its tenure and not voted, or None if it was too
    quick. The first spare's tenure is in a change of voters, and a reader holds a version."""
    shape = {"regions": [*REGIONS, "east", "west"], "non_voters": ["west"], "spares": 2}
    with SharingHubs(root, "takeover_s = 2", options=("--from-backup", backup), **shape) as hubs:

        def hand_over(spare):
            hubs.serve("north", spare)
            hubs.logs(f"north@{spare}", "its copy of stripe 0 is warm")
            time.sleep(2)  # The reader renews its hold, and the spare hears of it.
            hubs.kill(hubs.machine("north", spare - 1))

        hubs.serve_all()
        eventually(lambda: hubs.status("north").get("version") == 0)
        credential = hubs.credential("reader", "north")
        with Reader(",".join(hubs.site_addresses("north")), credential) as reader, reader.hold():
            hand_over(1)
            eventually(lambda: (own := hubs.status("north")).get("machine") == 1 and own["voting"])
            headwater_command("promote", hubs.folder, "--region=west")
            hand_over(2)
            disk = hubs.folder / "data/north@2"
            acceptor, deadline = disk / "stripe-0/acceptor.hw", time.monotonic() + 30
            while not (acceptor.exists() and takes_over(acceptor)) and time.monotonic() < deadline:
                pass
            hubs.kill("north@2")
    return disk if takes_over(acceptor) else None


def keep(disk, name):
    shutil.rmtree(HERE / name, ignore_errors=True)
    shutil.copytree(disk, HERE / name)


def main(name):
    with tempfile.TemporaryDirectory() as folder:
        run = LocalRun(
            Path(folder) / "run",
            "wan_bits = 1.2\nbeat = 0.3\ncheckpoint_every = 100\nkeep_every_tokens = 30000",
            regions=(*REGIONS, "east"),
            non_voters=["east"],
        )
        with run:
            cap_and_drain(run)
            with reader_of(run).hold(3) as version:
                version.report({"loss": 2.5})
            call("pin", run.folder, "3")  # It fails if `keep_every_tokens` has pinned that one.
            headwater_command("promote", run.folder, "--region=east")
            headwater_command("restore", run.folder, "3", "--rewind")
            headwater_command("data", "skip", run.folder, "--from=4", "--to=4")
            have_a_quarantine_refuse_a_delta(run)
            train(run, 10, leap=100)
            slice_the_data_state(run)
            leave_samples_in_every_state(run)
            fill_a_chapter(run)
            train(run, 4)
        kept, other = (run.folder / "data" / region for region in REGIONS)
        found = json.loads(headwater_command("verify", other, "--json"))
        expected = {key: found[key] for key in ("ledger_size", "version", "digest", "digests")}
        keep(kept, name)
        (HERE / f"{name}.json").write_text(json.dumps(expected, indent=2) + "\n")
        backup = HERE / name.replace("format", "backup")
        tries = (catch_a_takeover(Path(folder) / f"try-{at}", backup) for at in range(10))
        keep(next(filter(None, tries)), f"{name}-spare")


if __name__ == "__main__":
    main(sys.argv[1])
