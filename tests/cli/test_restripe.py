"""`headwater restripe`: a drained run goes on with another number of stripes."""

import os
import re
import shutil
import signal

import pytest
from command import REGIONS, call, eventually, objects, output, refusal
from earlier_start import EarlierStart, note_formats
from headwater_lab.running.ports import reserve_ports
from headwater_lab.running.rot import flip
from hubs import Hubs
from known_bug import known_bug

VALUES = 200_000


def set_stripes(hubs, stripes):
    """Gives every folder the cluster file of the same run with other machines."""
    draft = hubs.root / f"draft-{stripes}" / hubs.folder.name
    port = reserve_ports(3 * stripes * len(REGIONS))[0]
    regions = (f"--region={name}" for name in REGIONS)
    output("init", draft, "--base-port", port, "--stripes", stripes, *regions)
    run = re.search("^run = .*", (hubs.folder / "cluster.toml").read_text(), re.MULTILINE)[0]
    text = re.sub("^run = .*", run, (draft / "cluster.toml").read_text(), flags=re.MULTILINE)
    for folder in (hubs.folder, *(hubs.root / region for region in REGIONS)):
        (folder / "cluster.toml").write_text(text)
    hubs.stripes, hubs.spares = stripes, 0


def disks(hubs, region):
    return sorted((hubs.root / region / "data").glob(f"{region}*"))


def restripe(hubs, region, folders=None):
    home = hubs.root / region
    return ("restripe", home, *(folders or disks(hubs, region)), "--out", home / "new")


def take_new_disks(hubs, region):
    shutil.rmtree(hubs.root / region / "data")
    (hubs.root / region / "new").rename(hubs.root / region / "data")


def stop_all(hubs):
    running = [process for process in hubs.processes.values() if process.poll() is None]
    for process in running:
        process.terminate()
    assert not any(process.wait(120) for process in running)


def holds_history(hubs, region):
    return any(
        all(one["stored"] and one["here"] for one in found["kept"])
        for found in objects("history", hubs.folder, "--region", region)
    )


def digest_of(hubs, version, region):
    said = output("export", hubs.folder, hubs.root / "x", "--version", version, "--region", region)
    return said.split("(")[1].split(")")[0]


def train_and_pin(hubs):
    """Leaves a drained run whose pin has long lost its steps."""
    hubs.serve_all()
    hubs.site("oslo", "north", values=VALUES)
    hubs.advance("north", 1)
    output("drain", hubs.folder)
    pinned = hubs.status("north")["version"]
    output("pin", hubs.folder, pinned)
    output("resume", hubs.folder)
    hubs.advance("north", 9)
    hubs.stop("oslo")
    output("drain", hubs.folder)
    eventually(lambda: all(holds_history(hubs, region) for region in REGIONS))
    return pinned, digest_of(hubs, pinned, "north")


def checkpoint_name(hubs, version):
    [entry] = objects("ledger", hubs.folder, "--version", version)
    return f"payloads/{entry['digest']}.sealed"


@pytest.mark.parametrize(("before", "after"), [(1, 3), (3, 2)])
def test_a_drained_run_goes_on_with_other_stripes(tmp_path, before, after):
    with Hubs(tmp_path, "beat = 0.5\ncheckpoint_every = 3", stripes=before) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north", values=VALUES)
        hubs.advance("north", 4)
        output("pin", hubs.folder, 3)
        recipe = output("recipe", hubs.folder, "--rate=0.1")
        stolen = hubs.issue("stolen", "north")
        output("revoke", hubs.folder, "--region=north", "--site=stolen")
        output("drain", hubs.folder)
        eventually(lambda: all(holds_history(hubs, region) for region in REGIONS))
        ledger = objects("ledger", hubs.folder)
        hubs.stop("oslo")
        stop_all(hubs)
        [old] = objects("verify", *disks(hubs, "north"))

        assert "first set the new number" in refusal(*restripe(hubs, "north"))
        set_stripes(hubs, after)
        assert "restripe" in refusal("serve", tmp_path / "north", "--region=north")
        if before > 1:
            assert "holds stripe 2" in refusal(*restripe(hubs, "north", disks(hubs, "north")[:2]))
        for region in REGIONS:
            command = restripe(hubs, region)
            assert old["digest"] in output(*command)
            assert "exists" in refusal(*command)
            take_new_disks(hubs, region)
            # As on a new machine, which has only what the operator gives it.
            for file in (tmp_path / region).rglob("*revoked*"):
                if "data" not in file.parts:
                    file.unlink()
        [new] = objects("verify", *disks(hubs, "north"))
        assert (new["ok"], new["stripes"], new["digest"]) == (True, after, old["digest"])

        hubs.serve_all()
        eventually(lambda: all(hubs.status(r).get("version") == old["version"] for r in REGIONS))
        assert objects("ledger", hubs.folder)[: len(ledger)] == ledger
        assert output("recipe", hubs.folder) == recipe
        assert "`headwater resume`" in call("status", hubs.folder).stdout
        output("resume", hubs.folder, "--timeout-s=120")
        hubs.site("bergen", "north", values=VALUES)
        for region in REGIONS:
            hubs.advance(region, 4)
        output("restore", hubs.folder, 3)
        assert hubs.site("stolen", "north", stolen, VALUES).wait(120) == 1
        assert "was revoked" in hubs.log("stolen")


def test_a_recent_version_can_be_read_after_a_restripe(tmp_path):
    with Hubs(tmp_path, "beat = 0.1\ncheckpoint_every = 1000") as hubs:
        hubs.begin("north")
        hubs.advance("north", 4)
        hubs.stop("oslo")
        output("drain", hubs.folder)
        newest = hubs.status("north")["version"]
        export = ("export", hubs.folder, tmp_path / "x", "--version", newest - 3)
        output(*export)
        stop_all(hubs)
        set_stripes(hubs, 2)
        for region in REGIONS:
            output(*restripe(hubs, region))
            take_new_disks(hubs, region)
        hubs.serve_all()
        eventually(lambda: all(hubs.status(r).get("version") == newest for r in REGIONS))
        with known_bug("the ledger's digests of steps are those of the old stripes"):
            assert call(*export).returncode == 0


def test_kept_versions_that_are_still_in_the_steps_outlast_a_restripe(tmp_path):
    settings = "beat = 0.1\ncheckpoint_every = 1000\nouter_momentum = 0.5"
    with Hubs(tmp_path, settings, stripes=2) as hubs:
        hubs.begin("north")
        hubs.stop("oslo")
        output("drain", hubs.folder)
        eventually(lambda: all(holds_history(hubs, region) for region in REGIONS))
        [mean] = (one["version"] for one in objects("history", hubs.folder)[0]["kept"])
        pinned = mean - 1
        digests = {version: digest_of(hubs, version, "north") for version in (mean, pinned)}
        names = [checkpoint_name(hubs, version) for version in digests]
        stop_all(hubs)
        # As when a stop comes before a stripe has written its parts, and so has all its steps.
        slow = {region: disks(hubs, region)[-1] for region in REGIONS}
        for region, disk in slow.items():
            shutil.copytree(disk, tmp_path / "early" / region)
            (tmp_path / "early" / region / names[0]).unlink()
        hubs.serve_all()
        output("pin", hubs.folder, pinned, "--timeout-s=60")
        eventually(lambda: all(holds_history(hubs, region) for region in REGIONS))
        stop_all(hubs)
        set_stripes(hubs, 3)
        for region, disk in slow.items():
            shutil.rmtree(disk / "payloads")
            (tmp_path / "early" / region / "payloads").rename(disk / "payloads")
            output(*restripe(hubs, region))
            take_new_disks(hubs, region)
            assert all((new / name).exists() for new in disks(hubs, region) for name in names)

        hubs.serve_all()
        eventually(lambda: all(holds_history(hubs, region) for region in REGIONS))
        assert {version: digest_of(hubs, version, "west") for version in digests} == digests
        output("restore", hubs.folder, mean)


SETTINGS = "beat = 0.1\ncheckpoint_every = 3\nhistory = 1"


def test_a_run_that_ends_with_a_restore_goes_on_though_one_hub_missed_it(tmp_path):
    with Hubs(tmp_path, SETTINGS) as hubs:
        pinned, digest = train_and_pin(hubs)
        hubs.stop("west")
        undo = int(output("restore", hubs.folder, pinned).split()[-1].rstrip("."))
        eventually(lambda: holds_history(hubs, "north") and holds_history(hubs, "east"))
        stop_all(hubs)
        set_stripes(hubs, 2)
        for region in REGIONS:
            output(*restripe(hubs, region))
            take_new_disks(hubs, region)

        hubs.serve_all()
        for region in REGIONS:
            eventually(lambda r=region: hubs.status(r).get("version") == undo + 1)
            assert digest_of(hubs, undo + 1, region) == digest_of(hubs, pinned, region) == digest
        output("resume", hubs.folder, "--timeout-s=120")
        hubs.site("bergen", "north", values=VALUES)
        hubs.advance("west")
        output("restore", hubs.folder, undo)
        assert "damage" not in output("status", hubs.folder)


@pytest.mark.parametrize("lacks", ["verdict", "bytes"])
def test_a_hub_that_stopped_in_the_midst_of_a_version_is_restriped_after_another(tmp_path, lacks):
    def restripe_beside(region):
        return ("restripe", hubs.home(region), *disks(hubs, region), "--out", tmp_path / "new")

    def paused_with_open_vote():
        west = hubs.processes["west"]
        west.send_signal(signal.SIGSTOP)
        os.waitpid(west.pid, os.WUNTRACED)
        shutil.rmtree(tmp_path / "copy", ignore_errors=True)
        found = objects("verify", shutil.copytree(disk, tmp_path / "copy"))[0]["undecided"]
        if not found:
            west.send_signal(signal.SIGCONT)
        return found

    with Hubs(tmp_path, "beat = 0.01\nhistory = 0\ncheckpoint_every = 4") as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("west")
        [disk] = disks(hubs, "west")
        if lacks == "verdict":
            eventually(paused_with_open_vote)
            hubs.kill("west")
        else:
            output("drain", hubs.folder)
            hubs.stop("west")
            for payload in (disk / "payloads").iterdir():
                payload.unlink()
            output("resume", hubs.folder, "--region=north")
            output("resume", hubs.folder, "--region=east")
        hubs.advance("north")
        hubs.stop("oslo")
        call("drain", hubs.folder)
        version = hubs.status("north")["version"]
        digest = digest_of(hubs, version, "north")
        stop_all(hubs)
        set_stripes(hubs, 2)
        assert "with the same --out" in refusal(*restripe_beside("west"))
        for region in REGIONS:
            output(*restripe_beside(region))
            shutil.rmtree(hubs.home(region) / "data")
            (hubs.home(region) / "data").mkdir()
        for region in REGIONS:
            for name in hubs.machines(region):
                shutil.move(tmp_path / "new" / name, hubs.home(region) / "data" / name)

        hubs.serve_all()
        eventually(lambda: hubs.status("west").get("version") == version)
        assert digest_of(hubs, version, "west") == digest
        output("resume", hubs.folder, "--timeout-s=120")
        hubs.site("bergen", "north")
        hubs.advance("west")
        assert "damage" not in output("status", hubs.folder)


def test_a_disk_that_has_yet_to_fetch_the_run_is_not_called_a_run_without_versions(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        shutil.rmtree(hubs.home("north") / "data")
        hubs.serve("north")
        eventually(lambda: hubs.status("north").get("role") == "recovering")
        stop_all(hubs)
        set_stripes(hubs, 2)
        assert "has yet to fetch the run" in refusal(*restripe(hubs, "north"))


@pytest.mark.parametrize("old_head", [True, False], ids=["with-old-head", "spare-alone"])
def test_a_spares_disk_of_a_run_that_was_started_over_is_served_once_restriped(tmp_path, old_head):
    with Hubs(tmp_path, "beat = 0.2\ntakeover_s = 2", spares=1, options=["--run=old"]) as hubs:
        EarlierStart(hubs)
        hubs.serve_all()
        hubs.serve("north", 1)
        hubs.site("oslo", "east", values=VALUES)
        hubs.advance("north")
        hubs.logs("north@1", "it is a spare")
        hubs.kill("north")
        eventually(lambda: (hub := hubs.status("north")).get("machine") == 1 and hub["voting"])
        hubs.stop("oslo")
        output("drain", hubs.folder)
        version = hubs.status("east")["version"]
        digest = digest_of(hubs, version, "east")
        stop_all(hubs)
        set_stripes(hubs, 2)
        named = disks(hubs, "north")
        output(*restripe(hubs, "north", named if old_head else named[1:]))
        for region in ("east", "west"):
            output(*restripe(hubs, region))
        for region in REGIONS:
            take_new_disks(hubs, region)
        note_formats(hubs, "north", 2)  # The spare's store has no count of them.

        hubs.serve_all()
        head = hubs.processes["north"]
        eventually(
            lambda: head.poll() is not None or hubs.status("north").get("version") == version
        )
        assert head.poll() is None, hubs.log("north")
        assert digest_of(hubs, version, "north") == digest


def test_disks_without_a_sound_pin_are_refused_unless_a_replaced_machine_has_it(tmp_path):
    with Hubs(tmp_path, SETTINGS) as hubs:
        pinned, digest = train_and_pin(hubs)
        name = checkpoint_name(hubs, pinned)
        stop_all(hubs)
        set_stripes(hubs, 2)
        [disk] = disks(hubs, "north")
        replaced = shutil.copytree(disk, tmp_path / "replaced")
        flip(disk / name, 100_000)
        assert f"version {pinned} is damaged" in refusal(*restripe(hubs, "north"))
        (disk / name).unlink()
        assert f"lack version {pinned}, which is pinned" in refusal(*restripe(hubs, "north"))
        [found] = objects("verify", disk)
        assert found["problems"] == [f"it lacks version {pinned}, which is pinned"]
        assert not (tmp_path / "north/new").exists()

        output(*restripe(hubs, "north", [disk, replaced]))
        take_new_disks(hubs, "north")
        assert "every check passed" in output("verify", *disks(hubs, "north"))
        output(*restripe(hubs, "east"))
        take_new_disks(hubs, "east")
        output(*restripe(hubs, "west"))
        take_new_disks(hubs, "west")
        # The ledger has no digest for the new parts until a majority holds them.
        for disk in (*disks(hubs, "east"), *disks(hubs, "west")):
            (disk / name).unlink()
        hubs.serve_all()
        eventually(lambda: all(holds_history(hubs, region) for region in REGIONS))
        assert digest_of(hubs, pinned, "west") == digest
