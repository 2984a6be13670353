"""A backup that a release has stored opens whole, and a bad one is refused by name."""

import json
import shutil

import numpy as np
import pytest
from backups import BACKUP_5_DIGEST, STORED, Saved, ShapedRun, back_up, digest_of_export
from command import call, objects, output, refusal
from open_site import OpenSite

DIGEST = "78b9103c96f81b67052477f0e5a975b4"


def init(folder, backup, *options):
    return "init", folder, "--region=north", "--from-backup", backup, *options


def test_a_stored_backup_starts_a_run_with_all_that_it_had(tmp_path):
    with ShapedRun(
        tmp_path / "run", "keep_every_tokens = 1000", "--from-backup", STORED, stripes=3
    ) as run:
        assert digest_of_export(run.folder) == DIGEST
        [member] = objects("members", run.folder)
        assert (member["site"], member["applied_tokens"]) == ("oslo", 4000)
        [rows] = objects("data", run.folder)
        assert (rows["done"], rows["free"]) == ([[0, 3999]], [[4000, 4999]])
        again = back_up(run.folder, tmp_path / "again")
        assert again.values == Saved(0, "", STORED).values
        first_momentum = np.frombuffer(again.values, np.float32)[1024:2048]
        assert np.count_nonzero(first_momentum) == 1024

        model = {"dense": np.zeros((32, 64), np.float32), "statistic": np.zeros(3, np.float32)}
        progress = run.join(OpenSite, model, buffers=["statistic"]).progress
        assert (progress.steps, progress.tokens, progress.unit) == (1000, 4000, "tokens")
        assert model["statistic"].all()


def test_a_stored_backup_of_format_6_has_its_recipe_and_its_undone_work_too(tmp_path):
    stored = STORED.with_name("backup-6")
    expected = json.loads(stored.with_suffix(".json").read_text())
    with ShapedRun(tmp_path / "run", "", "--from-backup", stored) as run:
        assert digest_of_export(run.folder) == expected["digest"]
        assert output("recipe", run.folder) == expected["recipe"]
        assert back_up(run.folder, tmp_path / "again").values == Saved(0, "", stored).values
        members = objects("members", run.folder)
    for key in ("site", "in_model_tokens", "undone_tokens", "quarantine"):
        assert [each[key] for each in members] == [each[key] for each in expected["members"]]
    assert sorted(each["undone_tokens"] for each in members) == [0, 100]


def test_a_stored_backup_of_format_5_has_its_quarantine_and_its_revocation_too(tmp_path):
    stored = STORED.with_name("backup-5")
    with ShapedRun(tmp_path / "run", "", "--from-backup", stored) as run:
        assert digest_of_export(run.folder) == BACKUP_5_DIGEST
        [member] = objects("members", run.folder)
        assert (member["applied_tokens"], member["quarantine"]) == (4000, "ordered")
        again = back_up(run.folder, tmp_path / "again")
        assert again.values == Saved(0, "", stored).values
        assert np.count_nonzero(np.frombuffer(again.values, np.float32)[1024:2048]) == 1024
        model = {"dense": np.zeros((32, 64), np.float32), "statistic": np.zeros(3, np.float32)}
        assert run.join(OpenSite, model, buffers=["statistic"]).progress.lineage
    assert "lacks the model's configuration" in output(*init(tmp_path / "other", stored))
    # Only the old run's authority, which isn't kept, could put the list in force.
    assert b"gone" in (tmp_path / "run/first-backup/backup.hw").read_bytes()


def flip(at):
    def change(file):
        data = bytearray(file.read_bytes())
        data[at] ^= 1
        file.write_bytes(data)

    return change


@pytest.mark.parametrize(
    ("name", "change", "cause"),
    [
        ("part-0", flip(5), "part-0 is damaged: shard 0"),
        ("part-1", flip(-1), "part-1 is damaged: shard 2"),
        ("part-1", lambda file: file.write_bytes(b"12345"), "part-1 has 5 bytes"),
        ("part-1", lambda file: file.unlink(), "part-1 is missing"),
        ("backup.hw", flip(9), "backup.hw is damaged"),
        ("backup.hw", flip(100), "backup.hw is damaged"),
        ("backup.hw", lambda file: file.write_bytes(b""), "backup.hw is cut short"),
        ("backup.hw", lambda file: file.write_text("text " * 50), "is no backup of Headwater"),
        ("backup.hw", lambda file: file.unlink(), "a backup that was cut off"),
    ],
)
def test_a_bad_backup_is_named_and_nothing_is_written(tmp_path, name, change, cause):
    change(shutil.copytree(STORED, tmp_path / "backup") / name)
    assert cause in refusal(*init(tmp_path / "run", tmp_path / "backup"))
    assert not (tmp_path / "run").exists()


def test_the_newest_finished_backup_is_taken_and_a_damaged_one_is_never_passed_over(tmp_path):
    target = tmp_path / "backups"
    older, newer, cut_off = (
        shutil.copytree(STORED, target / f"version-{number}-20270101T000000.000Z")
        for number in (9, 10, 11)
    )
    (cut_off / "backup.hw").unlink()
    assert f"from {newer}\n" in output(*init(tmp_path / "first", target))
    flip(0)(newer / "part-0")
    assert f"the backup before it, name {older}" in refusal(*init(tmp_path / "second", target))
    output(*init(tmp_path / "second", older))


def test_a_start_that_cannot_work_is_refused(tmp_path):
    run, other = tmp_path / "run", tmp_path / "other"
    assert "has no backup" in refusal(*init(run, tmp_path))
    assert "No such file" in refusal(*init(run, tmp_path / "absent"))
    assert "is not a folder" in refusal(*init(run, STORED / "part-0"))
    assert "name a folder" in refusal(*init(run, ""))
    assert "neither a folder nor s3://" in refusal(*init(run, "gs://bucket/path"))
    assert "stripes" in refusal(*init(run, STORED, "--stripes=4"))
    assert call(*init(run, STORED, "--from=model")).returncode == 2

    output("init", other, "--region=north")
    assert "leave out --run" in refusal(*init(run, STORED, "--credentials-from", other, "--run=x"))
    (other / "credentials/authority.pem").unlink()
    assert "authority.pem" in refusal(*init(run, STORED, "--credentials-from", other))
    assert not run.exists()
    assert "comes too late" in refusal("init", other, "--from-backup", STORED)
    assert not (other / "first-backup").exists()
