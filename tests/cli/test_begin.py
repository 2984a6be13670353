"""`headwater begin` and `format`, called by mistake in a run that has begun."""

import shutil

from command import REGIONS, eventually, objects, output, refusal
from hubs import Hubs


def test_a_run_is_not_begun_again_while_a_hub_that_may_hold_it_is_away(tmp_path):
    """Empty disks know only the cluster file's voters, and south may have got a vote since."""
    with Hubs(tmp_path, regions=(*REGIONS, "south"), non_voters=["south"]) as hubs:
        hubs.begin("north", watched="south")
        hubs.kill("oslo", "south", *REGIONS)
        for region in REGIONS:
            shutil.rmtree(hubs.home(region) / "data")
            shutil.rmtree(tmp_path / f"{region}.run")
            hubs.serve(region)
        eventually(lambda: "headwater begin" in hubs.status("north").get("waiting_for", ""))
        eventually(lambda: "but for south" in refusal("begin", hubs.folder, "--timeout-s=1"))
        assert eventually(lambda: hubs.status("north"))["ledger_size"] == 0

        hubs.serve("south")
        assert "has begun already" in refusal("begin", hubs.folder, "--timeout-s=100")


def test_former_voters_that_are_formatted_by_mistake_follow_the_run(tmp_path):
    newcomers, former = ("south", "polar"), ("east", "west")
    with Hubs(tmp_path, "beat = 0.3", regions=(*REGIONS, *newcomers), non_voters=newcomers) as hubs:
        hubs.begin("north")
        for comes, goes in zip(newcomers, former, strict=True):
            hubs.advance(comes)
            output("promote", hubs.folder, "--region", comes)
            output("demote", hubs.folder, "--region", goes)
        before = objects("ledger", hubs.folder, "--region=north")
        hubs.kill(*former)
        for region in former:
            shutil.rmtree(hubs.home(region))
            shutil.rmtree(tmp_path / f"{region}.run")
            hubs.give(region)
            output("format", hubs.home(region), "--region", region)
        hubs.serve_all(*former)
        for region in former:
            hubs.advance(region)
            after = objects("ledger", hubs.folder, "--region", region)
            assert after[len(before) - 1]["digest"] == before[-1]["digest"]
