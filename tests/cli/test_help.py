"""The examples of --help, run one after another as a single run."""

import re
from multiprocessing.connection import wait

from command import call, eventually, objects, output
from headwater_lab.running.ports import reserve_ports
from test_commands import COMMANDS, start, start_site, up, versions

__all__ = ["start"]


def test_every_example_works(start, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    untried = set(re.findall(r"(?m)^  ([a-z][a-z-]+) ", output("--help"))) - {"headwater"}
    assert untried == set(COMMANDS)

    def example(command):
        untried.remove(command)
        line = output(command, "--help").split("Example:\n  headwater ")[1]
        return re.sub(r"10\.\d\.0\.1", "127.0.0.1", line).split()

    def end(process):
        process.terminate()
        process.wait(120)

    port, run = reserve_ports(8)[0], tmp_path / "my-run"
    output(*example("init"), "--base-port", port)
    for command in ("plan", "budget", "cap", "uncap", "issue", "credentials"):
        output(*example(command))

    cluster, _ = up(start, *example("up")[1:])
    site = start_site(start, run, port)
    eventually(lambda: all(versions(run)))
    for command in ("status", "ledger"):
        watcher = start("headwater", *example(command))
        assert wait([watcher.stdout], 120)
        assert watcher.stdout.readline()
        end(watcher)
    eventually(lambda: any(kept["stored"] for kept in objects("history", run)[0]["kept"]))
    for command in (
        "history",
        "pin",
        "restore",
        "unpin",
        "members",
        "recipe",
        "accept-loss",
        "quarantine",
        "release",
        "data",
        "add-region",
        "remove-region",
        "revoke",
        "drain",
        "resume",
        "tensorboard",
        "export",
        "backup",
    ):
        output(*example(command))
    assert "was removed" in call(*example("promote")).stderr
    assert "doesn't vote" in call(*example("demote"), "--timeout-s=60").stderr
    assert "has begun already" in call(*example("begin")).stderr
    assert "isn't recovering" in call(*example("vouch")).stderr
    end(site)
    end(cluster)

    output(*example("verify"))
    assert "first set the new number" in call(*example("restripe")).stderr
    start("headwater", *example("serve"))
    eventually(lambda: any(versions(run)))
    assert not untried
