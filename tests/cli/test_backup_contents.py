"""A backup has all that the operator has ordered or given, wherever it is made."""

import shutil
import tomllib

import numpy as np
import pytest
from backups import STORED, ShapedRun, back_up
from command import call, eventually, objects, output, refusal
from hubs import Hubs, SharingHubs
from local_run import LocalRun
from open_site import OpenSite
from safetensors.numpy import save_file

WORDS = '{"words": "%s"}' % ("of the tokenizer " * 100_000)  # It takes several answers.


@pytest.fixture
def tokenized(tmp_path):
    """A run with a tokenizer, and a folder without it."""
    model, first = {"w": np.ones(8, np.float32)}, tmp_path / "first"
    first.mkdir()
    save_file(model, first / "model.safetensors")
    (first / "tokenizer.json").write_text(WORDS)
    with LocalRun(tmp_path / "run", start_from=first, regions=["north"]) as run:
        run.join(OpenSite, model)
        home = shutil.copytree(run.folder / "credentials", tmp_path / "hub/credentials").parent
        shutil.copy(run.folder / "cluster.toml", home)
        yield run, home


def start_from(target, folder, *options):
    return output("init", folder, "--region=north", "--from-backup", target, *options)


def test_a_backup_takes_the_models_files_from_the_hub(tokenized, tmp_path):
    _, home = tokenized
    back_up(home, tmp_path / "backups")
    assert "tokenizer" not in start_from(tmp_path / "backups", tmp_path / "second")
    assert (tmp_path / "second/model-files/tokenizer.json").read_text() == WORDS


def test_files_that_no_hub_has_are_missed_aloud_and_come_from_the_old_folder(tokenized, tmp_path):
    run, home = tokenized
    aside = (run.folder / "model-files").rename(tmp_path / "aside")
    done = call("backup", home, tmp_path / "backups", "--timeout-s=60")
    assert done.returncode == 0
    assert "lacks the model's configuration and tokenizer" in done.stderr
    aside.rename(run.folder / "model-files")
    assert "tokenizer" in start_from(tmp_path / "backups", tmp_path / "second")
    start_from(tmp_path / "backups", tmp_path / "third", "--credentials-from", run.folder)
    assert (tmp_path / "third/model-files/tokenizer.json").read_text() == WORDS


def test_a_hub_that_has_missed_a_quarantine_gives_no_backup_in_silence(tmp_path):
    target = tmp_path / "backups"
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.begin("north")
        output("drain", hubs.folder)
        version = hubs.status("west")["version"]
        hubs.kill("west")
        output("quarantine", hubs.folder, "--region=north", "--site=oslo", "--timeout-s=60")
        good = back_up(hubs.folder, target, "--region=north")
        hubs.kill("north", "east")
        hubs.serve("west")
        eventually(lambda: hubs.status("west").get("version") == version == good.version)

        words = ("backup", hubs.folder, target, "--region=west", "--keep=1", "--timeout-s=3")
        assert "--allow-old" in refusal(*words, "--version", version)
        assert "later bars or quarantines" in refusal(*words, "--allow-old")
        assert [str(folder) for folder in target.glob("version-*")] == [good.place]
        back_up(hubs.folder, tmp_path / "other", "--region=west", "--allow-old")


def test_a_quarantine_waits_through_runs_from_backups_until_its_region_joins(tmp_path):
    stored = STORED.with_name("backup-5")  # Its site oslo, of north, is quarantined.
    with ShapedRun(tmp_path / "second", "", "--from-backup", stored, regions=["east"]) as run:
        back_up(run.folder, tmp_path / "backups")
    options = ("--from-backup", tmp_path / "backups")
    with SharingHubs(tmp_path / "third", options=options, regions=["east"]) as hubs:
        hubs.serve("east")
        eventually(lambda: hubs.status("east").get("version") == 0)
        output("add-region", hubs.folder, "--region=north", "--budget-mbit-s=500")
        hubs.serve("north")
        eventually(lambda: hubs.status("north").get("version") == 0)
        output("drain", hubs.folder)  # It waits for north's grant.
        assert [member["quarantine"] for member in objects("members", hubs.folder)] == ["ordered"]
        output("release", hubs.folder, "--region=north", "--site=oslo")
        hubs.kill("north")
        hubs.serve("north")
        eventually(lambda: hubs.status("north").get("recovered"))
        output("drain", hubs.folder)
        back_up(hubs.folder, tmp_path / "released")
    with ShapedRun(tmp_path / "fourth", "", "--from-backup", tmp_path / "released") as run:
        [member] = eventually(lambda: objects("members", run.folder))
        assert member["quarantine"] == "none"


def test_a_backup_names_the_voters_of_its_day(tmp_path):
    regions = ["north", "east", "west", "south"]
    with SharingHubs(tmp_path / "run", "beat = 0.2", regions=regions, non_voters=["west"]) as hubs:
        hubs.begin("north")
        output("promote", hubs.folder, "--region=west", "--timeout-s=60")
        output("demote", hubs.folder, "--region=east", "--timeout-s=60")
        back_up(hubs.folder, tmp_path / "backups")
    second = tmp_path / "second"
    said = output(
        *("init", second, *(f"--region={name}" for name in regions)),
        *("--from-backup", tmp_path / "backups", "--credentials-from", hubs.folder),
    )
    assert "replica of east" in said
    assert "replica of west" not in said
    old = tomllib.loads((second / "first-backup/cluster.toml").read_text())
    assert [region.get("replica", True) for region in old["region"]] == [True, False, True, True]


def test_an_old_copy_of_the_folder_gives_a_run_no_revoked_credential_of_its_own(tmp_path):
    with SharingHubs(tmp_path / "run", "beat = 0.2", regions=["north"]) as hubs:
        hubs.begin("north")
        old = shutil.copytree(hubs.folder, tmp_path / "old", ignore=shutil.ignore_patterns("data"))
        (hubs.folder / "credentials/operator.pem").unlink()
        output("issue", hubs.folder, "--operator")
        output("revoke", hubs.folder, "--operator", "--older")
        back_up(hubs.folder, tmp_path / "backups")
    options = ("--from-backup", tmp_path / "backups", "--credentials-from", old)
    with ShapedRun(tmp_path / "second", "", *options) as run:
        output("history", run.folder, "--timeout-s=60")
        stale = old / "credentials/operator.pem"
        assert "different starts" in refusal("history", run.folder, "--credentials", stale)
