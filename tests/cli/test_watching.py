"""status, ledger and the hubs' HTTP ports, on running hubs."""

import json
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request

import pytest
from command import BIN, REGIONS, call, eventually, objects, output, refusal
from hubs import Hubs, SufferingHub
from test_drains import set_budgets


@pytest.fixture
def hubs(tmp_path):
    with Hubs(tmp_path, "beat = 0.1") as made:
        made.serve_all()
        yield made


def cluster_is(folder, state):
    def probe():
        found = [hub["cluster"] for hub in objects("status", folder) if "cluster" in hub]
        return found and found[0]["state"] == state and found[0]

    return eventually(probe)


def get(address, path):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://{address}{path}", timeout=60) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def metric(address, name):
    return float(re.findall(rf"(?m)^headwater_{name}{{.*}} (.*)", get(address, "/metrics")[1])[0])


def test_one_hub_shows_the_whole_run_through_its_life(hubs):
    north = hubs.root / "north"  # It has no other region's credential, and dials only north.
    assert "Start a site" in cluster_is(north, "starting")["action"]
    hubs.site("oslo", "east")
    assert cluster_is(north, "advancing")["working_sites"] == 1
    eventually(lambda: objects("status", north)[0]["cluster"]["goodput_tokens_s"] > 0)
    east = eventually(lambda: (hub := objects("status", north)[1]).get("out_mbit_s") and hub)
    assert [(site["name"], site["tokens"] > 0) for site in east["sites"]] == [("oslo", True)]

    output("drain", hubs.folder)
    assert "headwater resume" in cluster_is(north, "drained")["action"]
    output("resume", hubs.folder)
    hubs.processes["oslo"].kill()
    cluster_is(north, "idle")
    eventually(lambda: "east: site oslo is removed" in output("status", north))

    hubs.processes["east"].send_signal(signal.SIGSTOP)
    hubs.processes["west"].kill()
    eventually(lambda: "Start the hubs of east, west" in cluster_is(north, "stalled")["action"])
    # It would outlast the test if it waited for the paused hub.
    text = output("status", hubs.folder, "--timeout-s=1000")
    assert "STALLED" in text
    assert text.count("unreachable") == 2
    assert output("ledger", hubs.folder, "--timeout-s=1000", "--last=1").startswith("entry ")

    address = hubs.status("north")["metrics_address"]
    assert address.startswith("127.0.0.1:")
    assert get(address, "/healthz") == (200, "ok\n")
    assert get(address, "/readyz")[0] == 503
    hubs.processes["east"].send_signal(signal.SIGCONT)
    eventually(lambda: get(address, "/readyz") == (200, "ok\n"))
    assert metric(address, "acknowledged_tokens_total") > 0
    assert metric(address, "link_bytes_total") > 0


@pytest.mark.parametrize("holder", ["site", "hub"])
def test_a_peer_whose_credential_has_expired_stays_in_the_metrics(hubs, holder):
    address = eventually(lambda: hubs.status("north").get("metrics_address"))
    if holder == "site":
        hubs.site("oslo", "north", hubs.issue("oslo", "north", "--days", 0.00005))
    else:
        output("issue", hubs.folder, "--region=east", "--hub", "--days", 0.0001)
        hubs.give("east")
    eventually(lambda: metric(address, "peer_refusals_total") > 3)
    assert metric(address, "credential_expiry_timestamp_seconds") < time.time()
    assert "ended on" in output("status", hubs.folder, "--region=north")


def test_watch_and_follow_go_on_through_the_loss_of_each_hub(hubs):
    hubs.site("oslo", "north")
    hubs.advance("north")

    def start(*words):
        command = [BIN / "headwater", words[0], hubs.folder, "--json", *words[1:]]
        hubs.processes[words[0]] = subprocess.Popen(command, stdout=subprocess.PIPE)
        return map(json.loads, hubs.processes[words[0]].stdout)

    entries, watched = start("ledger", "--follow"), start("status", "--watch")
    for region in REGIONS:
        hubs.processes[region].kill()
        assert any(hub["region"] == region and "error" in hub for hub in watched)
        hubs.serve(region)
        assert any(hub["region"] == region and hub.get("voting") for hub in watched)
    hubs.advance("north")
    size = hubs.status("north")["ledger_size"]
    assert [next(entries)["index"] for _ in range(size)] == list(range(1, size + 1))


def test_the_ledger_finds_a_sites_update_its_delta_and_its_version(hubs):
    hubs.site("oslo", "east")
    eventually(lambda: (hubs.status("east").get("version") or 0) > 25)
    hubs.stop("oslo")
    receipt = hubs.events("oslo", "receipt")[-3]
    of_site = ("ledger", hubs.folder, "--region=east", "--site=oslo")
    update = f"--update={receipt['last_update']}"
    found = eventually(lambda: (one := objects(*of_site, update)[0])["index"] and one)
    assert (found["delta"], found["verdict"]) == (receipt["delta"], "applied")
    assert found in objects(*of_site)

    said = f"delta {found['delta']} applied in version {found['version']}"
    assert output("ledger", hubs.folder, "--region=east", "--delta", found["delta"]).startswith(
        said
    )
    [entry] = objects("ledger", hubs.folder, "--region=east", "--version", found["version"])
    assert entry["index"] == found["index"]
    assert found["delta"] in [judged["delta"] for judged in entry["judgements"]]

    assert output("ledger", hubs.folder).count("entry ") == 20
    assert output("ledger", hubs.folder, "--from=1").count("entry ") > 25
    assert len(objects("ledger", hubs.folder, "--last=3")) == 3
    assert "no version 99999 yet" in refusal("ledger", hubs.folder, "--version=99999")
    assert "recent receipts" in refusal(*of_site, "--update=99999")
    assert "no update of that site" in refusal(*of_site[:-1], "--site=bergen")
    for wrong in (["--site=oslo"], ["--last=0"], ["--last=1", "--from=1"], ["--version=-1"]):
        assert call("ledger", hubs.folder, *wrong).returncode == 2


def test_a_metrics_address_that_is_taken_stops_the_hub_with_the_fix(tmp_path):
    with Hubs(tmp_path) as hubs, socket.create_server(("127.0.0.1", 0)) as taken:
        file = tmp_path / "north/cluster.toml"
        line = f'metrics_address = "127.0.0.1:{taken.getsockname()[1]}"\n'
        file.write_text(file.read_text().replace('name = "north"\n', 'name = "north"\n' + line))
        assert hubs.serve("north").wait(120) == 1
        assert "change this machine's metrics_address" in hubs.log("north")


def test_status_follows_stripes_and_spares(tmp_path):
    cluster = SufferingHub(tmp_path, stripes=2, spares=1)
    try:
        cluster.train()
        ports = [re.findall(r"http://(.*)/", cluster.log(machine))[0] for machine in range(3)]
        eventually(lambda: all(get(port, "/readyz")[0] == 200 for port in ports))
        assert [metric(port, "stripe") for port in ports] == [0, 1, -1]
        assert metric(ports[1], "link_bytes_total") > 0
        assert json.loads(get(ports[2], "/status.json")[1])["hubs"][0]["role"] == "spare"

        cluster.signal(0, signal.SIGKILL)
        eventually(lambda: cluster.status().get("machine") == 2)
        cluster.advances()
        (tmp_path / "far/credentials").mkdir(parents=True)
        shutil.copy(cluster.folder / "cluster.toml", tmp_path / "far")
        shutil.copy(cluster.credential("onlooker", "west"), tmp_path / "far/credentials")
        text = eventually(
            lambda: "--stripe 0" in (text := output("status", tmp_path / "far")) and text
        )
        assert re.search(r"north .* 2/2 +0 ", text)

        cluster.signal(2, signal.SIGKILL)
        eventually(lambda: "stripe 0" in call("status", cluster.folder, "--region=north").stdout)
        eventually(lambda: get(ports[1], "/readyz")[0] == 503)
    finally:
        cluster.kill(*cluster.processes)


def test_status_names_a_spare_and_a_hub_that_started_with_another_setting(tmp_path):
    with Hubs(tmp_path, "history = 3", spares=1) as hubs:
        stale = shutil.copytree(hubs.home("north"), tmp_path / "stale")
        hubs.edit("history = 3", "history = 2")
        hubs.give("north", "east")
        hubs.serve_all()
        words = ("serve", stale, "--region=north", "--spare", "--runtime", stale / "run")
        hubs.start("north@1", BIN / "headwater", *words)

        def said():
            return call("status", hubs.folder).stdout

        eventually(lambda: "machine 1 had another history at its start" in said())
        eventually(lambda: "west: it runs with another history than this folder's" in said())
        hubs.kill("north@1", "west")
        hubs.give("west")
        hubs.serve("west")
        hubs.serve("north", 1)
        eventually(
            lambda: hubs.status("north").get("spares_up") and hubs.status("west").get("voting")
        )
        assert "another history" not in said()


def test_a_stripe_that_catches_up_on_borrowed_budget_is_not_shown_over_budget(tmp_path):
    budget_mbit_s, stripes = 0.4, 3
    with Hubs(tmp_path, "beat = 2\nhistory = 0", stripes) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north", values=4_000_000)
        hubs.advance("west", 1)
        hubs.kill("oslo")
        output("drain", hubs.folder)
        set_budgets(hubs, budget_mbit_s)
        hubs.kill("west")
        shutil.rmtree(hubs.home("west") / "data/west")
        hubs.serve("west")
        eventually(lambda: hubs.status("west").get("leader"))
        address = re.findall(r"http://(.*)/", hubs.log("west"))[-1]
        equal_share = budget_mbit_s * 1e6 / 8 / stripes
        eventually(lambda: metric(address, "link_budget_bytes_per_second") > 2 * equal_share)
        # That takes longer than the rates remember the wide link.
        eventually(lambda: hubs.status("west").get("wire_bytes_in", 0) > 800_000)

        def use_while_busy():
            use = hubs.status("west").get("in_mbit_s", 0) / budget_mbit_s
            return use > 0.3 and use

        # The stripes' rates are not of quite the same seconds.
        assert eventually(use_while_busy) < 1.3
