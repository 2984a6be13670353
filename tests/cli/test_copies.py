"""Warm copies of a hub's stripes, as real processes on loopback."""

import shutil
import signal
from functools import partial

import numpy as np
import pytest
from command import eventually, objects, output, preloading
from hubs import SufferingHub
from known_bug import known_bug
from safetensors.numpy import load_file


@pytest.fixture
def make(tmp_path):
    made = []

    def make_one(*arguments, **options):
        made.append(cluster := SufferingHub(tmp_path / "run", *arguments, **options))
        cluster.edit("# checkpoint_every = 32", "checkpoint_every = 4")
        return cluster

    yield make_one
    for cluster in made:
        cluster.kill(*cluster.processes)


def payloads(folder):
    return {file.name for file in folder.glob("payloads/*.sealed")}


def is_level(cluster, stripe, keeper):
    files = (cluster.disk(stripe) / "payloads").glob("*.sealed")
    newest = max(files, key=lambda file: file.stat().st_mtime_ns)
    return newest.name in payloads(cluster.disk(keeper) / f"copy-{stripe}")


def rest(cluster, stripe, keeper):
    """Ends the run's work, and waits until the keeper has the stripe's last payload."""
    cluster.stop("oslo")
    output("drain", cluster.folder)
    eventually(partial(is_level, cluster, stripe, keeper))
    output("resume", cluster.folder)


def test_a_spare_goes_on_from_its_copy_though_no_other_region_has_the_stripe(make):
    cluster = make(2, 1, regions=["north"])
    cluster.train()
    cluster.advance("north", 12)
    rest(cluster, 1, keeper=2)
    cluster.signal(1, signal.SIGKILL)
    cluster.site("bergen", "north")
    cluster.advances()


def test_a_spares_copies_give_the_model_that_the_lost_disks_had(make, tmp_path):
    cluster = make(2, 1, regions=["north"])
    cluster.train(spares=False)
    cluster.stop("north")
    old_head = shutil.copytree(cluster.disk(0), tmp_path / "old")
    for machine in 0, 2:
        cluster.serve("north", machine)
        cluster.advances()
    cluster.stop("oslo")
    output("drain", cluster.folder)
    output("export", cluster.folder, tmp_path / "live.safetensors", "--dtype=fp32")
    for stripe in 0, 1:
        eventually(partial(is_level, cluster, stripe, keeper=2))
    ledgers = [cluster.disk(0) / "ledger.hw", cluster.disk(2) / "copy-0/ledger.hw"]
    eventually(lambda: len({each.read_bytes()[-64:] for each in ledgers}) == 1)
    cluster.kill(*cluster.processes)

    def saves(*folders):
        output("verify", *folders, "--export", tmp_path / "saved.safetensors", "--dtype=fp32")
        live, saved = (load_file(tmp_path / f"{name}.safetensors") for name in ("live", "saved"))
        np.testing.assert_equal(saved, live)

    spare = cluster.disk(2)
    assert objects("verify", spare / "copy-0", spare / "copy-1")[0]["version"] > 0
    saves(spare)
    saves(old_head, spare)
    saves(cluster.disk(0), spare / "copy-1")
    saves(cluster.disk(1), f"{spare}/copy-0/")
    saves(*((spare / f"copy-{n}").rename(tmp_path / f"other-run-{n}-00ab") for n in (1, 0)))


def test_an_emptied_machine_takes_its_stripe_from_the_holder_that_keeps_the_copy(make):
    cluster = make(2, 1, regions=["north"])
    cluster.train(spares=False)
    cluster.advance("north", 12)
    rest(cluster, 1, keeper=0)
    cluster.signal(1, signal.SIGKILL)
    shutil.rmtree(cluster.disk(1))
    cluster.serve("north", 1)
    cluster.site("bergen", "north")
    cluster.advances()

    cluster.serve("north", 2)
    eventually(lambda: not (cluster.disk(0) / "copy-1").exists())
    assert payloads(cluster.disk(2) / "copy-1")


def test_a_new_head_has_the_ledger_and_the_model_with_no_other_region_but_no_vote(make):
    cluster = make(1, 1)
    cluster.edit("checkpoint_every = 4", "checkpoint_every = 10000")
    cluster.train()
    version = cluster.status()["version"]
    cluster.logs(1, "its copy of stripe 0 is warm")
    cluster.advances()
    cluster.kill("east", "west", "north")
    cluster.waits_for("recovery needs to hear from")
    cluster.kill("north@1")
    [found] = objects("verify", cluster.disk(1))
    assert str(version) in found["digests"]
    cluster.serve("north", 1)
    cluster.serve_all("east", "west")
    cluster.advances()


def test_machines_that_are_stopped_in_turn_hand_their_stripes_on_with_no_refused_work(make):
    cluster = make(2, 1)
    cluster.edit("takeover_s = 2", "takeover_s = 600")
    cluster.train()
    for stopped, heir, stripe in (1, 2, 1), (0, 1, 0), (2, 0, 1):
        cluster.stop(cluster.machine("north", stopped))
        cluster.logs(heir, f"holding stripe {stripe}")
        cluster.serve("north", stopped)
        cluster.logs(stopped, "it is a spare")
        cluster.advances()
    assert {fate["verdict"] for fate in cluster.events("oslo", "fate")} == {"applied"}


SLOW_FSYNC = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  if (access("%s", F_OK) == 0) sleep(1);
  return syscall(SYS_fsync, file);
}
"""


def test_a_spare_replaces_a_head_whose_fsync_takes_longer_than_a_period(make, tmp_path):
    cluster = make(1, 1)
    cluster.serve("north", under=preloading(SLOW_FSYNC % (tmp_path / "slow"), tmp_path))
    cluster.serve_all("east", "west")
    cluster.call_roll()
    cluster.site("oslo", "north")
    cluster.site("riga", "west")
    cluster.advances()
    cluster.serve("north", 1)
    cluster.logs(1, "is warm")
    (tmp_path / "slow").touch()
    cluster.logs(1, "holding stripe 0")
    cluster.advances()


def train_with_spares_everywhere(cluster):
    cluster.train()
    for region in "east", "west":
        cluster.serve(region, 1)
        eventually(lambda own=region: cluster.status(own).get("spares_up"))


def test_spares_go_on_with_no_refused_work_when_all_heads_are_asked_to_stop_at_once(make):
    cluster = make(1, 1)
    train_with_spares_everywhere(cluster)
    for region in cluster.regions:
        cluster.processes[region].terminate()
    for region in cluster.regions:
        assert cluster.processes[region].wait(120) == 0
    for region in cluster.regions:
        eventually(lambda own=region: cluster.status(own).get("voting"))
    cluster.advances()
    assert {fate["verdict"] for fate in cluster.events("oslo", "fate")} == {"applied"}


def test_a_voter_without_a_spare_stays_for_a_handover_that_needs_it(make):
    cluster = make(1, 1)
    cluster.train()
    eventually(lambda: cluster.status().get("spares_up"))
    cluster.processes["north"].terminate()
    cluster.logs(0, "stopping")
    cluster.stop("east")
    assert cluster.processes["north"].wait(120) == 0
    cluster.advances()
    assert cluster.status()["machine"] == 1


def test_a_head_that_waits_for_its_turn_gets_its_work_judged_before_the_majority_stops(make):
    cluster = make(1, 1)
    cluster.train()
    eventually(lambda: cluster.status().get("spares_up"))
    cluster.stop("west")
    cluster.processes["north"].terminate()
    cluster.logs(0, "stopping")
    cluster.stop("east")
    assert cluster.processes["north"].wait(120) == 0


def test_spares_go_on_when_the_heads_of_most_voters_stop_at_once(make):
    cluster = make(1, 1)
    train_with_spares_everywhere(cluster)
    cluster.kill("north", "east")

    def outcome():
        hub = cluster.status()
        ended = hub.get("voting") or "recovery can't finish" in hub.get("waiting_for", "")
        return hub.get("machine") == 1 and ended and hub

    spare = eventually(outcome)
    with known_bug("most votes are on the old heads' disks alone"):
        assert spare["voting"]


def test_one_spare_each_goes_on_when_only_the_workers_return_after_a_stop(make):
    cluster = make(2, 1)
    cluster.train()
    for region in "east", "west":
        cluster.serve(region, 2)
        eventually(lambda own=region: cluster.status(own).get("spares_up"))
    cluster.stop("oslo")
    output("drain", cluster.folder)
    for region in cluster.regions:
        cluster.stop(cluster.machine(region, 1))
        cluster.processes[region].terminate()
    for region in cluster.regions:
        cluster.processes[region].wait(120)
    for region in cluster.regions:
        cluster.serve(region, 1)

    def outcome():
        hub = cluster.status()
        ended = hub.get("voting") or "recovery can't finish" in hub.get("waiting_for", "")
        return hub.get("machine") and ended and hub

    head = eventually(outcome)
    with known_bug("the heads left with no spare free, and their votes are on their disks alone"):
        assert head["voting"]


def test_versions_go_on_when_heads_return_that_were_all_stopped_at_once(make):
    cluster = make(1, 1)
    train_with_spares_everywhere(cluster)
    for region in cluster.regions:
        cluster.processes[region].terminate()
    for region in cluster.regions:
        assert cluster.processes[region].wait(120) == 0
        eventually(lambda own=region: cluster.status(own).get("machine") == 1)
    cluster.serve_all()
    cluster.advances()
