"""Makes a stored run in this release's format, for test_stored_runs.py. Run it once for a format:

    .venv/torch/bin/python tests/cli/stored/make.py format-6

It keeps one hub's disk, and writes what `verify` finds on another's to NAME.json, for the test.
It also makes this format's backup, and NAME-spare: a spare's disk in the midst of a takeover, in a
run from that backup. NAME-float64 has a buffer beyond the range of fp32.
It replaces all four, so never give it the name of a released format. It takes some minutes.
"""

import itertools
import json
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[:0] = [
    str(HERE.parents[2] / each) for each in ("tests/cli", "tests/python", "python", "lab")
]

import headwater  # noqa: E402
import numpy as np  # noqa: E402
import torch  # noqa: E402
from command import call, eventually  # noqa: E402
from headwater import Data, HeadwaterError, Reader  # noqa: E402
from hubs import SharingHubs  # noqa: E402
from local_run import REGIONS, LocalRun, headwater_command, step_until  # noqa: E402
from make_backup import make_backup  # noqa: E402
from open_site import OpenSite  # noqa: E402
from readers import reader_of  # noqa: E402
from test_stored_runs import HUGE, takes_over  # noqa: E402

RANDOM = np.random.default_rng(4)
SHAPES = {"dense": (16, 64), "quiet": (50,), "rows": (64, 16), "statistic": (3,)}


def new_model():
    model = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    model["statistic"][0] = np.inf  # Steps then carry its stand-in.
    return model


def train(run, versions, commands=()):
    """Dense, quiet and sparse tensors, so that steps have every kind of segment, and a buffer.

    It makes so many versions, and as many again after each of the operator's `commands`.
    """
    models = [new_model() for _ in REGIONS]
    sites = [
        run.join(OpenSite, model, region=region, buffers=["statistic"])
        for model, region in zip(models, REGIONS, strict=True)
    ]
    loaders = [iter(site.batches(Data("rows", 1_000_000), 4)) for site in sites]
    turns = itertools.cycle(zip(sites, models, loaders, strict=True))

    def step():
        site, model, loader = next(turns)
        model["dense"] += 1e-2 * RANDOM.standard_normal(SHAPES["dense"], np.float32)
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


def have_a_delta_refused(run, verdict, command):
    """A site has work in no version when the operator gives `command(name)`."""
    for name in (f"{verdict}-{attempt}" for attempt in range(10)):
        site = run.join(OpenSite, model := new_model(), buffers=["statistic"], name=name)
        with ThreadPoolExecutor() as pool, suppress(HeadwaterError):
            first, *words = command(name)
            ordered = None
            while not (ordered and ordered.done()):
                model["dense"] += 1e-2 * RANDOM.standard_normal(SHAPES["dense"], np.float32)
                site.step(100)
                time.sleep(0.002)
                if site.receipts and not ordered:
                    ordered = pool.submit(headwater_command, first, run.folder, *words)
        site.close()
        call("resume", run.folder)  # It fails if nothing was drained.
        run.export()  # It waits for the verdicts.
        if verdict in headwater_command("ledger", run.folder, "--json", "--from=1"):
            return
    raise AssertionError(f"no delta was {verdict}")


def have_a_step_discounted(run):
    """It is begun more versions ago than the run allows."""
    site = run.join(OpenSite, model := new_model(), buffers=["statistic"])
    batches = site.batches(Data("late rows", 400), 8)
    with site.training(next(iter(batches))):
        train(run, 12)
        model["dense"] += 1e-2
        site.step(100)
    site.leave()


def state_a_recipe(run):
    words = "--rate=AdamW=1e-3", "--schedule=0:0", "--schedule=10:1e-3", "--largest-step=1"
    headwater_command("recipe", run.folder, *words, "--setting=AdamW.betas=0.9,0.95")
    headwater_command("recipe", run.folder, "--step-tokens=1000000", "--sample-tokens=4096")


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


def store_a_huge_float64(root):
    """Returns the disk. NumPy's sites have no such type."""
    model = torch.nn.Linear(8, 8)
    model.register_buffer("huge", torch.tensor(HUGE, dtype=torch.float64))
    model.register_buffer("mask", torch.full((2,), -1e30))
    optimizer = torch.optim.Adam(model.parameters())
    with LocalRun(root, regions=["north"]) as run:
        with run.join(
            headwater.join, model, optimizer, buffers=["huge", "mask"], tokens_per_step=1
        ) as site:

            def step(values):
                model(torch.ones(8)).sum().backward()
                model.huge.copy_(torch.tensor(values, dtype=torch.float64))
                model.mask.fill_(-1e30 if values is HUGE else 0)
                optimizer.step()

            step_until(lambda: site.version.number > 2, lambda: step([0.1, 0.1]))
            step(HUGE)  # A buffer may go back to such values only if the run had them.
        run.export()
    return root / "data/north"


def keep(disk, name):
    shutil.rmtree(HERE / name, ignore_errors=True)
    shutil.copytree(disk, HERE / name)


def main(name):
    make_backup(backup := name.replace("format", "backup"))
    with tempfile.TemporaryDirectory() as folder:
        keep(store_a_huge_float64(Path(folder) / "float64"), f"{name}-float64")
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
            have_a_delta_refused(run, "refused_frozen", lambda _: ("drain", "--freeze"))
            have_a_delta_refused(
                run, "refused_revoked", lambda name: ("revoke", "--region=north", f"--site={name}")
            )
            have_a_step_discounted(run)
            headwater_command("accept-loss", run.folder)
            state_a_recipe(run)
            slice_the_data_state(run)
            leave_samples_in_every_state(run)
            fill_a_chapter(run)
            train(run, 4)
        kept, other = (run.folder / "data" / region for region in REGIONS)
        found = json.loads(headwater_command("verify", other, "--json"))
        expected = {key: found[key] for key in ("ledger_size", "version", "digest", "digests")}
        keep(kept, name)
        (HERE / f"{name}.json").write_text(json.dumps(expected, indent=2) + "\n")
        tries = (catch_a_takeover(Path(folder) / f"try-{at}", HERE / backup) for at in range(10))
        keep(next(filter(None, tries)), f"{name}-spare")


if __name__ == "__main__":
    main(sys.argv[1])
