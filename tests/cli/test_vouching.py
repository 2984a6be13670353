"""A replica reboots while another of the three is down."""

import shutil

from command import REGIONS, call, eventually, output, refusal
from hubs import Hubs

STAYS, REBOOTS, GOES = REGIONS


def kill(hubs, name):
    hubs.processes[name].kill()
    hubs.processes[name].wait()


def lose_the_third(hubs):
    hubs.serve_all()
    hubs.site("site", STAYS)
    hubs.advance(REBOOTS)
    kill(hubs, GOES)
    hubs.advance(REBOOTS)


def reboot(hubs, while_down=lambda: None):
    kill(hubs, REBOOTS)
    shutil.rmtree(hubs.root / f"{REBOOTS}.run")
    while_down()
    hubs.serve(REBOOTS)


def asks_for_a_word(hubs):
    return f"headwater vouch DIR --region {REBOOTS}" in hubs.status(REBOOTS).get("waiting_for", "")


def takes_no_word(hubs):
    eventually(lambda: "recovery needs to hear" in hubs.status(REBOOTS).get("waiting_for", ""))
    eventually(lambda: "an old copy" in refusal("vouch", hubs.folder, "--region", REBOOTS))
    assert not asks_for_a_word(hubs)


def test_an_operator_vouches_for_a_hub_of_one_machine(tmp_path):
    with Hubs(tmp_path) as hubs:
        lose_the_third(hubs)
        assert "isn't recovering" in call("vouch", hubs.folder, "--region", REBOOTS).stderr
        reboot(hubs)
        eventually(lambda: asks_for_a_word(hubs))
        as_site = ("--credentials", hubs.issue("intruder", REBOOTS))
        assert call("vouch", hubs.folder, "--region", REBOOTS, *as_site).returncode == 1

        output("vouch", hubs.folder, "--region", REBOOTS)
        hubs.advance(STAYS)


def test_workers_vouch_for_the_current_disk_and_for_no_older_one(tmp_path):
    disk, copy = tmp_path / REBOOTS / "data" / REBOOTS, tmp_path / "copy"

    def put_the_copy_back():
        shutil.rmtree(disk)
        copy.rename(disk)

    with Hubs(tmp_path, stripes=2) as hubs:
        lose_the_third(hubs)
        reboot(hubs, lambda: shutil.copytree(disk, copy))
        hubs.advance(STAYS, versions=5)

        reboot(hubs, put_the_copy_back)
        takes_no_word(hubs)
        assert hubs.log(REBOOTS).count("other machines vouch") == 1


def test_no_word_is_taken_for_a_copy_that_was_put_back_with_no_reboot(tmp_path):
    disk, copy = tmp_path / REBOOTS / "data" / REBOOTS, tmp_path / "copy"
    with Hubs(tmp_path) as hubs:
        lose_the_third(hubs)
        kill(hubs, REBOOTS)
        shutil.copytree(disk, copy)
        hubs.serve(REBOOTS)
        hubs.advance(STAYS, versions=5)

        kill(hubs, REBOOTS)
        shutil.rmtree(disk)
        copy.rename(disk)
        hubs.serve(REBOOTS)
        takes_no_word(hubs)
        reboot(hubs)
        takes_no_word(hubs)


def test_after_a_power_cut_that_destroys_a_disk_the_survivors_need_a_word(tmp_path):
    with Hubs(tmp_path) as hubs:
        hubs.serve_all()
        hubs.site("site", STAYS)
        hubs.advance(GOES)
        acknowledged = hubs.status(GOES)["version"]
        hubs.kill(*REGIONS)
        for region in REGIONS:
            shutil.rmtree(hubs.root / f"{region}.run")
        shutil.rmtree(hubs.home(GOES) / "data")
        hubs.serve_all()
        for region in (STAYS, REBOOTS):
            eventually(
                lambda own=region: (
                    "waits for an operator" in hubs.status(own).get("waiting_for", "")
                )
            )
        for region in (STAYS, REBOOTS):
            eventually(
                lambda own=region: call("vouch", hubs.folder, "--region", own).returncode == 0
            )
        hubs.advance(GOES)
        assert hubs.status(GOES)["version"] > acknowledged
