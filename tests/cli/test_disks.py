"""Damaged disks, disks and sites of another history, and a hub that is served twice."""

import random
import shutil

import numpy as np
import pytest
from command import REGIONS, call, eventually, objects, output, refusal
from headwater_lab.running.ports import reserve_ports
from headwater_lab.running.rot import flip, rot
from hubs import Hubs
from safetensors.numpy import load_file


@pytest.fixture
def hubs(tmp_path):
    with Hubs(tmp_path, "beat = 0.1\ncheckpoint_every = 4") as made:
        made.serve_all()
        made.site("site", "north")
        made.advance("north", 10)
        yield made


def disk(hubs, region):
    return hubs.root / region / "data" / region


def kill(hubs, *names):
    for name in names:
        hubs.processes[name].kill()
        hubs.processes[name].wait()


def rot_all(hubs):
    for rank, region in enumerate(REGIONS):
        assert rot(disk(hubs, region), rank, len(REGIONS), random.Random(rank)) > 3


def test_rot_on_every_replica_is_repaired_at_a_start_and_by_the_scrub(hubs):
    output("drain", hubs.folder)
    before = objects("ledger", hubs.folder)
    for region in REGIONS:
        hubs.stop(region)
    rot_all(hubs)
    assert "damaged" in refusal("verify", disk(hubs, "north"))
    hubs.serve_all()
    output("resume", hubs.folder, "--timeout-s=120")
    for region in REGIONS:
        hubs.advance(region)
    assert objects("ledger", hubs.folder)[: len(before)] == before

    def repaired():
        return output("status", hubs.folder).count("has repaired damage") == len(REGIONS)

    eventually(repaired)
    output("drain", hubs.folder)
    flip(disk(hubs, "east") / "ledger.hw", 1000)
    eventually(lambda: "of the ledger is damaged" in output("status", hubs.folder))
    eventually(repaired)
    hubs.stop("east")
    assert "every check passed" in output("verify", disk(hubs, "east"))


@pytest.mark.parametrize("name", ["claim.hw", "revoked"])
def test_verify_names_a_file_that_was_deleted(tmp_path, name):
    with Hubs(tmp_path, "beat = 0.1", spares=1, regions=["north"]) as hubs:
        hubs.serve_all()
        hubs.site("site", "north")
        hubs.advance("north")
        hubs.serve("north", 1)
        hubs.issue("gone", "north")
        gone = ("--region=north", "--site=gone")
        eventually(lambda: call("revoke", hubs.folder, *gone).returncode == 0)
    output("verify", disk(hubs, "north"))
    (disk(hubs, "north") / name).unlink()
    assert f"{name} is missing" in call("verify", disk(hubs, "north")).stdout
    with hubs:
        hubs.serve("north")
        eventually((disk(hubs, "north") / name).exists)
    output("verify", disk(hubs, "north"))


@pytest.mark.parametrize("history", [0, 10])
def test_a_hub_whose_stripes_payloads_were_swapped_serves_only_the_right_values(tmp_path, history):
    def export(region):
        output("export", hubs.folder, tmp_path / f"{region}.model", "--region", region)
        return load_file(tmp_path / f"{region}.model")

    with Hubs(tmp_path, f"beat = 0.1\ncheckpoint_every = 4\nhistory = {history}", 2) as hubs:
        hubs.serve_all()
        hubs.site("site", "north", values=32_768)  # Equal stripes, so that no size tells.
        hubs.advance("west", 10)
        output("drain", hubs.folder)
        right = export("north")
        eventually(lambda: hubs.status("west")["version"] == hubs.status("north")["version"])
        kill(hubs, "west", "west@1")
        first, second = (tmp_path / "west/data" / name / "payloads" for name in ("west", "west@1"))
        aside = first.rename(tmp_path / "aside")
        second.rename(first)
        aside.rename(second)
        (tmp_path / "west.log").write_text("")
        for stripe in range(2):
            hubs.serve("west", stripe)
        eventually(lambda: "serving from version" in hubs.log("west"))
        before, _, after = hubs.log("west").partition("serving from version")
        # With history, a kept checkpoint's own digest may give the swap away first.
        assert "rebuilding it" in before or (history and "doesn't match the ledger" in before)
        assert "rebuilding it" not in after
        np.testing.assert_equal(export("west"), right)
        for kept in objects("history", hubs.folder, "--region", "north")[0]["kept"]:
            read = ("export", hubs.folder, tmp_path / "x", "--version", kept["version"])
            right = output(*read, "--region=north")
            assert eventually(lambda r=read: call(*r, "--region=west").stdout) == right


def test_a_disk_and_a_site_from_before_the_run_was_started_over_are_refused(hubs):
    kill(hubs, *REGIONS)
    old = shutil.move(disk(hubs, "west"), hubs.root / "old")
    hubs.start_over()
    assert "earlier start" in refusal("serve", hubs.root / "west", "--region=west", "--data", old)
    hubs.serve_all()
    eventually(lambda: any("different starts" in e["line"] for e in hubs.events("site", "log")))
    hubs.site("new", "north")
    hubs.advance("north")
    assert [each["site"] for each in objects("members", hubs.folder) if each.get("site")] == ["new"]


def test_a_copy_of_a_hub_stops_and_the_hub_goes_on(hubs):
    copy = hubs.root / "copy"
    shutil.copytree(hubs.root / "west", copy, ignore=shutil.ignore_patterns("data"))
    text, port = (copy / "cluster.toml").read_text(), hubs.site_port("west")
    for old, new in zip((port - 1, port), reserve_ports(2), strict=True):
        text = text.replace(f':{old}"', f':{new}"')
    (copy / "cluster.toml").write_text(text)
    said = refusal("serve", copy, "--region", "west", "--runtime", copy / "runtime")
    assert "another process serves as this machine" in said
    hubs.advance("west")


def test_version_0_is_the_given_file_or_nothing(hubs, tmp_path):
    given = tmp_path / "given"
    output("export", hubs.folder, given)
    run = tmp_path / "next"
    output("init", run, "--region=only", "--base-port", reserve_ports(2)[0], "--from", given)
    output("begin", run, "--offline")
    for file in (given, run / "first-weights.safetensors"):
        flip(file, file.stat().st_size - 4)
    assert "damaged" in refusal("init", tmp_path / "other", "--region=only", "--from", given)
    assert "first_weights" in refusal(
        "serve", run, "--region", "only", "--runtime", run / "runtime"
    )
