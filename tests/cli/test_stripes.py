"""Hubs of several machines, with spares, as real processes on loopback."""

import json
import os
import re
import shutil
import signal
import subprocess

import numpy as np
import pytest
from command import BIN, REGIONS, eventually, objects, output, refusal
from headwater_lab.running.ports import reserve_ports
from hubs import SufferingHub
from known_bug import known_bug
from open_site import OpenSite
from safetensors.numpy import load_file, save_file


@pytest.fixture
def make(tmp_path):
    made = []

    def make_one(*arguments, **options):
        made.append(SufferingHub(tmp_path / "run", *arguments, **options))
        # Keeps many steps, so that the disks rebuild the version that was served last.
        made[-1].edit("# checkpoint_every = 32", "checkpoint_every = 10000")
        return made[-1]

    yield make_one
    for cluster in made:
        cluster.kill(*cluster.processes)


def patient(cluster):
    """For tests that count takeovers: a stall of a busy machine must not start another."""
    cluster.edit("takeover_s = 2", "takeover_s = 10")
    return cluster


@pytest.mark.parametrize("stripe", range(3))
def test_a_hub_comes_back_from_a_killed_a_paused_and_a_wiped_stripe(make, stripe):
    cluster = make(3, 0)
    cluster.train()

    cluster.signal(stripe, signal.SIGKILL)
    cluster.waits_for(f"stripe {stripe} is missing")
    cluster.serve("north", stripe)
    cluster.advances()

    watcher = (stripe + 1) % 3 if stripe == 0 else 0
    cluster.signal(stripe, signal.SIGSTOP)
    cluster.logs(watcher, "ended: it was silent")
    cluster.signal(stripe, signal.SIGCONT)
    cluster.advances()

    cluster.signal(stripe, signal.SIGKILL)
    shutil.rmtree(cluster.disk(stripe))
    assert "has begun already" in refusal("begin", cluster.folder, "--offline")
    cluster.serve("north", stripe)
    cluster.advances()
    assert all(process.poll() is None for process in cluster.processes.values())
    cluster.check_disks()


def test_a_head_whose_promise_waits_for_a_lost_worker_says_so(make):
    cluster = make(2, 0)
    cluster.train()
    cluster.kill("east", "west")
    eventually(lambda: cluster.status().get("leader") is None)
    cluster.signal(1, signal.SIGSTOP)
    cluster.serve("east", 0)
    cluster.serve("west", 0)
    eventually(lambda: cluster.status("west").get("leader"))
    cluster.signal(1, signal.SIGKILL)
    cluster.logs(0, "held up: stripe 1 is missing")
    cluster.logs(0, "has lost a stripe")
    cluster.waits_for("stripe 1 is missing")
    cluster.serve("north", 1)
    cluster.advances()


def test_the_other_machines_keep_their_models_when_one_restarts(make):
    cluster = make(3, 0)
    cluster.train()
    for _ in range(4):
        cluster.signal(2, signal.SIGKILL)
        cluster.serve("north", 2)
        cluster.advances()
    for survivor in 0, 1:
        assert "the hub stops here" not in cluster.log(survivor)
        assert cluster.log(survivor).count("which it has in memory") == 4
    assert "resumed rounds" in cluster.log(0)

    cluster.signal(0, signal.SIGKILL)
    cluster.serve("north", 0)
    cluster.advances()
    assert cluster.log(1).count("which it has in memory") == 5
    cluster.check_disks()


@pytest.mark.parametrize(("stripes", "stripe"), [(1, 0), (3, 0), (3, 2)])
def test_a_spare_takes_over_and_the_machine_that_returns_is_the_next_spare(make, stripes, stripe):
    cluster = patient(make(stripes, 1))
    cluster.train()
    spare = stripes

    cluster.signal(stripe, signal.SIGKILL)
    cluster.logs(spare, f"holding stripe {stripe}")
    cluster.advances()
    cluster.serve("north", stripe)
    cluster.logs(stripe, "it is a spare")
    assert "holding" not in cluster.log(stripe)

    cluster.signal(spare, signal.SIGKILL)
    cluster.logs(stripe, f"holding stripe {stripe}")
    cluster.advances()
    found = cluster.check_disks()
    taken = [
        disk["stripe"] for disk in found["disks"] if str(cluster.disk(spare)) in disk["folder"]
    ]
    assert taken == [stripe]


@pytest.mark.parametrize(("stripes", "stripe"), [(1, 0), (2, 0), (2, 1)])
def test_a_paused_machine_is_fenced_and_its_data_stays(make, stripes, stripe):
    cluster = patient(make(stripes, 1))
    cluster.train()
    cluster.signal(stripe, signal.SIGSTOP)
    cluster.logs(stripes, f"holding stripe {stripe}")
    cluster.advances()

    cluster.signal(stripe, signal.SIGCONT)
    cluster.logs(stripe, "fenced")
    cluster.logs(stripe, "it is a spare")
    cluster.advances()
    assert "fenced" not in cluster.log(stripes)
    assert not (cluster.root / f"{cluster.machine('north', stripe)}.run" / "counter.hw").exists()
    found = cluster.check_disks()
    [left] = [disk for disk in found["disks"] if disk["folder"] == str(cluster.disk(stripe))]
    assert left["term"] is None
    assert left["steps"]


def test_a_fenced_head_stops_before_it_notes_that_on_its_disk(make):
    """A head that ran on would write its counter again, which then vouches for an old disk."""
    cluster = make(1, 1)
    cluster.train()
    eventually(lambda: (cluster.disk(0) / "claim.hw").exists())
    cluster.signal(0, signal.SIGSTOP)
    cluster.logs(1, "holding stripe 0")
    cluster.advances()

    draft = cluster.disk(0) / "claim.hw.new"
    draft.unlink(missing_ok=True)
    os.mkfifo(draft)  # Writing the claim hangs.
    cluster.signal(0, signal.SIGCONT)
    cluster.logs(0, "fenced")
    eventually(lambda: not (cluster.root / "north.run" / "counter.hw").exists())


def obstruct(disk, make_obstacle):
    def is_placed():
        try:
            make_obstacle(disk / "acceptor.hw.new")
        except FileExistsError:
            return False
        return True

    eventually(is_placed)


@pytest.mark.parametrize("make_obstacle", [os.mkdir, os.mkfifo], ids=["fails", "hangs"])
def test_a_machine_gives_its_stripe_to_a_spare_if_its_disk(make, make_obstacle):
    cluster = make(2, 1)
    cluster.train()
    obstruct(cluster.disk(0), make_obstacle)
    assert cluster.process(0).wait(90) != 0
    assert "has hung or refused writes for 24 s" in cluster.log(0)
    cluster.serve("north", 0)  # As a supervisor would.
    cluster.logs(0, "leaves a spare some time")
    cluster.logs(2, "holding stripe 0")
    cluster.advances()
    assert "fenced" not in cluster.log(2)


def serve_unheard_spare(cluster, *, gets_the_site=False):
    """It and north's head don't reach each other, and both reach the other regions."""
    head_sites, head_peers, spare_peers = (cluster.port + offset for offset in (1, 2, 5))
    cut = [head_peers, spare_peers] + [head_sites] * gets_the_site
    for port, unused in zip(cut, reserve_ports(len(cut)), strict=True):
        cluster.edit(f":{port}", f":{unused}")
    cluster.serve("north", 1)
    cluster.logs(1, "stands aside")
    if gets_the_site:
        cluster.kill("oslo")
        cluster.site("oslo", "north", cluster.root / "oslo.pem")


@pytest.mark.parametrize("votes", [True, False])
def test_a_spare_that_cannot_hear_a_working_head_replaces_it_only_once_it_is_dead(make, votes):
    cluster = make(1, 1, votes=votes)
    cluster.train(spares=False)
    serve_unheard_spare(cluster)
    cluster.advances()
    cluster.logs(1, "can't be heard here, but it works")
    assert "the hub stops here" not in cluster.log(0)
    assert "serving from" not in cluster.log(1)

    cluster.signal(0, signal.SIGKILL)
    cluster.advances()
    cluster.check_disks()


def test_a_spare_that_cannot_hear_a_head_replaces_it_once_that_is_paused(make):
    cluster = make(1, 1)
    cluster.train(spares=False)
    serve_unheard_spare(cluster)
    cluster.signal(0, signal.SIGSTOP)
    cluster.advances()
    cluster.signal(0, signal.SIGCONT)
    cluster.logs(0, "it is a spare")
    cluster.advances()
    cluster.check_disks()


@pytest.mark.parametrize("votes", [True, False])
def test_a_head_that_only_other_regions_reach_yields_to_the_spare_that_has_the_sites(make, votes):
    cluster = make(1, 1, votes=votes)
    cluster.train(spares=False)
    serve_unheard_spare(cluster, gets_the_site=True)
    cluster.logs(0, "work with another head")
    cluster.logs(0, "it is a spare")
    cluster.advances()
    eventually(lambda: cluster.log(0).count("can't be heard here, but it works") >= 2)
    assert "fenced" not in cluster.log(1)
    cluster.check_disks()


def test_a_spare_that_cannot_recover_leaves_a_bare_majority_alone_though_it_has_the_sites(make):
    cluster = make(1, 1)
    cluster.train(spares=False)
    cluster.kill("east")
    serve_unheard_spare(cluster, gets_the_site=True)
    cluster.site("riga", "west")
    cluster.advance("west", 30)
    assert "stands aside" not in cluster.log(0)


@pytest.mark.parametrize("make_obstacle", [os.mkdir, os.mkfifo], ids=["fails", "hangs"])
def test_nor_does_it_count_on_a_replica_whose_disk(make, make_obstacle):
    cluster = make(1, 1)
    cluster.train(spares=False)
    obstruct(cluster.disk(0, "east"), make_obstacle)
    eventually(lambda: "disk" in cluster.status("east").get("waiting_for", ""))
    serve_unheard_spare(cluster, gets_the_site=True)
    cluster.site("riga", "west")
    cluster.advance("west", 30)
    assert "stands aside" not in cluster.log(0)


def test_of_two_hubs_in_a_split_region_one_that_cannot_recover_stands_aside_whole(make):
    cluster = make(2, 2)
    cluster.train(spares=False)
    cluster.kill("east", "east@1", "north", "north@1")
    file, unused = cluster.folder / "cluster.toml", reserve_ports(4)
    whole = file.read_text()
    for side, other_side in ([0, 2], [1, 3]), ([1, 3], [0, 2]):
        file.write_text(whole)
        for machine in other_side:
            cluster.edit(f":{cluster.port + 3 * machine + 2}", f":{unused[machine]}")
        for machine in side:
            cluster.serve("north", machine)
            cluster.logs(machine, "holding stripe")
    cluster.logs(3, "stands aside")
    cluster.logs(1, "stands aside")
    cluster.advances()


@pytest.mark.parametrize(("stripes", "stripe"), [(1, 0), (2, 1)])
def test_a_cut_off_hub_with_a_spare_admits_a_new_site_after_a_restart(make, stripes, stripe):
    cluster = patient(make(stripes, 1))
    cluster.train()
    cluster.advances()
    cluster.kill(*(name for name in cluster.processes if not name.startswith("north")))
    served = cluster.status()["version"]

    cluster.signal(stripe, signal.SIGKILL)
    cluster.serve("north", stripe)
    cluster.site("bergen", "north")
    eventually(lambda: len(cluster.events("bergen", "model")) >= 3)
    assert cluster.status()["version"] >= served


def cut_north_off(cluster):
    cluster.kill(*(name for name in cluster.processes if name.startswith(("east", "west"))))


def versions_at(cluster, site):
    return [model["version"] for model in cluster.events(site, "model")]


def trains_on(cluster, site):
    rounds = len(versions_at(cluster, site))
    eventually(lambda: len(versions_at(cluster, site)) >= rounds + 3)


@pytest.mark.parametrize("with_old_site", [True, False])
@pytest.mark.parametrize("spares", [0, 1], ids=["rebooted", "with its spare down"])
def test_a_cut_off_hub_that_cannot_prove_its_disk_admits_a_new_site(make, spares, with_old_site):
    cluster = make(1, spares)
    cluster.train(spares=False)
    cut_north_off(cluster)
    served = cluster.status()["version"]
    cluster.kill("north", *([] if with_old_site else ["oslo"]))
    if not spares:
        shutil.rmtree(cluster.root / "north.run")

    cluster.serve("north")
    cluster.site("bergen", "north")
    trains_on(cluster, "bergen")
    assert min(versions_at(cluster, "bergen")) >= served
    assert not cluster.status()["voting"]

    cluster.serve_all(*REGIONS[1:])
    cluster.advances()
    assert eventually(lambda: cluster.events("bergen", "fate"))[0]["verdict"] == "applied"


def cut_off_with_an_old_disk(cluster, tmp_path):
    """Leaves north's hub down, and its site running."""
    cluster.train()
    cluster.kill("north")
    shutil.copytree(cluster.disk(0), tmp_path / "copy")
    cluster.serve("north")
    cluster.advances()
    trains_on(cluster, "oslo")
    cut_north_off(cluster)
    cluster.kill("north")
    shutil.rmtree(cluster.disk(0))
    (tmp_path / "copy").rename(cluster.disk(0))
    return cluster


def test_a_cut_off_hub_with_an_old_disk_leaves_its_sites_their_newer_model(make, tmp_path):
    cluster = cut_off_with_an_old_disk(make(1, 0), tmp_path)
    cluster.serve("north")
    cluster.logs(0, "resumed rounds")
    cluster.site("bergen", "north")
    cluster.logs(0, "held up")
    trains_on(cluster, "oslo")
    assert not versions_at(cluster, "bergen")


def test_a_site_that_is_late_to_such_a_hub_trains_with_its_region(make, tmp_path):
    cluster = cut_off_with_an_old_disk(make(1, 0), tmp_path)
    cluster.processes["oslo"].send_signal(signal.SIGSTOP)
    cluster.serve("north")
    cluster.site("bergen", "north")
    trains_on(cluster, "bergen")
    rounds = len(versions_at(cluster, "oslo"))
    cluster.processes["oslo"].send_signal(signal.SIGCONT)
    end = len(versions_at(cluster, "bergen")) + 40
    eventually(lambda: len(versions_at(cluster, "bergen")) >= end)
    with known_bug("the region has gone on from the disk's older version"):
        assert len(versions_at(cluster, "oslo")) >= rounds + 10


def test_a_disk_that_a_spare_replaced_takes_no_word_while_that_spare_is_down(make):
    cluster = patient(make(1, 1))
    cluster.train()
    cluster.signal(0, signal.SIGKILL)
    cluster.logs(1, "holding stripe 0")
    cluster.advances()
    cluster.serve("north", 0)
    cluster.logs(0, "it is a spare")
    cluster.kill(*cluster.processes)

    cluster.serve("north", 0)
    cluster.waits_for("and that no spare has been the head since")
    assert "start all of the region's machines" in refusal(
        "vouch", cluster.folder, "--region=north"
    )


def test_a_head_with_spares_votes_in_a_bare_majority_once_it_is_vouched_for(make):
    cluster = patient(make(1, 1))
    cluster.train()
    cluster.kill("east")
    cluster.signal(0, signal.SIGKILL)
    shutil.rmtree(cluster.root / "north.run")
    cluster.serve("north", 0)
    cluster.waits_for("headwater vouch")
    assert "majority" in output("vouch", cluster.folder, "--region=north")
    cluster.advance("north")


def site_bytes(cluster, stripe):
    """What the stripe's open connections to sites have carried, both ways."""
    port = cluster.site_addresses("north")[stripe].split(":")[1]
    sockets = subprocess.check_output(["ss", "-Htin", f"sport = :{port}"], text=True)
    return sum(map(int, re.findall(r"bytes_(?:acked|received):(\d+)", sockets)))


def test_only_the_stripe_of_a_lost_machine_moves_between_a_site_and_its_hub(make, monkeypatch):
    cluster = make(3, 0, regions=["north"])
    cluster.serve_all()
    weights = {"w": np.random.default_rng(0).standard_normal(600_000, np.float32)}
    stripe_bytes = weights["w"].nbytes / 3
    hub = ",".join(cluster.site_addresses("north"))
    credentials = cluster.issue("oslo", "north")
    monkeypatch.setenv("HEADWATER_RECORD", str(cluster.root / "oslo.jsonl"))

    def shifts():
        return {model["hub_nonce"] for model in cluster.events("oslo", "model")}

    with OpenSite(weights, hub, credentials=credentials, name="oslo"):
        for lost, how in (2, signal.SIGKILL), (0, signal.SIGKILL), (1, signal.SIGTERM):
            before = eventually(shifts)
            cluster.signal(lost, how)
            cluster.process(lost).wait(120)
            cluster.serve("north", lost)
            eventually(lambda before=before: shifts() > before)
            moved = [round(site_bytes(cluster, stripe) / stripe_bytes) for stripe in range(3)]
            assert moved == [stripe == lost for stripe in range(3)]


def delete_copies(cluster, stripe):
    for number in range(cluster.stripes + cluster.spares):
        shutil.rmtree(cluster.disk(number) / f"copy-{stripe}", ignore_errors=True)


@pytest.mark.parametrize("every", [4, 10000], ids=["from a checkpoint", "from version 0"])
def test_a_spare_takes_the_only_copy_of_a_stripe_from_the_machine_that_returns(make, every):
    cluster = make(2, 1, regions=["north"])
    cluster.edit("checkpoint_every = 10000", f"checkpoint_every = {every}")
    cluster.train()
    eventually(lambda: cluster.status()["version"] > 12)
    cluster.signal(2, signal.SIGSTOP)
    cluster.signal(1, signal.SIGKILL)
    delete_copies(cluster, 1)
    cluster.signal(2, signal.SIGCONT)
    cluster.logs(0, "resumed rounds")
    cluster.serve("north", 1)
    cluster.advances()
    cluster.logs(1, "it is a spare")
    cluster.signal(1, signal.SIGKILL)
    cluster.advances()


def stop_where_no_spare_can_fetch(cluster, stripe):
    cluster.signal(cluster.stripes, signal.SIGSTOP)
    cluster.signal(stripe, signal.SIGTERM)
    assert cluster.process(stripe).wait(120) == 0
    delete_copies(cluster, stripe)
    cut_north_off(cluster)
    cluster.signal(cluster.stripes, signal.SIGCONT)


@pytest.mark.parametrize("regions", [["north"], REGIONS], ids=["alone", "in a bare majority"])
def test_a_machine_that_returns_to_its_spare_keeps_the_work_of_the_spares_rounds(make, regions):
    cluster = make(2, 1, regions=regions)
    cluster.train()
    stop_where_no_spare_can_fetch(cluster, 1)
    cluster.logs(0, "resumed rounds")
    trains_on(cluster, "oslo")
    cluster.serve("north", 1)
    cluster.logs(2, "from the disk of machine 1")
    if "west" in regions:
        cluster.serve_all("west")
    cluster.advances()
    assert {fate["verdict"] for fate in cluster.events("oslo", "fate")} == {"applied"}


def test_a_machine_that_is_stopped_as_it_returns_first_lends_its_disk_to_the_spare(make):
    cluster = patient(make(2, 1, regions=["north"]))
    cluster.train()
    stop_where_no_spare_can_fetch(cluster, 1)
    cluster.logs(0, "resumed rounds")
    trains_on(cluster, "oslo")
    cluster.serve("north", 1)
    cluster.logs(1, "holding stripe 1")
    for number in range(3):
        cluster.signal(number, signal.SIGTERM)
    assert [cluster.process(number).wait(120) for number in range(3)] == [0, 0, 0]


def test_a_head_that_returns_to_its_spare_keeps_the_work_of_the_spares_rounds(make):
    cluster = make(1, 1)
    cluster.train()
    stop_where_no_spare_can_fetch(cluster, 0)
    cluster.logs(1, "resumed rounds")
    trains_on(cluster, "oslo")
    cluster.serve("north", 0)
    cluster.logs(1, "fenced")
    cluster.serve_all(*REGIONS[1:])
    cluster.advances()
    verdicts = {fate["verdict"] for fate in cluster.events("oslo", "fate")}
    with known_bug("the old head wins, and the spare has those rounds"):
        assert verdicts == {"applied"}


def test_a_stop_without_a_leader_loses_no_work_of_a_site_that_trains_on(make):
    cluster = make(2, 0)
    cluster.train()
    others = [name for region in REGIONS[1:] for name in cluster.machines(region)]
    for name in others:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    eventually(lambda: cluster.status().get("leader", "unknown") is None)
    receipts = len(cluster.events("oslo", "receipt"))
    eventually(lambda: len(cluster.events("oslo", "receipt")) > receipts)
    last = cluster.events("oslo", "receipt")[-1]["last_update"]
    cluster.signal(1, signal.SIGTERM)
    cluster.logs(1, "the stop waits")
    cluster.signal(1, signal.SIGINT)  # In place of its minute's wait.
    cluster.process(1).wait(120)
    cluster.serve("north", 1)
    for name in others:
        cluster.processes[name].send_signal(signal.SIGCONT)

    def verdicts():
        fates = cluster.events("oslo", "fate")
        return [
            fate["verdict"] for fate in fates if fate["first_update"] <= last <= fate["last_update"]
        ]

    eventually(verdicts)
    with known_bug("only the hub had that work"):
        assert verdicts() == ["applied"]


@pytest.mark.parametrize("frozen", [False, True], ids=["stopped", "frozen"])
def test_a_hub_that_was_stopped_for_too_many_versions_confirms_no_stale_work(make, frozen):
    cluster = make(1, 0)
    cluster.train()
    cluster.site("riga", "east")
    if frozen:
        cluster.signal(0, signal.SIGSTOP)
    else:
        cluster.stop("north")
    too_late = cluster.status("east")["version"] + 45
    eventually(lambda: cluster.status("east")["version"] > too_late)
    earlier = cluster.events("oslo", "update")[-1]["update"]
    # Its rounds begin before it hears how far the run is, as they do over a slower link.
    others = [cluster.processes[name] for name in REGIONS[1:]]
    for process in others:
        process.send_signal(signal.SIGSTOP)
    if frozen:
        cluster.signal(0, signal.SIGCONT)
    else:
        cluster.serve("north")
    trains_on(cluster, "oslo")
    eventually(lambda: cluster.events("oslo", "update")[-1]["update"] > earlier)
    stale = range(earlier + 1, cluster.events("oslo", "update")[-1]["update"] + 1)
    for process in others:
        process.send_signal(signal.SIGCONT)

    def verdicts():
        return [fate["verdict"] for fate in cluster.events("oslo", "fate")]

    eventually(lambda: "refused_stale" in verdicts() and verdicts()[-1] == "applied")
    fates = cluster.events("oslo", "fate")
    for update in stale:
        [fate] = (one for one in fates if one["first_update"] <= update <= one["last_update"])
        assert fate["verdict"].startswith("refused"), fate


def test_a_machine_with_another_cluster_file_is_refused_with_the_cause(make):
    cluster = make(2, 0)
    cluster.serve("north", 0)
    cluster.waits_for("stripe 1 is missing")
    cluster.edit("[hub]\n", "[hub]\nouter_rate = 0.5\n")
    cluster.serve("north", 1)
    cluster.waits_for("outer_rate or outer_momentum = unset, and that of machine 1 has set")


@pytest.mark.parametrize("stripe", range(2))
def test_a_machine_that_crashes_after_a_change_is_installed_comes_back(make, stripe):
    cluster = make(2, 0)
    cluster.train()
    cluster.edit("checkpoint_every = 10000", "checkpoint_every = 9000")
    cluster.edit("# lan_bits = 5", "lan_bits = 8\nmodel_bits = 8\nown_share = 0.55\n#")
    cluster.signal(stripe, signal.SIGKILL)
    cluster.serve("north", stripe)
    cluster.advances()
    cluster.check_disks()


def test_a_disk_is_refused_in_another_place(make):
    cluster = make(2, 1)
    serve = ("serve", cluster.folder, "--region=north")
    disk = ("--data", cluster.disk(1))
    assert "runs with --stripe 1, not with --stripe 0" in refusal(*serve, *disk)
    assert "runs with --stripe 1, not with --spare 0" in refusal(*serve, *disk, "--spare")
    assert "--stripe must be from 0 to 1" in refusal(*serve, "--stripe=2")
    assert "there is no spare 1" in refusal(*serve, "--spare=1")
    assert "different hubs" in refusal("verify", cluster.disk(0), cluster.disk(1, "east"))
    assert "all of a hub's stripes" in refusal(
        "verify", cluster.disk(0), "--export", cluster.folder
    )
    cluster.edit("stripes = 2", "stripes = 3")
    assert "a run with stripes = 2" in refusal(*serve)


def test_init_takes_a_host_for_each_machine(tmp_path):
    options = ("--stripes=2", "--spares=1")
    assert "has 2 hosts" in refusal("init", tmp_path, "--region=a=x,y", *options)
    output("init", tmp_path, "--region=a=x,y,z", *options)
    assert 'peer_address = "z:7402"' in (tmp_path / "cluster.toml").read_text()


def write_model(path):
    values = np.random.default_rng(1).normal(size=9000).astype(np.float32)
    tensors = {"wide": values[:7001], "half": values[7001:].astype(np.float16)}
    listed = [{"name": name, "buffer": name == "half", "aliases": []} for name in tensors]
    save_file(tensors, path, {"headwater.tensors": json.dumps(listed)})
    return tensors


def test_stripes_start_from_a_file_and_their_disks_give_it_back(make, tmp_path):
    first, again = tmp_path / "first", tmp_path / "again"
    tensors = write_model(first)
    too_many = ("--region=a", "--stripes=64", "--from", first)
    assert "too small for 64 stripes" in refusal("init", tmp_path / "other", *too_many)
    cluster = make(3, 0, "--from", first)

    kept = cluster.folder / "first-weights.safetensors"
    kept.rename(again)
    cluster.serve("north", 2)
    cluster.logs(2, "missing")
    again.rename(kept)
    cluster.serve("north", 0)
    cluster.serve("north", 1)
    cluster.waits_for("machines 0 and 2 don't have the same first weights")
    cluster.kill(*cluster.processes)

    cluster.serve_all()
    eventually(lambda: cluster.status().get("version") == 0)
    cluster.kill(*cluster.processes)
    output("verify", *map(cluster.disk, [2, 0, 1]), "--export", again)
    for name, tensor in load_file(again).items():
        np.testing.assert_array_equal(tensor, tensors.pop(name), strict=True)
    assert not tensors


def test_stripes_fill_a_sites_model_from_a_file_that_does_not_describe_it(make, tmp_path):
    first, again = tmp_path / "first", tmp_path / "again"
    values = np.random.default_rng(1).normal(size=9000).astype(np.float32)
    tensors = {"z": values[:7001], "counts": np.arange(2000) + 2**40, "a": values[7001:]}
    save_file(tensors, first)
    cluster = make(3, 0, "--from", first)
    cluster.serve_all()
    cluster.waits_for("a site must join")
    arrays = {name: np.zeros_like(tensor) for name, tensor in tensors.items()}
    options = {
        "buffers": ["counts", "own"],
        "credentials": cluster.credential("oslo", "north"),
    }
    tensors["own"], arrays["own"] = np.ones(3, np.float32), np.ones(3, np.float32)
    with OpenSite(arrays, f"127.0.0.1:{cluster.port + 1}", **options):
        output("export", cluster.folder, again, "--region", REGIONS[-1])
    np.testing.assert_equal(load_file(again), tensors)
    np.testing.assert_allclose(arrays["z"], tensors["z"], atol=0.05)


def test_up_runs_every_machine(tmp_path):
    options = [f"--base-port={reserve_ports(9)[0]}", "--region=a", "--stripes=2", "--spares=1"]
    command = [BIN / "headwater", "up", tmp_path, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            joining = next(line for line in process.stdout if "hub pid" in line)
            assert joining.count("127.0.0.1") == 3
            eventually(lambda: objects("status", tmp_path)[0].get("voting"))
        finally:
            process.terminate()
    assert process.returncode == 0


def test_a_spare_that_takes_over_has_a_cap_that_came_after_its_start(make):
    cluster = make(1, 1)
    cluster.train()

    def reasons():
        return "".join(site["reason"] for site in cluster.status().get("sites", ()))

    output("cap", cluster.folder, "--region=north", "--site=oslo", "--tokens-s=7")
    eventually(lambda: "is capped at 7" in reasons())
    cluster.signal(0, signal.SIGKILL)
    cluster.logs(1, "holding stripe 0")
    cluster.advances()
    eventually(lambda: "is capped at 7" in reasons())
