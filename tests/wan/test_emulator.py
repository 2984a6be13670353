"""Real sockets through headwater-wan. No bound here depends on the speed of the machine."""

import json
import os
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

PROGRAM = Path(__file__).parents[2] / "build/bin/headwater-wan"
SINK = """
import socket
with socket.create_server(("", 7000)) as server:
    print(flush=True)
    while True:
        with server.accept()[0] as peer:
            peer.sendall(b"%d" % len(peer.makefile("rb").read()))
"""
SOURCE = """
import socket, sys, time
start = time.monotonic()
with socket.create_connection((sys.argv[1], 7000), timeout=float(sys.argv[3])) as peer:
    peer.sendall(bytes(int(sys.argv[2])))
    peer.shutdown(socket.SHUT_WR)
    assert peer.recv(99).decode() == sys.argv[2]
print(time.monotonic() - start)
"""
BURST = """
import socket, sys, time
sender = socket.socket(type=socket.SOCK_DGRAM)
print(time.monotonic())
for number in range(60):
    sender.sendto(bytes([number]) * 1472, (sys.argv[1], 7000))
print(time.monotonic(), flush=True)
while True:
    sender.sendto(b"", (sys.argv[1], 7000))
    time.sleep(0.1)
"""
ARRIVALS = """
import socket, time
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("", 7000))
print(flush=True)
while packet := receiver.recv(2000):
    assert packet == packet[:1] * 1472
    print(packet[0], time.monotonic())
"""


def start(command):
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


class Wan:
    def __init__(self, process):
        self.process = process
        ready = json.loads(process.stdout.readline())
        if not ready["ready"]:
            pytest.skip(ready["error"])
        self.regions = ready["regions"]

    def tell(self, **command):
        print(json.dumps(command), file=self.process.stdin, flush=True)

    def python(self, region, *words):
        return [*self.regions[region]["enter"], sys.executable, "-c", *map(str, words)]

    def upload(self, size, timeout_s=60):
        """Returns the seconds that it took to reach the last region and be confirmed."""
        command = self.python(0, SOURCE, self.regions[-1]["address"], size, timeout_s)
        return float(subprocess.run(command, capture_output=True, check=True).stdout)

    def reports_until(self, done):
        reports = []
        while not reports or not done(reports[-1]):
            reports.append(json.loads(self.process.stdout.readline())["regions"])
            assert len(reports) < 900
        return reports


@pytest.fixture
def wan():
    with start([PROGRAM, "--regions", "3", "--seed", "1"]) as process:
        wan = Wan(process)
        with start(wan.python(2, SINK)) as sink:
            sink.stdout.readline()
            yield wan
            sink.kill()


def test_a_connection_waits_for_its_round_trips(wan):
    wan.tell(rtt={"a": 0, "b": 2, "ms": 200})
    assert wan.upload(1) >= 0.4


def test_tcp_is_capped_survives_loss_and_is_counted_in_small_packets(wan):
    wan.tell(link={"region": 0, "mbit_s": 8, "loss_percent": 2})
    assert wan.upload(1_000_000) >= 1
    reports = wan.reports_until(lambda regions: regions[2]["bytes_in"] >= 1_000_000)
    assert reports[-1][0]["bytes_out"] > reports[-1][2]["bytes_in"]
    assert reports[-1][1]["offered_in"] == 0
    assert sum(sum(regions[2]["queue_hist"].values()) for regions in reports) > 1_000_000 / 1500


def test_a_cut_blocks_until_it_is_lifted(wan):
    wan.tell(cuts=[[2, 0]])
    with pytest.raises(subprocess.CalledProcessError):
        wan.upload(1, timeout_s=0.5)
    wan.tell(cuts=[])
    wan.upload(1)


@contextmanager
def lan(*options):
    """Gives one region, and a function that starts a script on one of its hosts."""
    with start([PROGRAM, "--regions=1", *options]) as process, ExitStack() as stack:

        def run(host, *words):
            child = stack.enter_context(start([*host["enter"], sys.executable, "-c", *words]))
            stack.callback(child.kill)
            return child

        [region] = Wan(process).regions
        for machine in region["machines"]:
            run(machine, SINK).stdout.readline()
        yield region, run


def test_a_lan_delays_and_paces_a_burst_and_drops_what_its_queue_cannot_hold():
    packet_s, one_way_s, queued = 0.05, 0.1, 20
    shape = ["--machines=1", "--sites=1", "--lan-mtu=1500", "--lan-mbit-s=0.24", "--lan-rtt-ms=200"]
    with lan(*shape) as (region, run):
        [machine], [site] = region["machines"], region["sites"]
        (receiver := run(machine, ARRIVALS)).stdout.readline()
        sender = run(site, BURST, machine["lan_address"])
        began, ended = (float(sender.stdout.readline()) for _ in range(2))
        arrivals = [line.split() for line in receiver.stdout]
        assert receiver.wait() == 0
    assert [int(number) for number, _ in arrivals[: queued + 1]] == list(range(queued + 1))
    assert len(arrivals) <= queued + 2 + (ended - began) / packet_s
    for place, (_, at) in enumerate(arrivals):
        assert float(at) - began >= one_way_s + (place + 2) * packet_s - 0.001


@pytest.mark.parametrize("shared", ["uplink", "downlink"])
def test_two_transfers_share_the_rate_of_a_lans_link(shared):
    with lan("--machines=3", "--sites=3", "--lan-hub=at-sites", "--lan-mbit-s=8") as (region, run):
        machines, sites = region["machines"], region["sites"]
        other = (machines[0], machines[2]) if shared == "uplink" else (sites[2], machines[1])
        began = time.monotonic()
        sources = [
            run(host, SOURCE, to["lan_address"], "1000000", "60")
            for host, to in [(sites[0], machines[1]), other]
        ]
        assert [source.wait(60) for source in sources] == [0, 0]
        assert time.monotonic() - began >= 2


@pytest.mark.parametrize(
    ("place", "neighbours"),
    [
        ("apart", set()),
        ("at-sites", {("site 0", 0), ("site 1", 1)}),
        ("together", {("machine 0", 1)}),
    ],
)
def test_only_hosts_behind_one_link_meet_without_the_lan(place, neighbours):
    """The LAN is so far that nothing crosses it."""
    shape = ["--machines=2", "--sites=2", "--lan-rtt-ms=60000", f"--lan-hub={place}"]
    with lan(*shape) as (region, run):
        machines = region["machines"]
        callers = {f"site {n}": site for n, site in enumerate(region["sites"])}
        callers["machine 0"] = machines[0]
        calls = {
            (name, number): run(host, SOURCE, to["lan_address"], "1", "5")
            for name, host in callers.items()
            for number, to in enumerate(machines)
            if host is not to
        }
        assert {pair for pair, call in calls.items() if call.wait(60) == 0} == neighbours


def test_a_bad_command_ends_it(wan):
    wan.tell(delay=5)
    assert wan.process.wait(60) == 2


@pytest.mark.parametrize("stop", [lambda wan: wan.stdin.close(), subprocess.Popen.terminate])
def test_32_regions_are_private_and_it_stops_cleanly(stop):
    with start([PROGRAM, "--regions", "32"]) as process:
        own = "/proc/self/ns/net"
        seen = {
            subprocess.check_output([*region["enter"], "readlink", own], text=True).strip()
            for region in Wan(process).regions
        }
        assert len(seen - {os.readlink(own)}) == 32
        stop(process)
        assert process.wait(60) == 0
