"""A machine that is ready, or has exited with 0, owes nothing."""

import shutil
import signal

import pytest
from backups import digest_of_export
from command import BIN, eventually, objects, output, preloading
from headwater_lab.running.ports import reserve_ports
from hubs import Hubs, SufferingHub
from test_watching import get

# A step fits, and a stripe's weights don't.
SMALL_FILES = ("sh", "-c", "trap '' XFSZ; exec prlimit --fsize=300000: \"$@\"", "sh")
# It keeps no copies, and reads slowly once a file exists.
LONE_DISK = """
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int mkdir(const char* path, mode_t mode) {
  errno = EACCES;
  return strstr(path, "/copy-") ? -1 : syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}
ssize_t pread(int file, void* to, size_t count, off_t at) {
  if (access("%s", F_OK) == 0) usleep(10000);
  return syscall(SYS_pread64, file, to, count, at);
}
"""


def signal_others(hub, which):
    for region in hub.regions[1:]:
        for name in hub.machines(region):
            hub.processes[name].send_signal(which)


def receipted(hub):
    return {receipt["delta"] for receipt in hub.events("oslo", "receipt") if receipt.get("delta")}


def lose_the_leader(hub):
    """Leaves north with work that has receipts."""
    signal_others(hub, signal.SIGSTOP)
    eventually(lambda: hub.status().get("leader", "unknown") is None)
    receipts = len(hub.events("oslo", "receipt"))
    eventually(lambda: len(hub.events("oslo", "receipt")) > receipts)


@pytest.mark.parametrize("machine", [0, 1], ids=["head", "worker"])
def test_a_stop_without_a_leader_waits_for_one_and_loses_no_work(tmp_path, machine):
    with SufferingHub(tmp_path, stripes=2, spares=0) as hub:
        hub.train()
        lose_the_leader(hub)
        hub.signal(machine, signal.SIGTERM)
        stopping = hub.process(machine)
        eventually(lambda: stopping.poll() is not None or "the stop waits" in hub.log(machine))
        signal_others(hub, signal.SIGCONT)
        assert stopping.wait(120) == 0, hub.log(machine)
        promised = receipted(hub)
        hub.serve("north", machine)
        hub.advances()
        judged = (each for entry in objects("ledger", hub.folder) for each in entry["judgements"])
        assert promised <= {each["delta"] for each in judged if each["verdict"] == "applied"}


@pytest.mark.parametrize("machine", [0, 1], ids=["head", "worker"])
def test_a_stop_fails_if_another_machine_dies_with_the_unjudged_work(tmp_path, machine):
    with SufferingHub(tmp_path, stripes=2, spares=0) as hub:
        hub.train()
        lose_the_leader(hub)
        hub.signal(machine, signal.SIGTERM)
        stopping = hub.process(machine)
        eventually(lambda: stopping.poll() is not None or "the stop waits" in hub.log(machine))
        hub.signal(1 - machine, signal.SIGKILL)
        assert stopping.wait(120) == 1
        assert "before it had its last verdict" in hub.log(machine)


def test_a_stop_that_gets_no_leader_fails_only_if_it_has_work(tmp_path):
    with SufferingHub(tmp_path, stripes=1, spares=0) as hub:
        serve = (BIN / "headwater", "serve", hub.folder, "--runtime", tmp_path / "runtime")
        hub.start("north", *serve, "--region=north", "--stop-s=8")
        hub.serve_all("east", "west")
        hub.site("oslo", "north")
        hub.advances()
        lose_the_leader(hub)
        hub.signal(0, signal.SIGTERM)
        assert hub.process(0).wait(120) == 1
        assert "may be lost" in hub.log(0)
        hub.processes["east"].send_signal(signal.SIGCONT)
        hub.stop("east")


def test_a_hub_that_is_removed_without_a_leader_waits_for_one(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", regions=["east", "north"], non_voters=["north"]) as hubs:
        hubs.begin("north")
        output("remove-region", hubs.folder, "--region=north")
        hubs.processes["east"].send_signal(signal.SIGSTOP)
        receipts = len(hubs.events("oslo", "receipt"))
        eventually(lambda: len(hubs.events("oslo", "receipt")) > receipts + 100)
        hubs.give("north")
        north = hubs.processes["north"]
        eventually(lambda: north.poll() is not None or "the stop waits" in hubs.log("north"))
        hubs.processes["east"].send_signal(signal.SIGCONT)
        assert north.wait(120) == 0
        judged = (each for entry in objects("ledger", hubs.folder) for each in entry["judgements"])
        assert receipted(hubs) <= {each["delta"] for each in judged if each["verdict"] == "applied"}


@pytest.mark.parametrize("machine", [0, 1], ids=["head", "worker"])
def test_a_drained_machine_that_can_hand_nothing_over_stops_and_says_so(tmp_path, machine):
    with SufferingHub(tmp_path, stripes=2, spares=1) as hub:
        hub.train()
        output("drain", hub.folder)
        hub.kill(*hub.machines("east"), *hub.machines("west"))
        eventually(lambda: hub.status().get("leader", "unknown") is None)
        hub.signal(machine, signal.SIGTERM)
        assert hub.process(machine).wait(120) == 0, hub.log(machine)
        assert "no spare has taken over" in hub.log(machine)


def test_a_head_without_a_vote_waits_for_no_spare_once_the_majority_is_gone(tmp_path):
    with Hubs(tmp_path, "beat = 0.3", spares=1, non_voters=["west"]) as hubs:
        hubs.begin("north")
        hubs.serve("west", 1)
        hubs.logs("west@1", "is warm")
        output("drain", hubs.folder)
        hubs.kill("north", "east")
        eventually(lambda: hubs.status("west").get("leader", "unknown") is None)
        hubs.processes["west"].terminate()
        assert hubs.processes["west"].wait(120) == 0
        assert "no spare has taken over" in hubs.log("west")


def test_a_head_that_has_handed_over_ends_well_if_the_majority_then_goes(tmp_path):
    with Hubs(tmp_path, "beat = 0.5", spares=1, non_voters=["west"]) as hubs:
        hubs.begin("west")
        hubs.serve("west", 1)
        hubs.logs("west@1", "is warm")
        hubs.processes["west"].terminate()
        hubs.logs("west@1", "holding stripe 0")
        # A stopping leader still gives the spare its grant.
        for region in "north", "east":
            hubs.processes[region].terminate()
        assert hubs.processes["west"].wait(120) == 0, hubs.log("west")


def test_a_machine_with_a_new_disk_is_ready_only_once_that_has_the_run(tmp_path):
    with SufferingHub(tmp_path, stripes=2, spares=0) as hub:
        probe = f"127.0.0.1:{reserve_ports(1)[0]}"
        worker = f'site_address = "{hub.site_addresses("north")[1]}"\n'
        hub.edit(worker, f'{worker}metrics_address = "{probe}"\n')
        hub.train()
        output("pin", hub.folder, pinned := hub.status()["version"])
        hub.advances()
        hub.stop("oslo")
        acknowledged = hub.status()["version"]
        hub.stop("north@1")
        shutil.rmtree(hub.disk(1))

        # They alone have that stripe now.
        hub.kill("east@1", "west@1")
        hub.serve("north", 1)
        hub.logs(1, "holding stripe 1")
        eventually(lambda: "starting" not in get(probe, "/readyz")[1])
        assert get(probe, "/readyz")[0] == 503

        for region in ("east", "west"):
            hub.serve(region, 1)
        eventually(lambda: get(probe, "/readyz")[0] == 200)
        hub.kill(*hub.processes)
        [found] = objects("verify", hub.disk(0), hub.disk(1))
        assert str(acknowledged) in found["digests"], found
        assert pinned not in found["lacks_kept"]


def test_a_machine_may_be_wiped_as_soon_as_it_has_handed_its_stripe_over(tmp_path):
    with SufferingHub(tmp_path, stripes=2, spares=1, regions=["north"]) as hub:
        hub.edit("[hub]\n", "[hub]\ncheckpoint_every = 4\nhistory = 1\n")
        lone_disk = preloading(LONE_DISK % (tmp_path / "slow"), tmp_path)
        for machine in range(3):
            hub.serve("north", machine, under=lone_disk)
        hub.site("oslo", "north")
        pins = {}
        for _ in range(8):
            hub.advance("north", 2)
            pin = hub.status()["version"]
            output("pin", hub.folder, pin)
            pins[pin] = digest_of_export(hub.folder, "--version", pin)
        hub.advance("north", 12)
        hub.stop("oslo")
        assert not [*hub.folder.glob("data/*/copy-*")]
        (tmp_path / "slow").touch()
        hub.stop("north@1")
        shutil.rmtree(hub.disk(1))
        assert {pin: digest_of_export(hub.folder, "--version", pin) for pin in pins} == pins


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_a_spare_that_cannot_store_the_stripe_leaves_it_to_its_worker(tmp_path, fault):
    with SufferingHub(tmp_path, stripes=2, spares=1) as hub:
        hub.serve_all()
        hub.serve("north", 2, under=SMALL_FILES)
        for name, region in (("oslo", "north"), ("riga", "east")):
            hub.site(name, region, values=400_000)
        hub.advances()
        hub.logs(2, "keeps no copy of stripe 1")
        hub.signal(1, fault)
        if fault == signal.SIGTERM:
            assert hub.process(1).wait(120) == 1
            assert "the spare's disk can't store the stripe" in hub.log(1)
        hub.logs(2, "can't store")
        hub.serve("north", 1)
        hub.logs(2, "fenced")
        hub.advances()
