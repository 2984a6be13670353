"""A short audit on loopback, and proof that each of its checks can fail."""

import json
import shutil
import signal

import pytest
from headwater_lab.running.ports import reserve_ports
from local_audit import LocalRun

pytestmark = pytest.mark.xdist_group("audit")  # Its tests share one run.

# Two stripes, the sites' host, and in region 1 a spare.
HOSTS = [[{"address": "127.0.0.1", "enter": []}] * count for count in (3, 4, 3)]


def suffer(local):
    local.await_calm()
    local.reboot_all("first")
    local.await_calm()
    local.edit(local.of(2), 2, "budget", 1.2)
    local.signal([head := local.holder(1, 0)], signal.SIGSTOP)
    local.await_versions(8)
    local.signal([head], signal.SIGCONT)
    local.await_calm()
    local.restart([(0, 1)], "--reboot", "--disk", "old")
    local.await_calm()
    local.command(0, "restore")
    local.command(0, "revoke", "s0-2")
    local.await_long_calm(2)
    local.stop_gently(local.of(2))
    local.start_machines(local.of(2))
    local.await_calm()
    local.command(0, "drain")
    local.command(0, "resume")
    local.await_calm()


@pytest.fixture(scope="module")
def audited(tmp_path_factory):
    port = reserve_ports(4 * sum(map(len, HOSTS)))[0]
    options = "--lossless --stripes 2 --seconds 240 --silence-s 2 --takeover-s 2 --budget-mbit-s 3"
    local = LocalRun(tmp_path_factory.mktemp("audit"), HOSTS, *options.split(), "--base-port", port)
    try:
        for region in local.regions:
            local.start_region(region, "--fault-gap-s", [4, 3, 1000][region])
        suffer(local)
        local.finish()
    finally:
        local.stop()
    local.check(local.records)  # It opens the saved disks, so that a lie can change what they say.
    return local


def test_every_promise_holds(audited):
    result = audited.check(audited.records)
    print(result.stdout)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "was not tested" not in result.stdout
    for judged in ("stops of everything", "updates from python", "durable leaves", "silences"):
        assert judged in result.stdout
    assert "moves of a stripe: 0" not in result.stdout


def scale_marks(least, most, kind="changes"):
    def change(line):
        line[kind] = [[cell, low * least, high * most] for cell, low, high in line[kind]]

    return change


def set_bases(base, field=2):
    def change(line):
        for judgement in line["judgements"]:
            judgement[field] = base(line["version"] or 1)

    return change


def claim_a_discount(line):
    """As a leader would that told of a discount, and left it out of the share."""
    for judgement in line["judgements"]:
        judgement[6] *= 0.9 if judgement[0][0] == "2" else 1


def without_work_of(*regions):
    def change(line):
        line["judgements"] = [one for one in line["judgements"] if int(one[0][0]) not in regions]

    return change


def put(**fields):
    return lambda line: line.update(fields)


def add(key, more):
    return lambda line: line.update({key: line.get(key, 0) + more})


def everyone(state):
    return lambda line: line.update(sites=dict.fromkeys(line["sites"], state))


def overspend(line):
    line["sent"] *= 5


ALL_SITES = [f"s{region}-{index}" for region in range(3) for index in range(4)]
lose = put(event="lost")

# The files and the event to change, how, and what the checker must then say.
LIES = {
    "acknowledged early": ("disk-*", "disk", put(version=1), "but the disks rebuild"),
    "forked ledger": ("reader-r1*", "entry", put(digest="0"), "was read in two forms"),
    "applied twice": ("reader-r1*", "values", scale_marks(2, 2), ", not 0."),
    "written twice": ("reader-r1*", "values", scale_marks(2, 2, "writes"), "add up to 2.0"),
    "not written": ("reader-r1*", "values", scale_marks(0, 0, "writes"), "add up to 0"),
    "old snapshot": ("site-r1*", "receipt", put(round=1), "lacks"),
    "two fates": (
        "site-*",
        "fate",
        lambda line: line.get("rank") and line.update(verdict="refused_closed"),
        "heard different fates",
    ),
    "dropped": ("reader-r1*", "values", scale_marks(0, 0), "is 0.0, not"),
    "dropped by one stripe": ("reader-r1*", "values", scale_marks(0, 1), "is torn"),
    "refused, yet applied": ("site-r1*", "receipt", put(delta=None), "not 0.000000 to 0.000000"),
    "no verdict": ("site-r1*", "receipt", put(delta="1/99/1"), "has receipts, and no verdict"),
    "no receipt": ("site-*", "receipt", lose, "no receipt for the update"),
    "steps in no update": (
        "site-*",
        "update",
        lambda line: line.update(first_step=line["last_step"]),
        "the next skips",
    ),
    "changed verdict": ("reader-r2*", "verdict", put(verdict="stale"), "looked up as stale"),
    "poison let in": ("site-r1*", "mark", put(poisoned=True), "a poisoned update is in"),
    "false Leave": ("site-*", "receipt", put(delta="1/99/1"), "Leave said durable"),
    "stale": ("reader-*", "entry", set_bases(lambda _: 0), "with base 0 is in version"),
    "relabelled": ("reader-*", "entry", set_bases(lambda v: v - 1), "claims a later base"),
    "old, in full": ("reader-*", "entry", set_bases(lambda _: 0, field=5), "versions old, and has"),
    "discount in name": ("reader-*", "entry", claim_a_discount, "without their cutbacks, "),
    "update's discount in name": (
        "site-r1*",
        "receipt",
        lambda line: line.update(discount=1 - line["last_update"] % 5 / 10),
        "update in 1/",
    ),
    "old update": ("site-*", "mark", put(seen=0), "versions old, and counts for"),
    "restored work": ("site-*", "mark", put(seen=0), "is from before a restore"),
    "restore in name": ("reader-*", "entry", lambda line: line.pop("restores", 0), "is 0.0, not"),
    "false fate": ("site-*", "fate", put(verdict="refused_stale"), "but its fate refused_stale"),
    "no fate": ("site-*", "fate", lose, "has no fate"),
    "went back": ("reader-r0*", "newest", put(version=1), "version 1 after"),
    "two digests": ("site-r2*", "model", put(digest="0"), "has digests"),
    "other bytes": ("reader-r2*", "values", put(hashes=[0, 0]), "has other bytes"),
    "evicted late": ("reader-*", "status", everyone("training"), "after it fell silent"),
    "evicted only in status": ("site-*", "model", put(members=ALL_SITES), "but in the round of"),
    "evicted wrongly": ("reader-*", "status", everyone("removed"), "was running, but removed"),
    "dropped for a moment": (
        "site-*",
        "update",
        put(event="log", line="lost the hub"),
        "but lost its hub",
    ),
    "no rounds": ("site-*", "model", put(members=[]), "s for a round"),
    "never recovers": ("reader-r2*", "status", put(voting=False), "s for its recovery"),
    # Only region 2's sites never fail, so only it is sure to work through the long calm.
    "one region starved": ("reader-*", "entry", without_work_of(2), "s for its work to be applied"),
    "one site starved": ("site-*", "receipt", lose, "s for a join or a receipt"),
    "no progress": ("reader-*", "entry", without_work_of(0, 1, 2), "s for a version"),
    "overspent": ("machine-*.jsonl", "wire", overspend, "of its budget from"),
    "budget not lowered": ("command-*", "budget", put(value="0.1"), "of its budget from"),
    "not fenced": ("machine-r1*.jsonl", "beat", put(stripe=0), "s for one ready machine a stripe"),
    "lost at a stop": ("reader-*", "entry", without_work_of(2), "was lost when"),
    "ended unasked": ("machine-*.jsonl", "stopping", lose, "ended unasked"),
    "drained early": ("command-*", "drain", put(said="at rest on version 3"), "drained on version"),
    "restored another": ("command-*", "restore", put(value="0"), "but no entry restores it"),
    "revoked in vain": ("command-*", "revoke", put(value="s0-0"), "was revoked, but was served"),
    "miscounted": ("machine-*.jsonl", "beat", add("acknowledged_tokens_total", 1), "tokens at"),
    "crashed": ("machine-*.jsonl", "exit", put(code=-6), "ended with -6"),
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
