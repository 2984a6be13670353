"""Hubs on machines that deny them something: descriptors, a log, memory, a quiet link, the WAN."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
from multiprocessing.connection import wait

import pytest
from command import BIN, REGIONS, eventually, output, refusal
from headwater_lab.running.ports import reserve_ports
from hubs import Hubs, SufferingHub
from test_credentials import greet_as
from test_stripes import patient


@pytest.fixture
def hubs(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as made:
        yield made


class Nat:
    """Forwards ports, and counts the writes of each connection that is open."""

    def __init__(self, routes):
        self.writes, self.ended = {}, False
        self.carried = []  # The time and size of every write.
        self.servers = {
            socket.create_server(("127.0.0.1", port)): to for port, to in routes.items()
        }
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while not self.ended:
            for server in wait(self.servers, 0.1):
                arguments = (server.accept()[0], self.servers[server])
                threading.Thread(target=self._carry, args=arguments, daemon=True).start()
        for server in self.servers:
            server.close()

    def _carry(self, near, port):
        with (
            contextlib.suppress(OSError),
            near,
            socket.create_connection(("127.0.0.1", port)) as far,
        ):
            while data := (ready := wait([near, far])[0]).recv(1 << 16):
                (far if ready is near else near).sendall(data)
                self.carried.append((time.monotonic(), len(data)))
                self.writes[near] = self.writes.get(near, 0) + 1
        self.writes.pop(near, None)


def test_behind_nat_a_run_works_and_no_connection_falls_quiet(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", stripes=2) as hubs:
        text, routes = (hubs.folder / "cluster.toml").read_text(), {}
        addresses = re.findall(r'(?m)^(hub|site|peer)_address = "127.0.0.1:(\d+)"', text)
        for (kind, port), inner in zip(addresses, reserve_ports(len(addresses)), strict=True):
            routes[int(port)] = inner
            text = text.replace(f':{port}"', f':{port}"\n{kind}_listen = "127.0.0.1:{inner}"')
        for region in REGIONS:
            (tmp_path / region / "cluster.toml").write_text(text)
        nat = Nat(routes)
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("north")
        output("drain", hubs.folder)
        # Twice, since whatever was still on its way could account for one write.
        for _ in range(2):
            before = dict(nat.writes)
            assert len(before) > 36, "each of the 12 sessions has three connections"
            eventually(lambda old=before: all(nat.writes.get(c) != n for c, n in old.items()))
        assert "lost the hub" not in str(hubs.events("oslo", "log"))
        nat.ended = True


def test_a_hub_says_what_to_do_about_an_address_that_is_not_its_own(hubs):
    file = hubs.root / "north/cluster.toml"
    file.write_text(
        file.read_text().replace('hub_address = "127.0.0.1', 'hub_address = "192.0.2.1')
    )
    runtime = ("--runtime", hubs.root / "runtime")
    assert "hub_listen" in refusal("serve", hubs.root / "north", "--region=north", *runtime)


def test_a_hub_goes_on_and_stops_while_nobody_reads_its_log_and_outlives_a_hangup(hubs):
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    words = ["serve", hubs.root / "north", "--region=north", "--runtime", hubs.root / "runtime"]
    hubs.processes["north"] = subprocess.Popen([BIN / "headwater", *words], stderr=writer)
    hubs.serve("east")
    hubs.call_roll()
    hubs.site("oslo", "north")
    hubs.advance("north")
    hubs.processes["north"].send_signal(signal.SIGHUP)
    hubs.advance("north")
    hubs.processes["north"].terminate()
    assert hubs.processes["north"].wait(120) == 0
    os.close(reader)
    os.close(writer)


def test_sites_leave_a_hub_the_descriptors_for_its_disk_its_peers_and_its_operator(hubs):
    hubs.serve("north", under=("prlimit", "--nofile=96"))
    hubs.serve("east")
    hubs.call_roll()
    hubs.site("oslo", "north")
    hubs.advance("north")
    key = hubs.credential("crowd", "north")
    with contextlib.ExitStack() as crowd:
        verdicts = [greet_as(crowd, hubs.site_port("north"), key).recv(4096) for _ in range(100)]
        assert b"no descriptor left" in verdicts[-1]
        assert "may open only 96 files" in output("status", hubs.folder)
        hubs.processes["east"].kill()
        hubs.serve("west")
        hubs.processes["east"].wait()
        hubs.serve("east")
        hubs.advance("north")
    assert "Too many open files" not in hubs.log("north")


@pytest.mark.parametrize("port", [0, -1], ids=["for-sites", "for-hubs"])
def test_silent_connections_leave_a_hub_the_descriptors_for_its_disk(hubs, port):
    hubs.serve("north", under=("prlimit", "--nofile=200"))
    hubs.serve("east")
    hubs.call_roll()
    hubs.site("oslo", "north")
    hubs.advance("north")
    with contextlib.ExitStack() as crowd:
        for _ in range(300):
            silent = crowd.enter_context(socket.socket())
            silent.setblocking(False)
            silent.connect_ex(("127.0.0.1", hubs.site_port("north") + port))
        hubs.advance("east", 20)
        hubs.advance("north")
    assert "Too many open files" not in hubs.log("north")


def test_a_model_too_large_for_a_hub_is_refused_and_a_smaller_one_trains(hubs):
    hubs.serve("north", under=("prlimit", f"--data={768 << 20}"))
    hubs.serve("east")
    hubs.call_roll()
    assert hubs.site("big", "north", values=40_000_000).wait(120) == 1
    assert "`headwater plan` says" in hubs.log("big")
    hubs.site("small", "north")
    hubs.advance("north")


@pytest.mark.parametrize("stripe", [0, 1])
def test_a_stripe_without_the_wan_is_named_and_moves_to_a_spare_that_has_it(tmp_path, stripe):
    with SufferingHub(tmp_path, 2, 1) as cluster:
        cluster.train(spares=False)
        # Its process alone reads a file in which every hub_address leads nowhere.
        file = cluster.folder / "cluster.toml"
        text, nowhere = file.read_text(), iter(reserve_ports(9))
        own = tmp_path / "cut-off"
        own.mkdir()
        (own / "credentials").symlink_to(cluster.folder / "credentials")
        (own / "data").symlink_to(cluster.folder / "data")
        astray = re.sub(
            r'(?m)(?<=^hub_address = "127.0.0.1:)\d+', lambda _: str(next(nowhere)), text
        )
        (own / "cluster.toml").write_text(astray)
        name = cluster.machine("north", stripe)
        cluster.kill(name)
        runtime = ("--runtime", tmp_path / f"{name}.run")
        serve = (BIN / "headwater", "serve", own, "--region=north", f"--stripe={stripe}")
        cluster.start(name, *serve, *runtime)

        cause = f"machine {stripe}, with stripe {stripe}, has no link"
        eventually(lambda: cause in output("status", cluster.folder))
        eventually(
            lambda: "2 of 3" in output("status", cluster.folder, "--region=east"), within_s=10
        )
        cluster.serve("north", 2)
        cluster.logs(2, f"holding stripe {stripe}")
        cluster.advances()


def move_hub_addresses(cluster, regions):
    """Gives those regions' machines other ports, in the file alone."""
    file = cluster.folder / "cluster.toml"
    ports = iter(reserve_ports(6))
    head, *tables = file.read_text().split("[[region]]")
    for region in regions:
        at = cluster.regions.index(region)
        address = r'(?m)(?<=^hub_address = "127.0.0.1:)\d+'
        tables[at] = re.sub(address, lambda _: str(next(ports)), tables[at])
    draft = file.with_suffix(".new")
    draft.write_text("[[region]]".join([head, *tables]))
    draft.rename(file)


def test_versions_go_on_while_new_addresses_wait_for_their_restart(tmp_path):
    with patient(SufferingHub(tmp_path, 1, 1)) as cluster:
        cluster.train()
        move_hub_addresses(cluster, ["east", "west"])
        cluster.advance("north", 80)  # Far longer than a takeover.
        for region in ("east", "west"):
            cluster.stop(region)
            cluster.serve(region)
        cluster.advances()
        assert cluster.status()["machine"] == 0


def test_a_spare_looks_for_other_regions_at_their_new_addresses(tmp_path):
    with SufferingHub(tmp_path, 1, 1) as cluster:
        cluster.train()
        # North's head alone keeps the old file, so it will reach nobody.
        own = tmp_path / "cut-off"
        own.mkdir()
        shutil.copy(cluster.folder / "cluster.toml", own)
        (own / "credentials").symlink_to(cluster.folder / "credentials")
        (own / "data").symlink_to(cluster.folder / "data")
        cluster.signal(1, signal.SIGSTOP)
        cluster.kill("north")
        move_hub_addresses(cluster, REGIONS)
        for region in ("east", "west"):
            cluster.stop(region)
            cluster.serve(region)
        serve = (BIN / "headwater", "serve", own, "--region=north", "--stripe=0")
        cluster.start("north", *serve, "--runtime", tmp_path / "north.run")
        cluster.logs(0, "holding stripe 0")
        cluster.signal(1, signal.SIGCONT)
        cluster.logs(0, "reaches no other region and a spare does")


def test_work_at_both_ends_of_a_chain_of_hubs_is_applied_whichever_leads(tmp_path):
    """Each hub reaches only its neighbours, so one end is at least three hops from the leader."""
    chain = [f"r{number}" for number in range(6)]
    with Hubs(tmp_path, "beat = 0.3", regions=chain) as hubs:
        whole, unused = (hubs.folder / "cluster.toml").read_text(), reserve_ports(len(chain))
        for at, region in enumerate(chain):
            text = whole
            for peer, table in enumerate(tomllib.loads(whole)["region"]):
                if abs(peer - at) > 1:
                    text = text.replace(table["hub_address"], f"127.0.0.1:{unused[peer]}")
            (hubs.home(region) / "cluster.toml").write_text(text)
        hubs.serve_all()
        for end in (chain[0], chain[-1]):
            hubs.site(f"at-{end}", end)

        def applied_at(end):
            return sum(fate["verdict"] == "applied" for fate in hubs.events(f"at-{end}", "fate"))

        before = {end: eventually(lambda end=end: applied_at(end)) for end in (chain[0], chain[-1])}
        eventually(lambda: all(applied_at(end) > count + 10 for end, count in before.items()))
