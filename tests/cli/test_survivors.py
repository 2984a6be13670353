"""The last backup, from a hub that can never recover."""

import shutil

import pytest
from command import call, output, refusal
from hubs import Hubs
from known_bug import known_bug


@pytest.fixture
def hubs(tmp_path, request):
    settings = f"beat = 0.3\ntakeover_s = 2\ncheckpoint_every = {getattr(request, 'param', 4)}"
    regions = ["north", "east", "west", "south"]
    with Hubs(tmp_path, settings, spares=1, regions=regions, non_voters=["south"]) as made:
        yield made


def train(hubs, region):
    hubs.begin(region)
    hubs.advance(region, 10)
    version = hubs.status(region)["version"]
    hubs.serve(region, 1)
    hubs.logs(f"{region}@1", "its copy of stripe 0 is warm")
    hubs.advance(region)
    return version


def cut_power(hubs):
    hubs.kill(*hubs.processes)
    for runtime in hubs.root.glob("*.run"):
        shutil.rmtree(runtime)


# Nothing proves a copy's checkpoint until the ledger has its digest, so the spare gets none.
@pytest.mark.parametrize(
    ("survivor", "hubs"), [("north", 4), ("south", 4), ("north@1", 10000)], indirect=["hubs"]
)
def test_a_rebooted_head_or_a_running_spare_gives_a_backup_with_no_majority(hubs, survivor):
    region, _, spare = survivor.partition("@")
    shown = train(hubs, region)
    if spare:
        hubs.kill(*(name for name in hubs.processes if name != survivor))
    else:
        cut_power(hubs)
        hubs.serve(region)

    words = f"--region={region}", "--allow-old", "--timeout-s=60"
    saved = output("backup", hubs.folder, hubs.root / "backups", *words).split()
    assert int(saved[2]) >= shown
    exported = output("export", hubs.folder, hubs.root / "model.safetensors", *words).split()
    assert exported[:4] == saved[:4]
    # It has not come to pass for current.
    assert "no hub can answer" in refusal("ledger", hubs.folder, words[0], "--timeout-s=1")


def test_a_rebooted_spare_gives_a_backup_of_its_copy(hubs):
    train(hubs, "north")
    cut_power(hubs)
    hubs.serve("north", 1)
    hubs.logs("north@1", "recovery needs to hear")
    words = "--region=north", "--allow-old", "--timeout-s=5"
    done = call("backup", hubs.folder, hubs.root / "backups", *words)
    with known_bug("a spare starts only from a copy that it has seen level with its holder"):
        assert done.returncode == 0, done.stderr


def test_a_rebooted_spare_gives_a_backup_once_the_operator_has_made_its_copy_a_store(tmp_path):
    with Hubs(tmp_path, "beat = 0.3\ntakeover_s = 2\ncheckpoint_every = 10000", spares=1) as hubs:
        shown = train(hubs, "north")
        cut_power(hubs)
        hubs.serve("north", 1)
        hubs.logs("north@1", "recovery needs to hear")
        hubs.kill("north@1")
        data = hubs.home("north") / "data/north@1"
        (data / "stripe-0").rename(data / "empty-0")
        (data / "copy-0").rename(data / "stripe-0")
        hubs.serve("north", 1)
        words = "--region=north", "--allow-old", "--timeout-s=60"
        assert int(output("backup", hubs.folder, tmp_path / "backups", *words).split()[2]) >= shown
