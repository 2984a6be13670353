"""A short audit on loopback, and proof that each of its checks can fail."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from headwater_lab.ports import reserve_ports

pytestmark = pytest.mark.xdist_group("audit")  # Its tests share one run.
HERE = Path(__file__).resolve().parent
AUDITOR = [sys.executable, HERE / "auditor", "--bin", HERE.parents[1] / "build" / "bin"]
REGIONS = range(3)
PATIENCE_S = 60


class LocalRun:
    def __init__(self, folder):
        self.folder, self.run, self.records = folder, folder / "run", folder / "records"
        self.hubs, self.clients = {}, []

    def start(self, verb, region, *arguments):
        command = [*AUDITOR, verb, self.run, "--region", region, "--records", self.records]
        return subprocess.Popen([*map(str, command), *map(str, arguments)], process_group=0)

    def start_hub(self, region, *arguments):
        folders = "--data", self.folder / f"data{region}", "--runtime", self.folder / f"run{region}"
        self.hubs[region] = self.start("hub", region, *folders, *arguments)

    def kill_hub(self, region):
        hub = self.hubs.pop(region)
        os.killpg(hub.pid, signal.SIGKILL)
        hub.wait()
        # The disk's lock is free once the killed hub has gone.
        subprocess.run(["flock", self.folder / f"data{region}", "true"], check=True)

    def inspect(self, region):
        data = self.folder / f"data{region}"
        assert self.start("inspect", region, "--data", data, "--label", "all").wait() == 0

    def await_versions(self, more):
        def counts():
            return [path.read_text().count('"values"') for path in self.records.glob("reader-*")]

        deadline = time.monotonic() + PATIENCE_S
        before = counts() or [0] * len(REGIONS)
        while sum(now >= then + more for then, now in zip(before, counts(), strict=False)) < 3:
            assert time.monotonic() < deadline, "versions stopped coming"
            time.sleep(0.2)

    def stop(self):
        for process in [*self.hubs.values(), *self.clients]:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()


@pytest.fixture(scope="module")
def audited(tmp_path_factory):
    local = LocalRun(tmp_path_factory.mktemp("audit"))
    port = reserve_ports(6)[0]
    options = f"--lossless --seconds 55 --silence-s 2 --budget-mbit-s 1 --base-port {port}"
    subprocess.run(
        [*AUDITOR, "prepare", local.run, *["127.0.0.1"] * 3, *options.split()], check=True
    )
    try:
        for region in REGIONS:
            local.start_hub(region, "--disk", "format")
            local.clients.append(local.start("clients", region, "--fault-gap-s", 4))
        local.await_versions(6)
        for region in REGIONS:
            local.kill_hub(region)
        for region in REGIONS:
            local.inspect(region)
            local.start_hub(region, "--reboot", "--disk", "keep-copy")
        for region, disk in [(0, "old"), (2, "empty")]:
            local.await_versions(6)
            local.kill_hub(region)
            local.start_hub(region, "--reboot", "--disk", disk)
        assert [client.wait() for client in local.clients] == [0, 0, 0]
    finally:
        local.stop()
    return local


def check(local, records):
    command = [*AUDITOR, "check", local.run, records]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_every_promise_holds(audited):
    result = check(audited, audited.records)
    print(result.stdout)
    assert result.returncode == 0, result.stdout + result.stderr
    for judged in ("stops of everything", "marks judged", "durable leaves", "silences"):
        assert judged in result.stdout


def scale_marks(factor):
    def change(line):
        if line["version"] == 4:
            line["changes"]["weights"] = [[c, v * factor] for c, v in line["changes"]["weights"]]

    return change


def set_bases(base):
    def change(line):
        for judgement in line["judgements"]:
            judgement[2] = base(line["version"] or 1)

    return change


def without_work(line):
    line["judgements"] = []


def put(**fields):
    return lambda line: line.update(fields)


def everyone(state):
    return lambda line: line.update(sites=dict.fromkeys(line["sites"], state))


def overspend(line):
    line["sent"] *= 5


# The files and the event to change, how, and what the checker must then say.
LIES = {
    "acknowledged early": ("disk-*", "disk", put(version=1), "but the disks rebuild"),
    "forked ledger": ("reader-r1*", "entry", put(digest="0"), "was read in two forms"),
    "applied twice": ("reader-r1*", "values", scale_marks(2), "version 4: weights cell"),
    "dropped": ("reader-r1*", "values", scale_marks(0), "version 4: weights cell"),
    "refused, yet applied": ("site-r1*", "receipt", put(delta=None), "not 0.000000 to 0.000000"),
    "no verdict": ("site-r1*", "receipt", put(delta="1/99/1"), "has receipts, and no verdict"),
    "changed verdict": ("reader-r2*", "verdict", put(verdict="stale"), "looked up as stale"),
    "poison let in": ("site-r1*", "step", put(poisoned=True), "a poisoned update is in"),
    "false Leave": ("site-*", "receipt", put(delta="1/99/1"), "Leave said durable"),
    "stale": ("reader-*", "entry", set_bases(lambda _: 0), "with base 0 is in version"),
    "relabelled": ("reader-*", "entry", set_bases(lambda v: v - 1), "claims a later base"),
    "went back": ("reader-r0*", "newest", put(version=1), "version 1 after"),
    "two digests": ("site-r2*", "model", put(digest="0"), "has digests"),
    "other bytes": ("reader-r2*", "values", put(hashes=[0, 0]), "has other bytes"),
    "evicted late": ("reader-*", "status", everyone("training"), "after it fell silent"),
    "evicted wrongly": ("reader-*", "status", everyone("removed"), "was running, but removed"),
    "no rounds": ("site-*", "model", put(members=[]), "s for a round"),
    "no progress": ("reader-*", "entry", without_work, "s for a version"),
    "overspent": ("hub-*.jsonl", "beat", overspend, "of its budget from"),
}


@pytest.mark.parametrize("lie", LIES)
def test_the_checker_catches(audited, tmp_path, lie):
    files, event, change, complaint = LIES[lie]
    records = shutil.copytree(audited.records, tmp_path / "records", symlinks=True)
    for path in records.glob(files):
        lines = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
        for line in lines:
            if line["event"] == event:
                change(line)
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    command = [*AUDITOR, "check", audited.run, records, "--show", "1000000"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert complaint in result.stdout, result.stderr
