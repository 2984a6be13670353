"""A drain ends when the operator says so, and a drain or a stop confirms only what is so."""

import contextlib
import shutil
import subprocess

import pytest
from command import BIN, call, eventually, objects, output, refusal
from hubs import Hubs, SharingHubs, SufferingHub
from test_one_bad_hub import WiredHubs


@pytest.fixture
def hub(tmp_path):
    with SufferingHub(tmp_path, stripes=1, spares=1) as made:
        made.train()
        yield made


def head_is(hub, machine):
    eventually(lambda: (own := hub.status()).get("machine") == machine and own["voting"])


def drain_and_lose_the_head(hub):
    output("drain", hub.folder)
    hub.kill("north")
    head_is(hub, 1)
    output("resume", hub.folder)
    hub.advances()


def test_spares_carry_a_drain_on_through_a_stop_and_a_crash_until_it_is_resumed(hub):
    output("drain", hub.folder)
    closing = hub.status()["version"]
    hub.stop("north")
    head_is(hub, 1)
    assert hub.status()["drained"]
    hub.serve("north")
    hub.logs(0, "its copy of stripe 0 is warm")
    hub.kill("north@1")
    head_is(hub, 0)
    assert hub.status()["drained"]
    assert eventually(lambda: hub.status()["version"]) == closing
    output("resume", hub.folder)
    hub.advances()


def test_a_drain_does_not_come_back_with_a_machine_that_was_a_spare_meanwhile(hub):
    drain_and_lose_the_head(hub)
    hub.serve("north")
    eventually(lambda: hub.status().get("spares_up"))
    hub.kill("north@1")
    head_is(hub, 0)
    hub.advances()


def test_a_drain_does_not_come_back_with_a_head_that_was_down_meanwhile(hub):
    drain_and_lose_the_head(hub)
    hub.kill("north@1")
    hub.serve("north")
    head_is(hub, 0)
    hub.advances()


def test_a_drain_does_not_outlast_starting_over(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", regions=["north"]) as hubs:
        hubs.begin("north")
        output("drain", hubs.folder)
        hubs.kill(*hubs.processes)
        hubs.start_over()
        hubs.serve_all()
        eventually(lambda: hubs.status("north").get("voting"))
        assert not hubs.status("north")["drained"]
        hubs.site("bergen", "north")
        hubs.advance("north")


def test_a_drain_outlasts_crashes_and_a_hub_that_is_down_learns_of_its_end(tmp_path):
    with Hubs(tmp_path, "beat = 0.3") as hubs:
        hubs.begin("north")
        output("drain", hubs.folder)
        for _ in range(2):
            hubs.kill("north")
            grants = count_grants(hubs)
            hubs.serve("north")
            eventually(lambda grants=grants: count_grants(hubs, "north") > grants)
            assert hubs.status("north")["drained"]
        hubs.kill("north")
        assert "north: it resumes once it hears" in output("resume", hubs.folder, "--timeout-s=60")
        hubs.serve("north")
        hubs.advance("north")


def test_a_drain_outlasts_the_stop_of_a_worker(tmp_path):
    with SufferingHub(tmp_path, stripes=2, spares=1) as hub:
        hub.train()
        output("drain", hub.folder)
        hub.stop("north@1")
        hub.logs(2, "holding stripe 1")
        eventually(lambda: hub.status().get("version"))
        assert all(hub.status()["drained"] for _ in range(200))


def test_a_drain_outlasts_reboots_and_a_lost_disk_and_status_says_what_ends_it(tmp_path):
    with Hubs(tmp_path, "beat = 0.3") as hubs:
        hubs.begin("north")
        output("drain", hubs.folder)
        closing = hubs.status("north")["version"]
        for region in hubs.regions:
            hubs.stop(region)
            shutil.rmtree(hubs.root / f"{region}.run")
        hubs.serve_all()
        eventually(lambda: all(hubs.status(region).get("voting") for region in hubs.regions))
        hubs.kill("north")
        shutil.rmtree(hubs.home("north") / "data")
        hubs.serve("north")
        eventually(lambda: (own := hubs.status("north")).get("voting") and own["version"])
        eventually(lambda: "Sites train on" in call("status", hubs.folder).stdout)
        said = call("status", hubs.folder).stdout
        assert "`headwater resume`" in said
        assert "`resume` was at 20" in said
        assert hubs.status("north")["version"] == closing
        output("resume", hubs.folder)
        hubs.advance("north")


def test_a_new_region_begins_drained_only_while_the_whole_run_is(tmp_path):
    with SharingHubs(tmp_path, "beat = 0.3", regions=["north"]) as hubs:
        hubs.begin("north")

        def begins_drained(region):
            output("add-region", hubs.folder, f"--region={region}", "--budget-mbit-s=500")
            hubs.serve(region)
            eventually(lambda: hubs.status(region).get("version"))
            return hubs.status(region)["drained"]

        output("drain", hubs.folder)
        assert begins_drained("east")
        for region in ("north", "east"):
            assert output("resume", hubs.folder, "--region", region) == f"{region}: resumed\n"
        assert not begins_drained("south")


def test_the_drain_of_a_hub_that_is_down_says_that_it_lasts(tmp_path):
    with Hubs(tmp_path, "beat = 0.3") as hubs:
        hubs.begin("north")
        hubs.kill("west")
        said = refusal("drain", hubs.folder, "--region=west", "--timeout-s=60")
        assert "west didn't answer" in said
        assert "lasts until `headwater resume`" in said
        hubs.serve("west")
        eventually(lambda: hubs.status("west").get("drained"))


def count_grants(hubs, region="east"):
    return sum(len(one["grants"]) for one in objects("ledger", hubs.folder, "--region", region))


def test_a_drain_outlasts_a_stop_while_the_head_waits_for_a_stripe(tmp_path):
    with Hubs(tmp_path, "beat = 0.3", stripes=2, regions=["north"]) as hubs:
        hubs.begin("north")
        output("drain", hubs.folder)
        hubs.kill("north@1")
        eventually(lambda: hubs.status("north").get("recovered") is False)
        hubs.stop("north")
        hubs.serve_all()
        assert eventually(lambda: (own := hubs.status("north")).get("version") and own)["drained"]
        output("resume", hubs.folder)
        hubs.advance("north")


def test_a_restarted_hub_is_not_at_rest_before_its_earlier_work_is_judged(tmp_path):
    with WiredHubs(tmp_path) as hubs:
        hubs.begin("west")
        hubs.cut("west")
        eventually(lambda: not hubs.status("west")["leader"])
        receipts = len(hubs.events("oslo", "receipt"))
        eventually(lambda: len(hubs.events("oslo", "receipt")) > receipts + 3)
        hubs.kill("west", "oslo")
        hubs.serve("west")
        eventually(lambda: hubs.status("west").get("recovered"))
        said = refusal("drain", hubs.folder, "--region=west", "--wait-s=2", "--timeout-s=60")
        assert "west didn't come to rest. The drain lasts" in said
        hubs.cut(None)
        output("drain", hubs.folder, "--region=west")
        last = hubs.events("oslo", "receipt")[-1]["delta"]
        [found] = objects("ledger", hubs.folder, "--region=west", "--delta", last)
        assert found["verdict"] != "pending"


def set_budgets(hubs, mbit_s):
    for region in hubs.regions:
        output("budget", hubs.folder, "--region", region, "--mbit-s", mbit_s)
    hubs.give(*hubs.regions)
    for region in hubs.regions:
        eventually(lambda region=region: hubs.status(region).get("budget_mbit_s") == mbit_s)


def test_a_drain_fails_while_a_hub_out_of_its_reach_has_work(tmp_path):
    with Hubs(tmp_path, "beat = 1\nwan_bits = 32") as hubs:
        hubs.serve_all()
        hubs.site("oslo", "west", values=4_000_000)
        hubs.advance("north", 2)
        output("drain", hubs.folder)  # Or the others may lack a version that would take minutes.
        set_budgets(hubs, 0.5)  # West's next delta does.
        output("resume", hubs.folder)
        receipts = len(hubs.events("oslo", "receipt"))
        eventually(lambda: len(hubs.events("oslo", "receipt")) > receipts + 1)
        hubs.edit(f'0.1:{hubs.site_port("west")}"', f'0.2:{hubs.site_port("west")}"')
        cause = "west didn't answer, and isn't known to be at rest, yet takes part in the run"
        eventually(lambda: cause in refusal("drain", hubs.folder, "--wait-s=3"))


@contextlib.contextmanager
def stopping_slowly(root, *options):
    """North is asked to stop. Versions have come every second, and the next would take minutes."""
    with Hubs(root, "beat = 1\nwan_bits = 32", regions=["north", "east"]) as hubs:
        north = hubs.start(
            *("north", BIN / "headwater", "serve", hubs.home("north"), "--region=north", *options),
            *("--runtime", hubs.root / "north.run"),
        )
        hubs.serve("east")
        hubs.site("oslo", "north", values=4_000_000)
        eventually(lambda: (hubs.status("north").get("version") or 0) >= 2)
        set_budgets(hubs, 0.5)
        north.terminate()
        yield hubs, north


def test_a_stop_waits_for_as_long_as_its_data_moves(tmp_path):
    with stopping_slowly(tmp_path) as (hubs, north):
        with pytest.raises(subprocess.TimeoutExpired):
            north.wait(75)
        set_budgets(hubs, 1000)
        assert north.wait(120) == 0
        hubs.serve("north")
        last = [each["delta"] for each in hubs.events("oslo", "receipt") if each["delta"]][-1]
        found = eventually(lambda: objects("ledger", hubs.folder, "--delta", last))
        assert found[0]["verdict"] == "applied"


def test_a_stop_that_runs_out_of_time_fails(tmp_path):
    with stopping_slowly(tmp_path, "--stop-s=1") as (hubs, north):
        assert north.wait(120) == 1
        assert "may be lost" in hubs.log("north")
