"""The known issues of the Helm chart. A test moves to test_chart.py with its fix."""

import subprocess

import pytest
from command import output
from known_bug import known_bug
from pods import HELM, Pods, file_of_pods, rendered

pytestmark = pytest.mark.skipif(not HELM, reason="needs helm: see .ci/install-helm")


def test_the_sites_of_a_removed_region_are_told(tmp_path):
    with Pods(tmp_path, ["north", "east", "west", "south"]) as pods:
        files = {name: pods.create(name)["/etc/headwater"] / "cluster.toml" for name in pods.names}
        output("begin", pods.folder, "--timeout-s=100")
        site = pods.site("lima", "south")
        pods.advance("south")
        output("demote", pods.folder, "--region=south", "--timeout-s=60")
        pods.advance("south")
        output("remove-region", pods.folder, "--region=south")
        pods.objects = rendered(pods.folder)
        if "run-south-0" in pods.objects["StatefulSet"]:
            files["run-south-0"].write_text(pods.resolve(file_of_pods(pods.folder)))
        else:
            pods.stop("run-south-0")
        with known_bug("the upgrade deletes the pod first", subprocess.TimeoutExpired):
            assert site.wait(10) == 1
