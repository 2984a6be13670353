"""Kept versions, and going back to one."""

import shutil
import signal

import pytest
from command import REGIONS, call, eventually, objects, output, preloading, refusal
from hubs import Hubs
from safetensors import safe_open


@pytest.fixture(params=[1, 2], ids=["one-stripe", "two-stripes"])
def hubs(tmp_path, request):
    with Hubs(tmp_path, "beat = 0.1\ncheckpoint_every = 4\nhistory = 3", request.param) as made:
        made.serve_all()
        for region in REGIONS:
            made.site(f"{region}-0", region)
        made.advance("north", 6)
        yield made


def history(hubs, *options):
    return next(iter(objects("history", hubs.folder, *options)), {"kept": []})


def export(hubs, version, *options):
    """Returns the digest, which the reader has checked against the values."""
    said = output("export", hubs.folder, hubs.root / "model", "--version", version, *options)
    return said.split("(")[1].split(")")[0]


def pin_newest(hubs):
    output("drain", hubs.folder)
    version = eventually(lambda: hubs.status("north").get("version"))
    output("pin", hubs.folder, version)
    output("resume", hubs.folder)
    return version


@pytest.mark.parametrize("stripes", [1, 2])
def test_a_pin_that_only_a_replaced_machine_has_comes_back_to_every_hub(tmp_path, stripes):
    def payloads():
        return set(tmp_path.glob("[ew]*/data/*/payloads/*.sealed"))

    settings = "beat = 0.1\ncheckpoint_every = 4\nhistory = 0\ntakeover_s = 2"
    with Hubs(tmp_path, settings, stripes, spares=1) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("north", 6)
        pinned = pin_newest(hubs)
        digest = export(hubs, pinned)
        for region in REGIONS:
            eventually(lambda own=region: history(hubs, "--region", own)["kept"][0]["here"])
        old = payloads()
        hubs.advance("west", 30)
        last = stripes - 1
        hubs.kill(hubs.machine("north", last), *hubs.machines("east"), *hubs.machines("west"))
        copies = tmp_path.glob(f"*/data/*/copy-{last}/payloads/*.sealed")
        for file in [*old & payloads(), *copies]:
            file.unlink()

        hubs.serve_all("east", "west")
        hubs.serve("north", stripes)
        hubs.logs(hubs.machine("north", stripes), f"holding stripe {last}")
        hubs.advance("north")
        eventually(lambda: hubs.status("north").get("voting"))
        hubs.advance("north")
        assert not history(hubs, "--region=north")["kept"][0]["here"]

        hubs.serve("north", last)
        hubs.logs(hubs.machine("north", last), "it is a spare")
        for region in REGIONS:
            eventually(lambda own=region: history(hubs, "--region", own)["kept"][0]["here"])
            assert export(hubs, pinned, "--region", region) == digest


def test_a_pin_that_only_copies_have_comes_back_to_their_holders(tmp_path):
    settings = "beat = 0.1\ncheckpoint_every = 4\nhistory = 0"
    with Hubs(tmp_path, settings, stripes=2, spares=1, regions=["north"]) as hubs:
        hubs.begin("north")
        pinned = pin_newest(hubs)
        digest = export(hubs, pinned)
        eventually(lambda: history(hubs)["kept"][0]["here"])
        old = list(tmp_path.glob("north/data/*/payloads/*.sealed"))
        hubs.advance("north", 30)

        def is_copied():
            copies = {file.name for file in tmp_path.glob("north/data/*/copy-*/payloads/*")}
            return all(file.name in copies for file in old if file.exists())

        eventually(is_copied)
        hubs.kill(*hubs.machines("north"))
        for file in old:
            file.unlink(missing_ok=True)
        hubs.serve_all()
        hubs.advance("north")
        eventually(lambda: history(hubs)["kept"][0]["here"])
        assert export(hubs, pinned) == digest


def test_history_thins_out_and_a_pin_outlasts_it_and_a_lost_disk(hubs):
    pinned = pin_newest(hubs)
    digest = export(hubs, pinned)
    hubs.advance("north", 30)
    kept = history(hubs)["kept"]
    assert [one["version"] for one in kept if one["pinned"]] == [pinned]
    assert sum(one["stored"] and not one["pinned"] for one in kept) in (3, 4)
    gone = next(v for v in range(1, pinned) if v % 4)
    # Hubs keep their steps for 15 s for one that connected late, and asked for them.
    read_gone = ("export", hubs.folder, hubs.root / "x", "--version", gone, "--region")
    eventually(lambda: all(call(*read_gone, region).returncode for region in REGIONS))
    assert "headwater history" in refusal("export", hubs.folder, hubs.root / "x", "--version", gone)
    assert "is gone" in refusal("pin", hubs.folder, gone)
    assert "not kept" in refusal("restore", hubs.folder, gone)

    for stripe in range(hubs.stripes):
        hubs.stop(hubs.machine("west", stripe))
    shutil.rmtree(hubs.root / "west" / "data")
    for stripe in range(hubs.stripes):
        hubs.serve("west", stripe)
    eventually(
        lambda: any(
            one["pinned"] and one["here"] for one in history(hubs, "--region", "west")["kept"]
        )
    )
    assert export(hubs, pinned, "--region", "west") == digest

    output("unpin", hubs.folder, pinned)
    assert "not pinned" in refusal("unpin", hubs.folder, pinned)


def test_a_restore_can_be_undone_and_no_old_work_follows_it(hubs):
    pinned = pin_newest(hubs)
    hubs.advance("north", 5)
    asleep = [hubs.processes[name] for name in ("west", "east-0")]
    for process in asleep:
        process.send_signal(signal.SIGSTOP)
    output("restore", hubs.folder, pinned, "--region", "north")
    made = history(hubs, "--region", "north")["restore"]["version"]
    hubs.advance("north")
    for process in asleep:
        process.send_signal(signal.SIGCONT)

    def entries():
        return [
            entry for entry in objects("ledger", hubs.folder) if (entry["version"] or 0) >= made
        ]

    def applied():
        return [
            one for entry in entries() for one in entry["judgements"] if one["verdict"] == "applied"
        ]

    eventually(lambda: {one["delta"][0] for one in applied()} == set("012"))
    assert entries()[0]["restores"] == pinned
    assert all(one["trained_from"] >= made for one in applied())
    for region in REGIONS:
        assert any("restore" in event["line"] for event in hubs.events(f"{region}-0", "log"))

    undone = export(hubs, made - 1, "--region", "north")
    output("drain", hubs.folder)
    for version, digest in ((made - 1, undone), (pinned, export(hubs, pinned))):
        output("restore", hubs.folder, version)
        assert digest in output("export", hubs.folder, hubs.root / "model")

    names = [hubs.machine("north", stripe) for stripe in range(hubs.stripes)]
    eventually(
        lambda: digest in output("export", hubs.folder, hubs.root / "x", "--region", "north")
    )
    for name in names:
        hubs.stop(name)
    assert digest in output("verify", *(hubs.root / "north" / "data" / name for name in names))


@pytest.fixture
def restored(tmp_path):
    """A run at rest, and the pinned version that it has just gone back to."""
    with Hubs(tmp_path, "beat = 0.1\ncheckpoint_every = 4\nhistory = 0") as hubs:
        hubs.begin("north")
        source = pin_newest(hubs)
        hubs.advance("north", 10)
        output("drain", hubs.folder)
        yield hubs, source, int(output("restore", hubs.folder, source).split()[-1].strip("."))


def test_a_restore_that_is_repeated_keeps_its_undo(restored):
    hubs, source, undo = restored
    digest = export(hubs, undo)
    assert output("restore", hubs.folder, source).endswith(f"restore version {undo}.\n")
    made = output("restore", hubs.folder, undo).split()[1]
    assert export(hubs, made) == digest


def test_a_restore_of_the_newest_version_is_its_own_undo(restored):
    hubs, _, _ = restored
    output("resume", hubs.folder)
    hubs.advance("north")
    output("drain", hubs.folder)
    newest = hubs.status("north")["version"]
    output("pin", hubs.folder, newest)
    assert output("restore", hubs.folder, newest).endswith(f"restore version {newest}.\n")


def test_the_source_of_a_recent_restore_can_be_pinned_again(restored):
    hubs, source, _ = restored
    digest = export(hubs, source)
    output("unpin", hubs.folder, source)
    eventually(lambda: source not in [kept["version"] for kept in history(hubs)["kept"]])
    output("pin", hubs.folder, source)
    output("resume", hubs.folder)
    hubs.advance("north", 20)
    assert export(hubs, source) == digest


def test_a_pin_is_confirmed_only_once_replaced_disks_have_it_too(tmp_path):
    with Hubs(tmp_path, "beat = 0.1\ncheckpoint_every = 4") as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north", values=100_000)
        eventually(lambda: sum(one["stored"] for one in history(hubs)["kept"]) >= 6)
        hubs.stop("oslo")
        output("drain", hubs.folder)
        output("budget", hubs.folder, "--mbit-s=2")
        hubs.give(*REGIONS)
        for region in ("east", "west"):
            hubs.kill(region)
            shutil.rmtree(hubs.home(region) / "data")
            hubs.serve(region)
            eventually(lambda region=region: hubs.status(region).get("voting"))
        version = history(hubs, "--region=north")["kept"][2]["version"]
        [entry] = objects("ledger", hubs.folder, "--version", version)
        output("pin", hubs.folder, version, "--region=north")
        assert len(list(tmp_path.glob(f"*/data/*/payloads/{entry['digest']}.sealed"))) >= 2


def test_unpin_says_when_the_version_still_takes_room(tmp_path):
    for kept in (0, 10):
        with Hubs(tmp_path / str(kept), f"beat = 0.1\nhistory = {kept}", regions=["north"]) as hubs:
            hubs.begin("north")
            assert ("is still kept" in output("unpin", hubs.folder, pin_newest(hubs))) == bool(kept)


def test_a_pin_does_not_wait_for_a_paused_replica(hubs):
    output("drain", hubs.folder)
    version = hubs.status("north")["version"]
    hubs.processes["west"].send_signal(signal.SIGSTOP)
    output("pin", hubs.folder, version, "--timeout-s=1000")


def test_stripes_that_share_only_an_old_version_are_exported_with_that(tmp_path):
    settings = "beat = 0.1\ncheckpoint_every = 4\nhistory = 0"
    with Hubs(tmp_path, settings, stripes=2, regions=["north"]) as hubs:
        hubs.begin("north")
        pinned = pin_newest(hubs)
        digest = export(hubs, pinned)
        [entry] = objects("ledger", hubs.folder, "--version", pinned)
        hubs.advance("north", 30)
        head, worker = (hubs.home("north") / "data" / name for name in hubs.machines("north"))
        hubs.stop("north@1")
        behind = shutil.copytree(worker, tmp_path / "behind")
        hubs.serve("north", 1)
        hubs.advance("north", 60)
        hubs.kill(*hubs.processes)
    output("verify", head, behind, "--export", tmp_path / "out")
    with safe_open(tmp_path / "out", "np") as model:
        assert model.metadata()["headwater.version"] == str(pinned)
        assert model.metadata()["headwater.digest"].startswith(digest)

    # The head's machine was replaced, and the new one has yet to fetch the pin.
    new_head = shutil.copytree(head, tmp_path / "new")
    (new_head / f"payloads/{entry['digest']}.sealed").unlink()
    output("verify", new_head, head, behind, "--export", tmp_path / "both")
    assert (tmp_path / "both").read_bytes() == (tmp_path / "out").read_bytes()


def test_a_version_is_exported_from_a_hub_that_has_reached_it(tmp_path):
    with Hubs(tmp_path, "beat = 1") as hubs:
        hubs.serve_all()
        hubs.site("site", "east", values=1_000_000)
        hubs.advance("north", 1)
        output("drain", hubs.folder)
        output("budget", hubs.folder, "--region=north", "--mbit-s=0.1")
        hubs.give(*REGIONS)
        hubs.stop("north")
        hubs.serve("north")
        version = eventually(lambda: hubs.status("north").get("version")) + 1
        output("resume", hubs.folder)
        eventually(lambda: hubs.status("east")["version"] >= version)
        # North stays only a little behind.
        hubs.kill("site")
        for _ in range(10):
            export(hubs, version)


def test_history_is_asked_of_a_hub_that_is_not_left_behind(tmp_path):
    with Hubs(tmp_path, "beat = 0.1") as hubs:
        hubs.serve_all()
        hubs.site("site", "east", values=1_000_000)
        hubs.advance("north")
        output("budget", hubs.folder, "--region=north", "--mbit-s=0.3")
        hubs.give(*REGIONS)
        eventually(lambda: (hubs.status("north").get("lag") or 0) > 20)
        hubs.stop("site")

        version = hubs.status("east")["version"]
        # The hub is said to be behind, or to lack the version if that happens to be a kept one.
        refused = refusal("pin", hubs.folder, version, "--region=north", "--wait-s=1")
        assert "`--region` asks another" in refused
        output("pin", hubs.folder, version, "--wait-s=60")
        for _ in range(10):
            assert history(hubs)["recent"][1] >= version
        export(hubs, version)
        output("restore", hubs.folder, version, "--wait-s=60")


def test_a_kept_version_is_asked_of_a_hub_that_has_fetched_it(tmp_path):
    with Hubs(tmp_path, "beat = 0.1\ncheckpoint_every = 4\nhistory = 0") as hubs:
        hubs.serve_all()
        hubs.site("oslo", "east", values=1_000_000)
        hubs.advance("north")
        pinned = pin_newest(hubs)
        digest = export(hubs, pinned)
        [entry] = objects("ledger", hubs.folder, "--version", pinned)
        payload = f"data/*/payloads/{entry['digest']}.sealed"
        eventually(lambda: len(list(tmp_path.glob(f"*/{payload}"))) == len(REGIONS))
        hubs.advance("north", 30)
        hubs.stop("oslo")
        output("drain", hubs.folder)
        eventually(lambda: history(hubs, "--region=north")["recent"][0] > pinned)

        # North has the newest version, and would need minutes to fetch the pinned one again.
        output("budget", hubs.folder, "--region=north", "--mbit-s=0.2")
        hubs.give(*REGIONS)
        hubs.kill("north")
        next(hubs.home("north").glob(payload)).unlink()
        hubs.serve("north")
        eventually(lambda: hubs.status("north").get("voting"))
        assert not history(hubs, "--region=north")["kept"][0]["here"]
        for _ in range(10):
            assert export(hubs, pinned) == digest
        output("restore", hubs.folder, pinned, "--wait-s=60")


SLOW_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(200000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { return fsync(file); }
"""


def test_an_undo_does_not_wait_long_for_a_slow_disk_in_a_bare_majority(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.serve_all()
        for region in ("north", "east"):
            hubs.site(f"{region}-0", region, values=200_000)
        hubs.advance("north")
        version = pin_newest(hubs)
        hubs.kill("west", "east")
        hubs.serve("east", under=preloading(SLOW_DISK, tmp_path))
        hubs.advance("north")
        # That is the time of 100 of its syncs. The first restore, of a stored version, takes 6 s.
        for _ in range(4):
            done = call("restore", hubs.folder, version, "--region=north", "--wait-s=20")
            assert done.returncode == 0, done.stderr
            version = done.stdout.split()[-1].strip(".")
