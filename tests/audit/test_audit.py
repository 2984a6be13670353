"""A short audit on loopback, and proof that each of its checks can fail."""

import json
import shutil

import pytest
from headwater_lab.ports import reserve_ports
from local_audit import LocalRun

pytestmark = pytest.mark.xdist_group("audit")  # Its tests share one run.


@pytest.fixture(scope="module")
def audited(tmp_path_factory):
    local = LocalRun(tmp_path_factory.mktemp("audit"), [[]] * 3)
    port = reserve_ports(6)[0]
    options = f"--lossless --seconds 55 --silence-s 2 --budget-mbit-s 1 --base-port {port}"
    local.prepare(*["127.0.0.1"] * 3, *options.split())
    try:
        local.start_all("--fault-gap-s", 4)
        local.await_versions(6)
        local.reboot_all("first")
        for region, disk in [(0, "old"), (2, "empty")]:
            local.await_versions(6)
            local.kill_hub(region)
            local.start_hub(region, "--reboot", "--disk", disk)
        assert [client.wait() for client in local.clients] == [0, 0, 0]
    finally:
        local.stop()
    return local


def test_every_promise_holds(audited):
    result = audited.check(audited.records)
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
    result = audited.check(records, "--show", "1000000")
    assert result.returncode == 1
    assert complaint in result.stdout, result.stderr
