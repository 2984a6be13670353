"""The Helm chart, and its command lines as real processes."""

import shutil
import socket
import subprocess
import tomllib

import pytest
from command import BIN, call, eventually, objects, output, refusal
from pods import CHART, HELM, Pods, files_in, helm, render, rendered, upgraded

pytestmark = pytest.mark.skipif(not HELM, reason="needs helm: see .ci/install-helm")
FIVE = ["north", "east", "south", "west", "center"]


def test_the_default_has_five_voters_and_one_eviction_at_a_time():
    assert helm("lint", "--strict", CHART).returncode == 0
    found = render()
    budget = found["PodDisruptionBudget"]["run"]["spec"]
    assert (len(found["StatefulSet"]), budget["maxUnavailable"]) == (5, 1)
    for each in found["StatefulSet"].values():
        pod = each["spec"]["template"]
        assert budget["selector"]["matchLabels"].items() <= pod["metadata"]["labels"].items()
        [hub] = pod["spec"]["containers"]
        [runtime] = (
            m for m in hub["volumeMounts"] if f"--runtime={m['mountPath']}" in hub["command"]
        )
        assert {"name": runtime["name"], "emptyDir": {"medium": "Memory"}} in pod["spec"]["volumes"]
    assert list(render("--set=regions={east}")["StatefulSet"]) == ["run-east-0"]


def test_hubs_get_what_commands_wrote_into_the_cluster_file(tmp_path):
    file = tmp_path / "cluster.toml"
    output("init", tmp_path, *(f"--region={name}" for name in FIVE))
    output("cap", tmp_path, "--region=north", "--site=oslo.1", "--tokens-s=5000000")
    for name in ("Sao_Paulo", "lima"):
        output("add-region", tmp_path, "--region", name, "--budget-mbit-s=7.5")
    output("remove-region", tmp_path, "--region=lima", "--has-no-vote")
    written = tomllib.loads(file.read_text())["region"]

    found = render(f"--set-file=cluster={file}")
    assert set(found["StatefulSet"]) == {f"run-{name}-0" for name in [*FIVE, "sao-paulo"]}
    file.write_text(found["ConfigMap"]["run"]["data"]["cluster.toml"])
    output("credentials", tmp_path)
    for before, after in zip(written, tomllib.loads(file.read_text())["region"], strict=True):
        assert all(after[key] == value for key, value in before.items() if "address" not in key)


@pytest.mark.parametrize(
    ("value", "cause"),
    [
        ("leastVoters=6", "has 5 voters"),
        ("regions={lima}", 'no region "lima"'),
        ("cluster=run/cluster.toml", "use --set-file"),
    ],
)
def test_a_wrong_value_is_named(value, cause):
    done = helm("template", "run", CHART, "--set", value)
    assert done.returncode == 1
    assert cause in done.stderr


def test_one_command_line_serves_the_first_start_an_eviction_and_an_empty_volume(tmp_path):
    def ledger(region):
        entries = objects("ledger", pods.folder, "--region", region, "--from", 1)
        return {each["index"]: each["digest"] for each in entries}

    def begin(inside, timeout_s):
        words = [
            BIN / "headwater",
            "begin",
            inside,
            "--permit-on-stdin",
            f"--timeout-s={timeout_s}",
        ]
        permit = (pods.folder / "permit-to-begin").read_text()
        return subprocess.run(words, input=permit, capture_output=True, text=True, check=False)

    with Pods(tmp_path, FIVE) as pods:
        north, east, south, west, center = (f"run-{region}-0" for region in FIVE)
        inside = pods.create(north)["/etc/headwater"]
        for name in (east, south, west):
            pods.create(name)
        assert "permit-to-begin" in refusal("begin", inside)
        eventually(lambda: "but for center" in begin(inside, 1).stderr)
        pods.create(center)
        eventually(lambda: "headwater begin" in pods.status("north").get("waiting_for", ""))
        assert begin(inside, 100).returncode == 0
        eventually(lambda: all(map(pods.is_ready, pods.names)))
        pods.site("oslo", "north")
        pods.advance("north")

        # One pod is pending while another is evicted.
        for name in (west, east):
            pods.stop(name)
        pods.create(east)
        eventually(lambda: pods.is_ready(east))
        pods.advance("east")

        pods.stop(east)
        shutil.rmtree(pods.claim(east))
        pods.create(east)
        eventually(lambda: pods.is_ready(east))

        # Too few hubs are left to tell an empty volume what it has promised.
        before = eventually(lambda: ledger("north"))
        pods.kill(south, center)
        shutil.rmtree(pods.claim(south))
        pods.create(south)
        assert "has begun already" in begin(inside, 100).stderr
        eventually(lambda: "needs to hear" in pods.status("south").get("waiting_for", ""))
        assert pods.is_ready(south) is False

        # Three of five were down at once, so one of the rebooted needs an operator's word.
        for name in (west, center):
            pods.create(name)
        eventually(lambda: call("vouch", inside, "--region=west").returncode == 0)
        eventually(lambda: all(map(pods.is_ready, pods.names)))
        pods.advance("south")
        assert before.items() <= eventually(lambda: ledger("south")).items()
    assert {folder: files_in(folder) for folder in pods.read_only} == pods.read_only


@pytest.mark.parametrize(
    ("regions", "options"),
    [(FIVE[:1], []), (FIVE[:3], ["--stripes=2", "--spares=1"])],
    ids=["one machine", "stripes and spares"],
)
def test_a_run_of_another_shape_begins(tmp_path, regions, options):
    with Pods(tmp_path, regions, *options) as pods:
        for name in reversed(pods.names):
            if options and name == "run-north-0":
                eventually(lambda: pods.status("north").get("machine") == 2)
            pods.create(name)
        output("begin", pods.folder, "--timeout-s=100")
        pods.site("oslo", "north")
        pods.advance("north")
        eventually(lambda: all(map(pods.is_ready, pods.names)))


def test_the_sites_of_a_removed_region_are_told_and_the_next_upgrade_ends_its_pods(tmp_path):
    with Pods(tmp_path, ["north", "east", "west", "south"]) as pods:
        files = {name: pods.create(name)["/etc/headwater"] / "cluster.toml" for name in pods.names}
        output("begin", pods.folder, "--timeout-s=100")
        site = pods.site("lima", "south")
        pods.advance("south")
        output("demote", pods.folder, "--region=south", "--timeout-s=60")
        pods.advance("south")
        output("remove-region", pods.folder, "--region=south")
        pods.objects = upgraded(pods.folder, pods.objects)
        assert pods.objects == rendered(pods.folder, "--set=leaving={south}")
        assert "run-south-0" in pods.objects["StatefulSet"]
        # Its pod is never ready again, and must not hold up evictions.
        [others] = pods.objects["PodDisruptionBudget"]["run"]["spec"]["selector"][
            "matchExpressions"
        ]
        assert (others["operator"], others["values"]) == ("NotIn", ["south"])

        file = files["run-south-0"]
        file.with_name("new").write_text(
            pods.resolve(pods.objects["ConfigMap"]["run"]["data"][file.name])
        )
        file.with_name("new").replace(file)
        assert site.wait(120) == 1
        assert "removed" in pods.log("lima")
        assert "run-south-0" not in upgraded(pods.folder, pods.objects)["StatefulSet"]


def test_a_pod_answers_over_ipv4_and_ipv6(tmp_path):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("loopback has no IPv6 here")
    with Pods(tmp_path, ["north"]) as pods:
        pods.create("run-north-0")
        output("begin", pods.folder, "--timeout-s=100")
        pods.site("oslo", "north")
        pods.advance("north")
        eventually(lambda: pods.is_ready("run-north-0"))
        socket.create_connection(("::1", pods.probes["run-north-0"][0])).close()
        pods.edit('"127.0.0.1:', '"[::1]:')
        pods.advance("north")
