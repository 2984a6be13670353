"""The headwater command, end to end, on loopback."""

import json
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from command import BIN, REGIONS, call, eventually, objects, output, refusal
from headwater_lab.running.ports import reserve_ports
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

COMMANDS = [
    "init",
    "plan",
    "budget",
    "cap",
    "uncap",
    "promote",
    "demote",
    "add-region",
    "remove-region",
    "issue",
    "backup",
    "history",
    "pin",
    "unpin",
    "restore",
    "vouch",
    "accept-loss",
    "quarantine",
    "release",
    "revoke",
    "credentials",
    "serve",
    "begin",
    "drain",
    "resume",
    "up",
    "status",
    "ledger",
    "tensorboard",
    "members",
    "data",
    "export",
    "verify",
    "restripe",
    "recipe",
]


def is_running(pid):
    try:
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return False


@pytest.fixture
def start():
    """Starts programs, and ends those that are left after the test."""
    started = []

    def start_one(program, *arguments):
        command = [BIN / program, *map(str, arguments)]
        started.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        return started[-1]

    yield start_one
    for process in started:
        process.kill()
        process.communicate()


def up(start, folder, *options):
    """Returns `headwater up` once it is ready, and its hubs' pids."""
    process, pids = start("headwater", "up", folder, *options), []
    for line in process.stdout:
        pids += map(int, re.findall(r"hub pid (\d+)", line))
        if "Ctrl-C" in line:
            return process, pids
    raise AssertionError("up ended early")


def init(folder, *options):
    port = reserve_ports(2 * len(REGIONS))[0]
    output("init", folder, "--base-port", port, *(f"--region={name}" for name in REGIONS), *options)
    return port


def start_site(start, run, port):
    credential = run / "credentials/sites/north/oslo.pem"
    if not credential.exists():
        output("issue", run, "--region=north", "--site=oslo")
    return start(
        "headwater-site",
        *("--hub", f"127.0.0.1:{port + 1}", "--credentials", credential),
        *("--name", "oslo", "--record", run / "site.jsonl"),
        *("--kind", "synthetic", "--values", 20_000, "--step-ms", 20),
    )


def versions(folder):
    return [hub.get("version") for hub in objects("status", folder)]


@pytest.mark.parametrize("command", COMMANDS)
def test_help_has_an_example(command):
    assert f"Example:\n  headwater {command} " in output(command, "--help")
    assert call(command).returncode == 2


def test_init_keeps_keys_private_and_never_replaces_one(tmp_path):
    init(tmp_path)
    keys = {file: file.read_bytes() for file in (tmp_path / "credentials").iterdir()}
    assert len(keys) == 5
    assert {file.stat().st_mode & 0o777 for file in keys} == {0o600}
    assert "exists already" in refusal("init", tmp_path, "--region", "south")
    assert "exists already" in refusal("init", tmp_path, "--budget-mbit-s", 5)

    lost = tmp_path / "credentials" / "hub-east.pem"
    lost.unlink()
    output("init", tmp_path)
    assert [file for file, key in keys.items() if file.read_bytes() != key] == [lost]
    lost.unlink()
    (tmp_path / "credentials" / "authority.pem").unlink()
    assert "where the run's authority is kept" in refusal("init", tmp_path)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ([], "name the regions"),
        (["--region", "../x"], "must be a quoted name"),
        (["--region", 'a="\n[hub]'], "hub_address"),
        (["--region", "a", "--region", "a"], "unlike every other"),
        (["--region", "a", "--budget-mbit-s", "0"], "budget_mbit_s"),
        (["--region", "a", "--from", __file__], "isn't a safetensors file"),
    ],
)
def test_a_refused_init_writes_nothing(tmp_path, options, expected):
    assert expected in refusal("init", tmp_path / "run", *options)
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize("words", [["restore", -1], ["pin", -1], ["export", "a", "--version=-1"]])
def test_a_negative_version_is_not_taken_for_a_huge_one(tmp_path, words):
    assert '"-1" is negative' in call(words[0], tmp_path, *words[1:]).stderr


def test_issue_and_serve_check_names(tmp_path):
    init(tmp_path)
    assert "sites/east/oslo.pem" in output("issue", tmp_path, "--region=east", "--site=oslo")
    assert "--site must be" in refusal("issue", tmp_path, "--region=east", "--site=../oslo")
    assert "its regions are north, east, west" in refusal("serve", tmp_path, "--region=south")
    shutil.copy(tmp_path / "credentials/sites/east/oslo.pem", tmp_path / "credentials/hub-east.pem")
    assert 'is for site "oslo"' in refusal("serve", tmp_path, "--region=east")


def test_first_disks_are_written_once_and_never_over_others(tmp_path):
    init(tmp_path)
    output("begin", tmp_path, "--offline")
    other_disk = f"--data={tmp_path}/data/north"
    assert 'the disk of region "north"' in refusal("serve", tmp_path, "--region=east", other_disk)
    output("init", tmp_path, "--again")
    assert "has disks already" in refusal("begin", tmp_path, "--offline")
    shutil.rmtree(tmp_path / "data")
    output("begin", tmp_path, "--offline")
    shutil.rmtree(tmp_path / "data")
    assert "init DIR --again" in refusal("begin", tmp_path, "--offline")


def test_a_hub_refuses_other_replicas_than_its_disk_knows(tmp_path):
    init(tmp_path)
    output("begin", tmp_path, "--offline")
    file = tmp_path / "cluster.toml"
    file.write_text(file.read_text().replace('name = "west"', 'name = "west"\nreplica = false'))
    assert "now has [north, east, west (no replica)]" in refusal(
        "serve", tmp_path, "--region=north"
    )


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_up_takes_its_hubs_with_it(tmp_path, start, ending):
    process, pids = up(start, tmp_path, f"--base-port={reserve_ports(6)[0]}")
    assert len(pids) == 3
    eventually(lambda: " leader " in output("status", tmp_path))
    process.send_signal(ending)
    assert process.wait(60) == (-ending if ending == signal.SIGKILL else 0)
    eventually(lambda: not any(map(is_running, pids)))
    assert "no hub answered" in refusal("status", tmp_path)


def test_up_fails_whole_if_a_port_is_taken(tmp_path):
    with socket.create_server(("127.0.0.1", init(tmp_path) + 2)):
        message = refusal("up", tmp_path)
    assert "can't listen" in message
    assert "the hub of east didn't start" in message
    assert "no hub answered" in refusal("status", tmp_path)


def test_up_begins_no_second_run_on_lost_disks(tmp_path, start):
    process, _ = up(start, tmp_path, f"--base-port={reserve_ports(6)[0]}")
    process.terminate()
    process.wait(60)
    shutil.rmtree(tmp_path / "data")
    up(start, tmp_path)

    def all_have_heard_the_others():
        reasons = [hub.get("waiting_for", "") for hub in objects("status", tmp_path)]
        return sum("too many replicas have empty" in reason for reason in reasons) == 3

    eventually(all_have_heard_the_others)
    assert [hub["recovered"] for hub in objects("status", tmp_path)] == [False] * 3
    assert "no hub can answer" in refusal("ledger", tmp_path)


def test_a_trained_run_is_read_exported_and_rebuilt_from_a_disk(tmp_path, start):
    run, exported = tmp_path / "run", tmp_path / "model.safetensors"
    port = init(run)
    file = run / "cluster.toml"
    file.write_text(file.read_text().replace("[hub]", "[hub]\nbeat = 0.3\ncheckpoint_every = 4"))
    cluster, _ = up(start, run)
    site = start_site(start, run, port)
    eventually(lambda: all((version or 0) >= 6 for version in versions(run)))
    assert "site oslo is" in output("status", run, "--region=north")
    site.terminate()

    entries = objects("ledger", run, "--region=east")
    assert [entry["parent"] for entry in entries[1:]] == [entry["digest"] for entry in entries[:-1]]
    assert objects("ledger", run, "--from=3")[0] == entries[2]
    judged = next(entry["judgements"][0] for entry in entries if entry["judgements"])
    assert objects("ledger", run, "--delta", judged["delta"])[0]["verdict"] == judged["verdict"]
    assert objects("ledger", run, "--delta=1/99/1")[0]["verdict"] == "pending"
    assert "as in 2/1/57" in refusal("ledger", run, "--delta=north")

    disk = run / "data/west"
    assert "another process" in refusal("verify", disk)
    output("export", run, exported, "--region=west")
    assert load_file(exported)["marks"].any()
    cluster.terminate()
    cluster.wait(60)
    [found] = objects("verify", disk, "--export", tmp_path / "rebuilt.safetensors")
    assert found["ok"]
    with safe_open(exported, "np") as model:
        metadata = model.metadata()
    assert found["version"] >= int(metadata["headwater.version"]) >= 6
    digest = metadata["headwater.digest"]
    assert found["digests"].get(metadata["headwater.version"], digest) == digest
    assert load_file(tmp_path / "rebuilt.safetensors").keys() == load_file(exported).keys()

    payload = max((disk / "payloads").glob("*.sealed"), key=lambda file: file.stat().st_size)
    payload.write_bytes(payload.read_bytes()[:-1])
    assert "damaged" in refusal("verify", disk)
    assert payload.name in objects("verify", disk)[0]["problems"][0]


def test_a_hub_whose_disk_refuses_writes_says_so_and_recovers_or_stops(tmp_path, start):
    port = init(tmp_path)
    output("begin", tmp_path, "--offline")
    *_, west = [start("headwater", "serve", tmp_path, "--region", region) for region in REGIONS]
    start_site(start, tmp_path, port)
    obstacle = tmp_path / "data/west/acceptor.hw.new"

    def stall_west():
        eventually(lambda: subprocess.run(["mkdir", obstacle], check=False).returncode == 0)
        eventually(lambda: "acceptor.hw.new: Is a directory" in output("status", tmp_path))
        assert "waits for its disk" in refusal("ledger", tmp_path, "--region=west")
        return versions(tmp_path)[2]

    eventually(lambda: all(versions(tmp_path)))
    stalled_at = stall_west()
    time.sleep(6)  # Past the time from which it drops what arrives.
    newest = eventually(lambda: (version := versions(tmp_path)[0]) > stalled_at + 2 and version)
    obstacle.rmdir()
    eventually(lambda: (versions(tmp_path)[2] or 0) >= newest)

    stall_west()
    west.terminate()
    assert west.wait(60) == 0
    assert objects("verify", tmp_path / "data/west")[0]["ok"]


def write_model(path, **changes):
    tied = np.linspace(-1, 1, 300, dtype=np.float16).reshape(100, 3)
    tensors = {"seen": np.array(41), "out": tied, "in": tied, "bias": np.ones(5, np.float32)}
    listed = [
        {"name": "seen", "buffer": True, "aliases": []},
        {"name": "out", "buffer": False, "aliases": ["in"]},
        {"name": "bias", "buffer": False, "aliases": []},
    ]
    save_file(tensors | changes, path, {"headwater.tensors": json.dumps(listed)})
    return tensors


def test_a_run_starts_from_a_file_and_exports_the_same(tmp_path, start):
    run, first, again = tmp_path / "run", tmp_path / "first", tmp_path / "again"
    tensors = write_model(first)
    up(start, run, f"--base-port={reserve_ports(6)[0]}", "--from", first)
    eventually(lambda: versions(run) == [0, 0, 0])
    output("export", run, again)
    assert load_file(again).keys() == tensors.keys() - {"in"}
    assert "must be fp32" in refusal("export", run, again, "--dtype=int4")
    output("export", run, again, "--repeat-tied")
    loaded = load_file(again)
    assert loaded.keys() == tensors.keys()
    for name, tensor in tensors.items():
        np.testing.assert_array_equal(loaded[name], tensor, strict=True)
    assert "too late" in refusal("init", run, "--from", again)
    init(tmp_path / "next", "--from", again)


def test_a_bad_first_file_is_refused_with_its_cause(tmp_path):
    file = tmp_path / "first"
    arguments = ["init", tmp_path / "run", "--region=a", "--from", file]
    save_file({"w": np.full(3, np.inf, np.float32)}, file)
    assert '"w" has values that aren\'t finite' in refusal(*arguments)
    save_file({"w": np.full(3, 1e9, np.float32)}, file)
    assert "huge" in refusal(*arguments)
    from_folder, index = [*arguments[:-1], tmp_path], tmp_path / "model.safetensors.index.json"
    assert "has neither model.safetensors nor" in refusal(*from_folder)
    for text, cause in {
        '{"weight_map": {"w": "gone"}}': 'its shard "gone"',
        '{"weight_map": {"v": "first"}}': "lacks tensor",
        '{"weight_map": {}}': "no tensors",
        "[" * 100_000: "its index is malformed",
    }.items():
        index.write_text(text)
        assert cause in refusal(*from_folder)
    assert not (tmp_path / "run").exists()
    write_model(file, bias=np.full(5, np.nan, np.float32))
    assert '"bias" has values that aren\'t finite' in refusal(*arguments)
    write_model(file, bias=np.ones(5, np.float64))
    assert '"bias" has an unknown type' in refusal(*arguments)
    write_model(file)
    whole = file.read_bytes()
    file.write_bytes(whole[:-700])
    assert "cut short" in refusal(*arguments)

    random = np.random.default_rng(1)
    for trial in range(100):
        mangled = bytearray(whole)
        mangled[random.integers(8 + struct.unpack_from("<Q", whole)[0])] = random.integers(32, 127)
        file.write_bytes(mangled)
        result = call("init", tmp_path / str(trial), "--region=a", "--from", file)
        assert result.returncode == 0 or "can't start a run from" in result.stderr
