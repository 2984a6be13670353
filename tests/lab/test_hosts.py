"""The lab on separate machines, here all on this one."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import contextmanager
from dataclasses import replace

import pytest
from headwater_lab.checks import marks
from headwater_lab.checks.matrices import Replay
from headwater_lab.checks.weights import snapshot_version
from headwater_lab.errors import UsageError
from headwater_lab.hosts.packs import Pack
from headwater_lab.hosts.placement import place, read_hosts
from headwater_lab.hosts.wire import HEADER_BYTES, WireMeter
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import read_lines
from headwater_lab.records.record import Record, only
from headwater_lab.running.network import PORTS_PER_MACHINE
from headwater_lab.running.ports import reserve_ports
from headwater_lab.scenarios.scenario_file import load_scenario
from lab_testing import LAB, SMOKE, lab

EVENTS = """
[[event]]
at_s = 2
do = "kill"
target = ["site:oslo/1"]
for_s = 2

[[event]]
at_s = 3
do = "kill"
target = ["leader"]
for_s = 2
"""
RANKS = """
duration_s = 3
model = { kind = "synthetic", values = 200_000, ranks = 4 }
hub = { stripes = 2 }
wan = { mbit_s = 100 }
region = [{ name = "oslo", sites = 1, step_ms = 100 }]
"""
HOSTS = 6
CUT_HOST, CUT_AT_S = 1, 10
POWER_CUT = f"[[power_cut]]\nhosts = [{CUT_HOST}]\nat_s = {CUT_AT_S}\n"


@pytest.mark.parametrize("hosts", [3, 4, 6, 7, 8, 20])
def test_every_process_gets_one_host_and_no_host_mixes_regions(hosts):
    scenario = load_scenario(SMOKE)
    shares = place(scenario, hosts)
    assert [share.observed for share in shares[:3]] == list(scenario.regions)
    assert sorted(site.slot for share in shares for site in share.sites) == [0, 1, 2, 3, 4]
    for share in shares:
        assert len({p.region for p in (share.machine, *share.sites) if p}) <= 1
        assert len(share.sites) <= (2 if hosts < 8 else 1)
        assert hosts < 6 or not (share.machine and share.sites)


def test_bad_lists_of_hosts_are_refused(tmp_path):
    (tmp_path / "hosts").write_text("# Rack 1\na\nb.example  # The spare\n")
    (tmp_path / "table").write_text("10.0.0.1 a\n10.0.0.2 b\n")
    assert read_hosts(f"@{tmp_path}/hosts") == read_hosts("a,b.example") == ["a", "b.example"]
    for text in ("", "a:7400", 'a"b', f"@{tmp_path}/none", f"@{tmp_path}/table"):
        with pytest.raises(UsageError, match="--hosts"):
            read_hosts(text)
    with pytest.raises(UsageError, match="3 stripes and spares"):
        place(load_scenario(SMOKE), 2)


def test_the_wire_meter_counts_a_process_s_bytes_once():
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        meter, stranger = WireMeter([address[1]]), WireMeter([address[1]])
        with socket.create_connection(address) as near, server.accept()[0] as far:
            for _ in range(2):
                near.sendall(bytes(30_000))
                far.recv(30_000, socket.MSG_WAITALL)
                meter.read(os.getpid())
                stranger.read(None)
                counted = meter.take()
                for way in ("out", "in"):
                    assert 30_000 + HEADER_BYTES <= counted[way] <= 30_000 + 10 * HEADER_BYTES
                    assert stranger.take()[way] == 0


@contextmanager
def started(root, *prepare):
    """Yields the hosts' commands and the start, and then waits for them to end well."""
    assert lab("hosts", "prepare", *prepare, "--out", root / "prepared").returncode == 0
    start = time.time() + 15
    common = [*LAB, "hosts", "run", root / "prepared", "--out", root / "out", "--join-s", "8"]
    common += ["--hosts", ",".join(["127.0.0.1"] * HOSTS), "--start", str(start)]
    common += ["--base-port", str(reserve_ports(HOSTS * PORTS_PER_MACHINE)[0])]
    hosts = [subprocess.Popen([*common, "--index", str(index)]) for index in range(HOSTS)]
    try:
        yield hosts, start
        assert [host.wait(120) for host in hosts] == [0] * HOSTS
    finally:
        for host in hosts:
            host.kill()
            host.wait()


def test_ranks_on_hosts_of_their_own_are_one_site(tmp_path):
    (tmp_path / "scenario.toml").write_text(RANKS)
    with pytest.raises(UsageError, match="so give 6 and not 5"):
        place(load_scenario(tmp_path / "scenario.toml"), 5)
    with started(tmp_path, tmp_path / "scenario.toml"):
        pass
    result, report = merged(tmp_path, tmp_path / "out", done="")
    assert result.returncode == 0, result.stdout + result.stderr
    assert report["versions"] > 0
    assert not [note for note in report["unchecked"] if note.startswith("P2 from")]


def test_stripes_on_hosts_of_their_own_are_checked_together(tmp_path):
    with started(tmp_path, SMOKE, "--set", "hub.stripes=2"):
        pass
    result, report = merged(tmp_path, tmp_path / "out", done="")
    assert result.returncode == 0, result.stdout + result.stderr
    for index in (1, 3):
        pack = Pack.read(tmp_path / f"out/host-{index}.pack")
        only(pack.files["lab.jsonl"], "disk")[0]["found"] = {}
        pack.write(tmp_path / "out")
    _, report = merged(tmp_path, tmp_path / "out", done="")
    assert [violation["promise"] for violation in report["violations"]] == ["P1"]


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """Six hosts, of which one has all its processes killed and is started again."""
    root = tmp_path_factory.mktemp("hosts")
    (root / "scenario.toml").write_text(SMOKE.read_text() + EVENTS)
    with started(root, root / "scenario.toml", "--set", "duration_s=20") as (hosts, start):
        time.sleep(start + CUT_AT_S - time.time())
        hosts[CUT_HOST].send_signal(signal.SIGKILL)
        hosts[CUT_HOST].wait()
        hosts[CUT_HOST] = subprocess.Popen(hosts[CUT_HOST].args)
    return root


@pytest.fixture
def packs(run, tmp_path):
    (tmp_path / "packs").mkdir()
    for file in (run / "out").glob("*.pack"):
        shutil.copy(file, tmp_path / "packs")
    return tmp_path / "packs"


def merged(run, packs, done=POWER_CUT):
    file, out = packs.parent / "done.toml", packs.parent / "merged"
    file.write_text(done)
    result = lab("hosts", "merge", run / "prepared", packs, "--out", out, "--done", file)
    report = json.loads((out / "report.json").read_text()) if result.returncode < 2 else None
    return result, report


@pytest.mark.xdist_group("hosts")
class TestARun:
    def test_every_promise_is_checked_and_holds(self, run, packs):
        result, report = merged(run, packs)
        assert result.returncode == 0, result.stdout + result.stderr
        # The marks must judge every delta. The replay of matrices can't judge the newest, which
        # momentum has hardly paid out, or those beside an update that lost its receipt.
        counted = "P2 in the matrices", "P2 in the marks for"
        notes = [note for note in report["unchecked"] if not note.startswith(counted)]
        assert not [note for note in notes if note.startswith(("P2", "P8"))]
        record = Record.load(RunFolder(packs.parent / "merged"))
        # The site that is killed may leave one delta that no receipt names, in oslo's first life.
        unjudged = marks.unjudged(record, snapshot_version(record))
        assert len(unjudged) <= 1 and record.carried.keys().isdisjoint(unjudged)
        assert all(delta.startswith("0/1/") for delta in unjudged)
        replay = Replay(record, snapshot_version(record))
        assert len(replay.unjudged()) < len(replay.deltas) / 2
        assert (report["network"], report["hosts"]["count"]) == ("hosts", HOSTS)
        assert all(0 < link["peak_budget_share"] <= 1 for link in report["wan"].values())
        actions = read_lines(packs.parent / "merged/record/lab.jsonl")
        down = [x["name"] for x in actions if x.get("state") == "down" and 0 < x["t"] < 20]
        assert [name.partition(":")[0] for name in down] == ["site", "hub", "hub"]
        assert lab("check", packs.parent / "merged").returncode == 0

    def test_a_burst_in_one_host_s_counters_breaks_p8(self, run, packs):
        pack = Pack.read(packs / "host-2.pack")
        # A busy machine takes fewer samples, so this one is found by its time.
        min(pack.files["wan.jsonl"], key=lambda line: abs(line["t"] - 1))["out"] += 5_000_000
        pack.write(packs)
        assert [v["promise"] for v in merged(run, packs)[1]["violations"]] == ["P8"]

    def test_a_record_that_breaks_off_needs_a_power_cut(self, run, packs):
        assert f"host {CUT_HOST} breaks off" in merged(run, packs, done="")[0].stderr

    def test_the_operator_s_events_reach_the_checker(self, run, packs):
        event = '[[event]]\nat_s = 0\ndo = "cut"\ntarget = ["all"]\n'
        assert merged(run, packs)[1]["max_version_gap_s"] > 0
        assert merged(run, packs, POWER_CUT + event)[1]["max_version_gap_s"] == 0

    def test_a_missing_record_is_refused_or_owned_up_to(self, run, packs):
        (packs / "host-4.pack").unlink()
        assert "hosts [4] are missing" in merged(run, packs)[0].stderr
        report = merged(run, packs, "lost_hosts = [4]\n" + POWER_CUT)[1]
        assert any("lost" in note for note in report["unchecked"])
        (packs / "host-0.pack").unlink()
        assert "every hub's" in merged(run, packs, "lost_hosts = [0, 4]\n")[0].stderr

    def test_foreign_and_damaged_records_are_refused(self, run, packs):
        pack = Pack.read(packs / "host-3.pack")
        replace(pack, run=pack.run + "0").write(packs)
        assert "another run" in merged(run, packs)[0].stderr
        (packs / "host-3.pack").write_bytes(b"not a record")
        assert "damaged" in merged(run, packs)[0].stderr
