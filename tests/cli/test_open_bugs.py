"""The known issues of the operator's commands. A test moves to its subject's file with its fix."""

from command import REGIONS, call, eventually, output
from hubs import SharingHubs
from known_bug import known_bug


def test_a_stopped_run_keeps_a_promoted_voter(tmp_path):
    regions = [*REGIONS, "south"]
    with SharingHubs(tmp_path, "beat = 0.2", regions=regions, non_voters=["south"]) as hubs:
        hubs.begin("north")
        output("promote", hubs.folder, "--region=south", "--timeout-s=60")
        hubs.advance("north")
        hubs.kill(*hubs.processes)
        done = call("remove-region", hubs.folder, "--region=south")
        assert "no hub answers" in done.stderr
        hubs.serve("north")
        eventually(lambda: "the cluster file removes it" in call("status", hubs.folder).stdout)
        with known_bug("only the hubs know of a promotion"):
            assert done.returncode == 1
