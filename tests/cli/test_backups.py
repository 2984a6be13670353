"""`headwater backup` on a run that goes on."""

import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest
from backups import STORED, back_up, digest_of_export, saved_in
from command import BIN, eventually, objects, output, refusal
from hubs import Hubs, SharingHubs, SufferingHub

CRAWLING_MBIT_S = 0.01  # A backup then takes over a minute.


def set_budget(hubs, mbit_s):
    output("budget", hubs.folder, "--region=north", "--mbit-s", mbit_s)
    for machine in hubs.machines("north"):
        hubs.logs(machine, f"has a budget of {mbit_s} ")


def count_begun_files(process, folder):
    """They have no names yet."""
    with suppress(FileNotFoundError):
        opened = Path(f"/proc/{process.pid}/fd").iterdir()
        return sum(
            folder in file.readlink().parents and file.is_file() and file.stat().st_size > 0
            for file in opened
        )
    return 0


@pytest.fixture
def hubs(tmp_path):
    with SharingHubs(tmp_path / "first", "beat = 0.2", stripes=2, regions=["north"]) as started:
        started.begin("north")
        yield started


def test_a_run_of_another_shape_gets_the_same_values_though_one_hub_alone_has_them(hubs, tmp_path):
    saved = back_up(hubs.folder, tmp_path / "backups")
    hubs.kill(*hubs.processes)
    options = ("--from-backup", tmp_path / "backups")
    with Hubs(tmp_path / "second", "beat = 0.2", options=options) as second:
        second.call_roll()
        for region in ("north", "east"):
            shutil.copytree(second.folder / "first-backup", second.home(region) / "first-backup")
        damaged = second.home("east") / "first-backup/part-1"
        damaged.write_bytes(damaged.read_bytes()[::-1])
        second.serve_all("east", "west")
        second.logs("east", "part-1 is damaged")
        second.site("early", "west")
        second.logs("west", 'site "early" waits')
        eventually(lambda: "first-backup" in second.status("west").get("waiting_for", ""))
        second.kill("early")

        second.serve("north")
        for region in ("east", "west"):
            eventually(lambda region=region: second.status(region).get("version") == 0)
            again = back_up(second.folder, tmp_path / region, "--region", region)
            assert (again.version, again.digest, again.values) == (0, saved.digest, saved.values)
        second.site("lima", "west")
        second.advance("north")
        assert {each["site"] for each in objects("members", second.folder)} == {"oslo", "lima"}
        second.kill(*second.processes)
        assert objects("verify", second.home("west") / "data/west")[0]["ok"]


def test_a_backup_that_is_cut_off_or_finds_no_room_leaves_the_last_one_whole(hubs, tmp_path):
    target = tmp_path / "backups"
    first = back_up(hubs.folder, target)
    values = first.values
    command = (BIN / "headwater", "backup", hubs.folder, target, "--keep=1", "--timeout-s=60")
    assert hubs.start("full", "prlimit", "--fsize=10000", *command).wait(120) == 1
    assert "File too large" in hubs.log("full")
    assert [*target.iterdir()] == [Path(first.place)]

    set_budget(hubs, CRAWLING_MBIT_S)
    hubs.start("slow", *command)
    eventually(lambda: len([*target.iterdir()]) == 2)
    assert "another process is writing" in refusal(*command[1:])
    hubs.kill("slow")
    said = output("init", tmp_path / "second", "--region=a", "--from-backup", target)
    assert first.place in said
    assert first.values == values

    last = back_up(hubs.folder, target, "--local")
    assert {*target.iterdir()} == {Path(first.place), Path(last.place)}


def test_a_backup_reads_the_ledger_within_the_budget(tmp_path):
    with SharingHubs(tmp_path, "beat = 0.01", regions=["north", "east"]) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north", values=128)
        hubs.advance("north", 100)
        output("drain", hubs.folder)
        set_budget(hubs, 0.2)
        ledger_bytes = 200 * hubs.status("north")["version"]  # Each entry has more.
        began = time.monotonic()
        back_up(hubs.folder, tmp_path / "backups", "--region=north")
        assert time.monotonic() - began > 8 * ledger_bytes / (0.2e6 / 4)


def test_a_backup_goes_on_from_where_it_was_when_its_hub_was_killed(hubs, tmp_path):
    output("drain", hubs.folder)
    hubs.kill("oslo")
    calm, target = back_up(hubs.folder, tmp_path / "calm"), tmp_path / "backups"
    set_budget(hubs, CRAWLING_MBIT_S)
    options = ("--version", calm.version, "--timeout-s=120")
    backup = hubs.start("backup", BIN / "headwater", "backup", hubs.folder, target, *options)
    eventually(lambda: count_begun_files(backup, target) == 2)
    hubs.kill(*hubs.machines("north"))
    hubs.edit(f"budget_mbit_s = {CRAWLING_MBIT_S}", "budget_mbit_s = 100")
    hubs.serve_all()
    assert backup.wait(240) == 0, hubs.log("backup")
    assert saved_in(hubs.log("backup"))[0].values == calm.values


def begin_crawling_backup(hub, target):
    """Returns the version, once both stripes have sent some of it."""
    output("budget", hub.folder, "--region=north", "--mbit-s=0.1")
    for machine in range(hub.stripes):
        hub.logs(machine, "has a budget of 0.1 ")
    options = ("--region=north", "--timeout-s=600")
    backup = hub.start("backup", BIN / "headwater", "backup", hub.folder, target, *options)
    eventually(lambda: count_begun_files(backup, target) == 2)
    [folder] = target.iterdir()
    return int(folder.name.split("-")[1])


def finish_backup(hub, target):
    """Returns the version. It waits for less than the backup's timeout."""
    code, said = hub.processes["backup"].wait(120), (hub.root / "backup.log").read_text()
    assert code == 0, said
    [saved] = saved_in(said)
    assert saved.place in output("init", target.parent / "b", "--region=a", "--from-backup", target)
    return saved.version


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.parametrize("stripe", [0, 1])
def test_a_backup_goes_on_at_a_spare_that_takes_over(tmp_path, stripe, fault):
    with SufferingHub(tmp_path / "run", stripes=2, spares=1) as hub:
        hub.train()
        version = begin_crawling_backup(hub, tmp_path / "backups")
        hub.signal(stripe, fault)
        output("budget", hub.folder, "--region=north", "--mbit-s=100")
        assert finish_backup(hub, tmp_path / "backups") == version


def lose_stripe(hub):
    """Leaves no disk with what north's stripe 1 had. Until a spare starts, the head has a copy."""

    def payloads(disk):
        return {file.name for file in disk.glob("payloads/*.sealed")}

    lost = payloads(hub.disk(1))
    assert lost
    shutil.rmtree(hub.disk(1))
    shutil.rmtree(hub.disk(0) / "copy-1")
    eventually(lambda: not any(lost & payloads(hub.disk(1, region)) for region in hub.regions))


def test_a_backup_takes_a_newer_version_if_the_spare_lacks_its_own(tmp_path):
    with SufferingHub(tmp_path / "run", stripes=2, spares=1) as hub:
        hub.edit("[hub]\n", "[hub]\ncheckpoint_every = 4\nhistory = 0\n")
        hub.train(spares=False)
        hub.logs(0, "its copy of stripe 1 is warm")
        version = begin_crawling_backup(hub, tmp_path / "backups")
        hub.signal(1, signal.SIGKILL)
        output("budget", hub.folder, "--region=north", "--mbit-s=100")
        hub.site("lima", hub.regions[-1])
        hub.advance(hub.regions[-1], 40)
        lose_stripe(hub)
        hub.serve("north", 2)
        assert finish_backup(hub, tmp_path / "backups") > version


def test_backups_go_on_through_a_restart_and_only_the_newest_are_kept(hubs, tmp_path):
    target = tmp_path / "backups"
    (target / "version-notes").mkdir(parents=True)
    (target / "version-notes/mine.txt").touch()
    options = ("--every=1s", "--keep=2", "--timeout-s=2")
    hubs.start("backup", BIN / "headwater", "backup", hubs.folder, target, *options)
    hubs.logs("backup", "deleted")
    hubs.kill("north@1")
    hubs.logs("backup", "is tried again in 1 s")
    before = len(saved_in(hubs.log("backup")))
    hubs.serve("north", 1)
    eventually(lambda: len(saved_in(hubs.log("backup"))) > before)
    hubs.kill("backup")

    output("drain", hubs.folder)
    last = back_up(hubs.folder, target, "--keep=2")
    assert last.digest == digest_of_export(hubs.folder)
    assert len([*target.glob("*/backup.hw")]) == 2
    assert Path(last.place).exists()
    assert (target / "version-notes/mine.txt").exists()


def test_a_bad_call_is_refused_and_changes_nothing(hubs, tmp_path):
    target = tmp_path / "backups"
    foreign = shutil.copytree(STORED, target / "version-1-20270101T000000.000Z")

    def refused(*words):
        return refusal("backup", hubs.folder, *words, "--timeout-s=60")

    assert 'another run, named "stored"' in refused(target, "--keep=1")
    assert 'another run, named "stored"' in refused(target, "--every=1h")
    assert "is itself a backup" in refused(foreign)
    assert "is not a folder" in refused(foreign / "part-0")
    assert "has no version 1000000 yet" in refused(target, "--version=1000000")
    assert "leave out --version" in refused(target, "--version=1", "--every=1h")
    for period in ("", "0s", "10", "1.5h", "-1h", "1y", "400d"):
        assert "a whole number and a unit" in refused(target, "--every", period)
    assert [*target.iterdir()] == [foreign]


def test_kept_credentials_admit_the_members_but_no_revoked_one_and_no_old_disk(hubs, tmp_path):
    gone = hubs.issue("gone", "north")
    output("revoke", hubs.folder, "--region=north", "--site=gone")
    back_up(hubs.folder, tmp_path / "backups")
    output("add-region", hubs.folder, "--region=left", "--budget-mbit-s=1000")
    removed = hubs.issue("lima", "left")
    output("remove-region", hubs.folder, "--region=left")
    hubs.kill(*hubs.processes)
    options = ("--from-backup", tmp_path / "backups", "--credentials-from", hubs.folder)
    with SharingHubs(tmp_path / "second", "beat = 0.2", 2, 0, options, ["north"]) as second:
        old_disk = ("--data", hubs.folder / "data/north", "--runtime", tmp_path / "runtime")
        assert "is from another run" in refusal("serve", second.folder, "--region=north", *old_disk)
        second.serve_all()
        second.site("oslo", "north", hubs.root / "oslo.pem")
        second.advance("north")
        hub = hubs.folder / "credentials/hub-left.pem"
        for credential, cause in [
            (gone, "revoked"),
            (removed, "removed"),
            (hub, "different starts"),
        ]:
            assert cause in refusal("history", second.folder, "--credentials", credential)
