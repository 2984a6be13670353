"""Stopping, restarting and draining hubs while sites train."""

import shutil
import signal
import subprocess
import time
from itertools import pairwise

import pytest
from command import BIN, REGIONS, call, eventually, objects, output, refusal
from hubs import Hubs
from known_bug import known_bug

SITES = {f"{region}-{index}": region for region in REGIONS for index in range(2)}


@pytest.fixture(params=[1, 2], ids=["one-stripe", "two-stripes"])
def hubs(tmp_path, request):
    with Hubs(tmp_path, "beat = 0.3", stripes=request.param) as made:
        made.serve_all()
        for name, region in SITES.items():
            made.site(name, region)
        eventually(lambda: all(made.events(name, "receipt") for name in SITES))
        made.advance("north")
        yield made


def receipted(hubs):
    receipts = (event for name in SITES for event in hubs.events(name, "receipt"))
    return {receipt["delta"] for receipt in receipts if receipt.get("delta")}


def verdicts(entries):
    return {one["delta"]: one["verdict"] for entry in entries for one in entry["judgements"]}


def assert_all_judged(hubs):
    """A delta that was lost with its hub has no judgement."""
    assert receipted(hubs) <= verdicts(objects("ledger", hubs.folder)).keys()


def was_told(hubs, site, news):
    return any(news in event["line"] for event in hubs.events(site, "log"))


def await_receipts(hubs):
    counts = {name: len(hubs.events(name, "receipt")) for name in SITES}
    eventually(lambda: all(len(hubs.events(n, "receipt")) > c + 5 for n, c in counts.items()))


def test_a_rolling_restart_loses_no_version_and_no_receipted_update(hubs):
    before = objects("ledger", hubs.folder)
    began = time.monotonic()
    for region in REGIONS:
        for stripe in range(hubs.stripes):
            hubs.stop(hubs.machine(region, stripe))
            hubs.serve(region, stripe)
            hubs.advance(region)
            await_receipts(hubs)
    output("drain", hubs.folder)
    assert objects("ledger", hubs.folder)[: len(before)] == before
    assert_all_judged(hubs)
    assert any("handing over" in hubs.log(region) for region in REGIONS)

    first_seen = {}
    for event in (event for name in SITES for event in hubs.events(name, "model")):
        first_seen[event["version"]] = min(event["t"], first_seen.get(event["version"], event["t"]))
    times = sorted(at for at in first_seen.values() if at > began)
    print(f"longest gap {max(b - a for a, b in pairwise(times)):.2f} s in {len(times)} versions")


def test_a_drained_run_rests_until_it_is_resumed(hubs):
    assert output("drain", hubs.folder).count("at rest on version") == len(REGIONS)
    assert_all_judged(hubs)
    at_rest, deltas = objects("ledger", hubs.folder), receipted(hubs)
    steps = {name: len(hubs.events(name, "step")) for name in SITES}
    eventually(lambda: all(len(hubs.events(n, "step")) > c + 50 for n, c in steps.items()))
    ledger = objects("ledger", hubs.folder)
    assert ledger[: len(at_rest)] == at_rest
    # The leader may still record the last version's digest, in an entry that changes nothing.
    later = [(one["version"], one["judgements"], one["grants"]) for one in ledger[len(at_rest) :]]
    assert later in ([], [(None, [], [])])
    assert receipted(hubs) == deltas
    assert "drained" in hubs.status("east")["waiting_for"]

    hubs.site("late", "east")
    eventually(lambda: all(was_told(hubs, name, "is drained") for name in [*SITES, "late"]))
    hubs.stop("late")
    assert not was_told(hubs, "east-0", "takes updates again")

    output("resume", hubs.folder)
    await_receipts(hubs)
    assert all(was_told(hubs, name, "takes updates again") for name in SITES)
    output("drain", hubs.folder)
    at_rest = objects("ledger", hubs.folder)
    for region in REGIONS:
        for stripe in range(hubs.stripes):
            hubs.stop(hubs.machine(region, stripe))
    hubs.serve_all()
    output("resume", hubs.folder, "--timeout-s=60")
    await_receipts(hubs)
    output("drain", hubs.folder)
    assert objects("ledger", hubs.folder)[: len(at_rest)] == at_rest
    assert_all_judged(hubs)


def test_hubs_that_stop_together_finish_each_others_work(hubs):
    machines = [hubs.machine(r, stripe) for r in REGIONS for stripe in range(hubs.stripes)]
    for name in machines:
        hubs.processes[name].terminate()
    assert [hubs.processes[name].wait(120) for name in machines] == [0] * len(machines)
    deltas = receipted(hubs)
    hubs.serve_all()
    hubs.advance("north")
    assert deltas <= verdicts(objects("ledger", hubs.folder)).keys()


def test_stripes_that_stop_one_by_one_do_not_wait_for_those_that_are_gone(tmp_path):
    with Hubs(tmp_path, stripes=3, regions=["north"]) as hubs:
        hubs.serve_all()
        hubs.site("site", "north")
        hubs.advance("north")
        first, second, head = (hubs.machine("north", stripe) for stripe in (1, 2, 0))
        hubs.stop(first)
        eventually(lambda: "the hub stops here" in hubs.log(second))
        time.sleep(1)  # The head dials it again.
        for name in (second, head):
            hubs.stop(name)
            assert "stopping without waiting" not in hubs.log(name)


def test_a_site_can_leave_a_drained_run_with_its_work_applied(hubs):
    output("drain", hubs.folder)
    deltas = receipted(hubs)
    hubs.stop("east-0")
    output("drain", hubs.folder)
    assert receipted(hubs) > deltas
    assert_all_judged(hubs)


def test_a_site_may_not_drain_and_a_hub_without_a_majority_still_stops(hubs, tmp_path):
    (tmp_path / "site/credentials").mkdir(parents=True)
    shutil.copy(hubs.folder / "cluster.toml", tmp_path / "site")
    shutil.copy(hubs.credential("onlooker", "north"), tmp_path / "site/credentials")
    assert "use the operator's" in call("drain", tmp_path / "site", "--region=north").stdout
    hubs.advance("north")

    for region in ("east", "west"):
        hubs.processes[region].kill()
    assert "didn't come to rest" in refusal("drain", hubs.folder, "--wait-s=1")
    north = hubs.processes["north"]
    north.terminate()
    hubs.logs("north", "the stop waits")
    north.send_signal(signal.SIGINT)
    assert north.wait(120) == 1
    assert "may be lost" in hubs.log("north")


def test_a_stop_during_a_long_outage_loses_no_work(tmp_path):
    with Hubs(tmp_path, "beat = 0.3") as hubs:
        hubs.begin("north")
        hubs.kill("east", "west")
        hubs.site("north-0", "north")
        eventually(lambda: receipted(hubs))
        hubs.processes["north"].terminate()
        hubs.processes["north"].wait(240)
        hubs.serve_all()
        hubs.advance("north")
        output("drain", hubs.folder)
        with known_bug("a hub has its unjudged work only in memory"):
            assert_all_judged(hubs)


@pytest.mark.parametrize("seed", [318, 356, 582, 1346, 2408])
def test_a_simulated_stop_on_uneven_links_ends_within_a_minute(seed):
    command = [BIN / "headwater-sim", "--kind=hubs", "--uneven", f"--seeds={seed}"]
    subprocess.run(command, check=True, timeout=600)
