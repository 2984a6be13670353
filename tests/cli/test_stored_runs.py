"""Hubs' disks as released versions wrote them. Never rewrite one: every release must open them."""

import json
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from backups import BACKUP_5_DIGEST
from safetensors import safe_open

HERE = Path(__file__).resolve().parent
HUGE = [1e300, -3.5e38]
HEADWATER = HERE.parents[1] / "build" / "bin" / "headwater"


def test_format_1_opens_whole():
    """It has version 0, a checkpoint and 14 entropy-coded steps. Another hub gave the digests."""
    command = [HEADWATER, "verify", HERE / "stored" / "format-1", "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert (found["ledger_size"], found["version"]) == (17, 14)
    assert found["digests"]["13"] == "3d4b33cd8eb7efd5c3027cf173511167"
    assert found["digest"] == "68995ce526f73e073af66182911e4edb"


def test_format_1_with_stripes_opens_whole():
    """Two stripes, of which a spare has taken one over. Another hub's disks gave the digest."""
    disks = [HERE / "stored" / "format-1-stripes" / name for name in ("head", "spare")]
    command = [HEADWATER, "verify", *disks, "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert (found["ledger_size"], found["version"]) == (14, 9)
    assert [(disk["stripe"], disk["term"]) for disk in found["disks"]] == [(0, 2), (1, 2)]
    assert found["digest"] == "877a631f86356715aed9a688a1f64763"


def test_format_2_opens_whole():
    """It has a pinned version, a restore of it, a slow tensor's steps and a closing version.
    Another hub's disk gave the digests."""
    command = [HEADWATER, "verify", HERE / "stored" / "format-2", "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert (found["ledger_size"], found["version"]) == (30, 19)
    assert 8 in found["disks"][0]["checkpoints"]
    assert found["digests"]["13"] == "21ca4a375320f10c44d549e9a4a15421"
    assert found["digest"] == "13ab3714fa769498a35304ace4a6ee25"


def test_format_2_keeps_its_arithmetic():
    """It has buffers, and goes on after a closing version. Another hub's disk gave the digest."""
    command = [HEADWATER, "verify", HERE / "stored" / "format-2-buffers", "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert (found["version"], found["digest"]) == (11, "cad6e1167375088a8289481f9c28a435")


def test_format_3_opens_whole():
    """It has buffers, and goes on after a closing version. Another hub's disk gave the digest."""
    command = [HEADWATER, "verify", HERE / "stored" / "format-3", "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert (found["ledger_size"], found["version"]) == (16, 10)
    assert found["digest"] == "1ceedaad26d7af3a7c0be0b7421d03e4"


def test_disks_that_expect_a_file_open_whole_and_miss_it(tmp_path):
    """Two stripes with a list of revocations. Another hub's disks gave the digest."""
    run = shutil.copytree(HERE / "stored" / "outlived", tmp_path / "run")
    command = [HEADWATER, "verify", run / "head", run / "worker", "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert (found["version"], found["digest"]) == (4, "3f5fd1c373be12fdd0a3e98cfe9e6f57")
    (run / "worker" / "revoked").unlink()
    found = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    assert f"{run / 'worker' / 'revoked'} is missing" in " ".join(found["problems"])


def test_a_run_with_a_wide_count_opens_whole(tmp_path):
    """Its int64 buffer is averaged as three floats. Another hub's disk gave the digest."""
    out = tmp_path / "out.safetensors"
    command = [HEADWATER, "verify", HERE / "stored" / "wide-count", "--json", "--export", out]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert (found["version"], found["digest"]) == (5, "3483d48a036a84e08dfa931d97c5881a")
    with safe_open(out, "numpy") as model:
        assert model.get_tensor("count").tolist() == [2**24 + 1, 2**60 + 1]
        assert '"exact"' not in model.metadata()["headwater.tensors"]


@pytest.mark.parametrize("name", ["format-4", "format-5", "format-6"])
def test_a_format_with_chapters_opens_whole(name):
    """stored/make.py made it, and wrote down what another hub's disk gave."""
    command = [HEADWATER, "verify", HERE / "stored" / name, "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    expected = json.loads((HERE / "stored" / f"{name}.json").read_text())
    assert len(expected["digests"]) > 1, "no step is replayed"
    assert {key: found[key] for key in expected} == expected


def records_of(file):
    """Bodies by tag, as docs/internals/formats.md frames them."""
    data, at, records = file.read_bytes(), 16, {}
    while at < len(data):
        tag, length = struct.unpack_from("<qQ", data, at)
        at += 40 + length
        records[tag] = data[at - length : at]
    return records


def takes_over(acceptor):
    """Whether its record has field 14, which comes just before the 18 bytes of `ledger_head`."""
    return b"\x70\x01\xa2\x01\x12" in acceptor.read_bytes()


def words_in(chapter, message="Manifest", file="manifest"):
    """Messages that are put end to end parse as one, with the fields of all."""
    command = ["protoc", f"-Iheadwater={HERE.parents[1] / 'src'}", f"headwater/proto/{file}.proto"]
    command += [f"--decode=headwater.proto.{message}"]
    text = subprocess.check_output(command, input=b"".join(chapter.values()), timeout=60)
    return set(text.decode().replace(":", " ").split())


def test_format_5_has_its_new_fields():
    words = words_in(records_of(HERE / "stored/format-5/chapters/000000.hw"))
    # Fields 11 and 32 are the size limit's records, which have no name any more.
    assert {"11", "32", "outline", "sketch"} - words == set()
    assert {"parts", "doubted", "readings", "failed", "retried"} - words == set()
    assert {"slice", "begins_slices", "ends_slices", "restored", "number"} - words == set()
    assert {"drained", "capped", "reported_from"} - words == set()
    assert (HERE / "stored/format-5/held").read_text() == "3"


def test_format_6_has_its_new_fields():
    words = words_in(records_of(HERE / "stored/format-6/chapters/000000.hw"))
    assert {"revocations", "REVOKED", "frozen", "FROZEN", "accepts_loss"} - words == set()
    assert {"discounted_tokens", "survey", "batch"} - words == set()
    assert {"recipe", "ceilings", "schedule", "settings", "required"} - words == set()
    assert {"largest_step", "step_tokens", "sample_tokens"} - words == set()
    assert (HERE / "stored/format-6/revoked.copy").exists()


def test_format_6_has_a_float64_beyond_the_range_of_fp32(tmp_path):
    out = tmp_path / "out.safetensors"
    command = [HEADWATER, "verify", HERE / "stored/format-6-float64", "--export", out]
    subprocess.run(command, capture_output=True, check=True)
    with safe_open(out, "numpy") as model:
        assert model.get_tensor("huge").tolist() == HUGE
        assert model.get_tensor("mask").tolist() == pytest.approx([-1e30] * 2)


def test_format_6_has_the_recipe_of_a_first_site():
    ledger = records_of(HERE / "stored/format-6-float64/ledger.hw")
    words = words_in({tag: body for tag, body in ledger.items() if tag > 0})
    assert {"author", "optimizer", "step_per_rate"} - words == set()


def test_format_6_opens_on_a_spare_in_a_run_from_its_backup():
    disk = HERE / "stored/format-6-spare"
    found = json.loads(subprocess.check_output([HEADWATER, "verify", disk, "--json"], timeout=60))
    backup = json.loads((HERE / "stored/backup-6.json").read_text())
    assert (found["version"], found["digest"]) == (0, backup["digest"])
    ledger = records_of(disk / "stripe-0/ledger.hw")
    words = words_in({tag: body for tag, body in ledger.items() if tag > 0})
    assert {"legacy", "undone_tokens", "recipe"} - words == set()


def test_format_5_opens_on_a_spare_that_died_in_its_takeover():
    disk = HERE / "stored/format-5-spare"
    found = json.loads(subprocess.check_output([HEADWATER, "verify", disk, "--json"], timeout=60))
    assert (found["version"], found["digest"]) == (0, BACKUP_5_DIGEST)
    record = {0: records_of(disk / "stripe-0/acceptor.hw")[-5]}
    assert "takes_over" in words_in(record, "AcceptorRecord", "agreement")
    ledger = records_of(disk / "stripe-0/ledger.hw")
    words = words_in({tag: body for tag, body in ledger.items() if tag > 0})
    assert {"legacy", "quarantines", "lineage", "tenure"} - words == set()
    assert (disk / "stripe-0/held").read_text() == "0"


def test_format_4_has_a_snapshot_and_a_chapter_with_each_new_kind_of_entry():
    """All but `legacy`, which only a run from a backup has."""
    ledger = records_of(HERE / "stored/format-4/ledger.hw")
    chapter = records_of(HERE / "stored/format-4/chapters/000000.hw")
    assert struct.unpack("<QQ", ledger[-20])[0] == 1024
    assert ledger[-21]
    assert min(tag for tag in ledger if tag > 0) == 1025
    assert list(chapter) == [*range(1, 1025)]
    words = words_in(chapter)
    assert {"rewind", "milestone", "voters", "evaluations", "link_use"} - words == set()
    assert {"quarantines", "ORDERED", "QUARANTINED"} - words == set()
    assert {"data", "whole", "sets", "bars", "leased", "returned", "samples"} - words == set()


def test_format_4_is_read_down_to_its_chapter(tmp_path):
    disk = shutil.copytree(HERE / "stored" / "format-4", tmp_path / "disk")
    chapter = bytearray((disk / "chapters/000000.hw").read_bytes())
    chapter[-1] ^= 1
    (disk / "chapters/000000.hw").write_bytes(chapter)
    command = [HEADWATER, "verify", disk, "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    assert not found["ok"]
