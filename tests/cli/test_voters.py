"""`headwater promote` and `demote`, with real processes on loopback."""

import shutil
import time

from command import BIN, REGIONS, call, eventually, objects, output, refusal
from hubs import Hubs, SharingHubs


def digests(hubs, region):
    return {e["index"]: e["digest"] for e in objects("ledger", hubs.folder, "--region", region)}


def test_a_dead_voter_is_replaced_by_a_new_region_and_bad_wishes_change_nothing(tmp_path):
    with Hubs(tmp_path, "beat = 0.3") as hubs:
        hubs.begin("north")
        folder = hubs.folder
        output("pin", folder, hubs.status("north")["version"])
        hubs.kill("west")
        output("add-region", folder, "--region=south", "--budget-mbit-s=500")
        assert "copy the newest file" in refusal("promote", folder, "--region=south")
        hubs.give("south", *REGIONS)
        for region in ("north", "east"):
            hubs.logs(region, "'south' is added")
            hubs.advance(region)

        as_site = ("--credentials", hubs.root / "oslo.pem")
        for words, cause in [
            (("promote", "--region=nowhere"), 'has no region "nowhere"'),
            (("promote", "--region=east"), "votes already"),
            (("demote", "--region=south"), "doesn't vote"),
            (("demote", "--region=west"), "at least 3 must remain"),
            (("remove-region", "--region=west"), "run `headwater demote`"),
            (("promote", "--region=south", *as_site), "operator"),
        ]:
            assert cause in refusal(words[0], folder, *words[1:])

        promotion = hubs.start("promote", BIN / "headwater", "promote", folder, "--region=south")
        hubs.logs("promote", "Waiting: the hub of south must run")
        hubs.advance("north")
        assert "Voters: north, east, west." in output("status", folder)
        hubs.serve("south")
        assert promotion.wait(120) == 0, hubs.log("promote")
        assert "The voters are north, east, south," in output("demote", folder, "--region=west")
        for region in ("north", "east", "south"):
            hubs.advance(region)
        output("remove-region", folder, "--region=west")
        hubs.give("south", *REGIONS)
        hubs.logs("north", "'west' is removed")

        before = digests(hubs, "north")
        hubs.kill("east", "south")
        hubs.serve("south")
        hubs.advance("south")
        assert before and before.items() <= digests(hubs, "south").items()
        assert "Voters: north, east, south." in output("status", folder)
        assert "stored on a majority" in output("pin", folder, hubs.status("north")["version"])


def test_all_voters_are_replaced_and_a_spare_and_an_old_disk_find_the_new_ones(tmp_path):
    """Neither the spare, nor the old copy of a disk, nor the cluster file knows of any change."""
    new = ["lima", "cairo", "perth"]
    settings = "beat = 0.3\ntakeover_s = 2"
    with SharingHubs(tmp_path, settings, spares=1, regions=REGIONS + new, non_voters=new) as hubs:
        disk, copy = tmp_path / "data" / "cairo", tmp_path / "copy"
        hubs.begin("lima", "cairo")
        hubs.kill("cairo")
        shutil.copytree(disk, copy)
        hubs.serve("cairo")
        for comes, goes in zip(new, REGIONS, strict=True):
            output("promote", hubs.folder, "--region", comes, "--timeout-s=60")
            output("demote", hubs.folder, "--region", goes, "--timeout-s=60")
            hubs.kill(goes)
        for region in new:
            hubs.advance(region)
        before = digests(hubs, "perth")

        hubs.kill("lima")
        hubs.serve("lima", 1)
        eventually(lambda: hubs.status("lima").get("voting"))

        hubs.kill("cairo")
        for folder in (disk, tmp_path / "cairo.run"):
            shutil.rmtree(folder)
        copy.rename(disk)
        hubs.serve("cairo")
        eventually(lambda: hubs.status("cairo").get("voting"))

        hubs.kill("perth")
        hubs.advance("cairo")
        assert before and before.items() <= digests(hubs, "cairo").items()


def test_a_spare_that_starts_alone_knows_of_a_third_voter(tmp_path):
    settings = "beat = 0.3\ntakeover_s = 2"
    with SharingHubs(tmp_path, settings, spares=1, non_voters=["west"]) as hubs:
        hubs.begin("north")
        output("promote", hubs.folder, "--region=west", "--timeout-s=60")
        hubs.advance("west")
        hubs.kill("east")
        hubs.serve("east", 1)
        hubs.logs("east@1", "it is a spare")
        hubs.logs("east@1", "holding stripe 0")
        eventually(lambda: hubs.status("east").get("voting"))


def test_a_backup_at_a_hub_that_lacks_a_region_fails_and_says_why(tmp_path):
    with Hubs(tmp_path, "beat = 0.3") as hubs:
        hubs.begin("north")
        hubs.kill("west")
        output("add-region", hubs.folder, "--region=south", "--budget-mbit-s=500")
        hubs.give("south", "north", "east")
        hubs.serve("south")
        hubs.advance("south")
        hubs.serve("west")
        hubs.advance("west")
        words = tmp_path / "backups", "--region=west", "--timeout-s=5"
        eventually(lambda: "lacks a region" in refusal("backup", hubs.folder, *words))


def test_a_leader_whose_file_lacks_a_region_gives_way(tmp_path):
    with Hubs(tmp_path, "beat = 0.3") as hubs:
        hubs.begin("north")
        hubs.kill("west")
        output("add-region", hubs.folder, "--region=south", "--budget-mbit-s=500")
        hubs.give("south", "north", "east")
        hubs.serve("south")
        hubs.advance("south")
        hubs.serve("west")
        hubs.advance("west")
        # A voter that has just started waits for a leader, and west has done its waiting.
        while hubs.status("west").get("leader") != "west":
            hubs.kill("north", "east")
            eventually(lambda: not hubs.status("west").get("leader"))
            time.sleep(2)
            hubs.serve_all("north", "east")
            eventually(lambda: hubs.status("west").get("leader"))
        eventually(lambda: hubs.status("north").get("leader") in ("north", "east"))
        hubs.advance("south")


def test_a_stopped_run_keeps_a_promoted_voter_unless_the_operator_insists(tmp_path):
    regions = [*REGIONS, "south"]
    with SharingHubs(tmp_path, "beat = 0.2", regions=regions, non_voters=["south"]) as hubs:
        hubs.begin("north")
        output("promote", hubs.folder, "--region=south", "--timeout-s=60")
        hubs.advance("north")
        remove = "remove-region", hubs.folder, "--region=south"
        assert "votes; run" in refusal(*remove, "--has-no-vote")
        hubs.kill(*hubs.processes)
        before = (hubs.folder / "cluster.toml").read_text()
        assert "can't tell whether" in refusal(*remove)
        assert (hubs.folder / "cluster.toml").read_text() == before

        output(*remove, "--has-no-vote")
        hubs.serve("north")
        eventually(lambda: "the cluster file removes it" in call("status", hubs.folder).stdout)
