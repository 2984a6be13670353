"""`headwater begin`, called by mistake in a run that has begun."""

import shutil

from command import REGIONS, eventually, refusal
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
