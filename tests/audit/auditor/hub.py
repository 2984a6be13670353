"""Runs one hub, and records from outside whether it runs, whom it can hear, and its wire bytes."""

import contextlib
import json
import os
import random
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path

import plan as plans

BEAT_S = 0.25
HEARD_WITHIN_S = 1.5
HEADER_BYTES = 52  # IPv4, and TCP with timestamps.
ROOM_BYTES = 16 << 20


def serve(options):
    plan = plans.load(options.run)
    data, name = options.data, f"r{options.region}"
    own = ["--region", name, "--data", data]
    if options.disk == "format":
        subprocess.run([options.bin / "headwater", "format", options.run, *own], check=True)
    else:
        change_disk(data, options.disk)
    if options.reboot:
        shutil.rmtree(options.runtime, ignore_errors=True)
    log = plans.Log(options.records, "hub", options.region, disk=options.disk)
    command = [options.bin / "headwater", "serve", options.run, *own, "--runtime", options.runtime]
    with log.path.with_suffix(".log").open("w") as errors:
        hub = subprocess.Popen(command, stderr=errors)
    try:
        watch(hub, plan["regions"], options, log)
        log.write("exit", code=hub.returncode)
    finally:
        hub.kill()


def change_disk(data, change):
    copy = data.with_name(data.name + ".copy")
    if change == "keep-copy":
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(data, copy, copy_function=copy_durably)
    if change in ("empty", "old"):
        shutil.rmtree(data, ignore_errors=True)
    if change == "old":
        shutil.copytree(copy, data, copy_function=copy_durably)
    if change == "flip":
        for path in data.rglob("*"):
            if path.is_file() and (content := bytearray(path.read_bytes())):
                content[random.Random(path.name).randrange(len(content))] ^= 4
                path.write_bytes(content)


def copy_durably(source, target):
    """Or a power loss would turn the old disk into a damaged one, which is easier to notice."""
    with open(shutil.copy(source, target), "rb") as file:
        os.fsync(file)


def watch(hub, regions, options, log):
    probes = socket.socket(type=socket.SOCK_DGRAM)
    own = regions[options.region]
    probes.bind((own["host"], own["port"]))
    probes.setblocking(False)
    heard = {}
    wire = Wire(hub.pid, [region["port"] for region in regions])
    while hub.poll() is None:
        for region in regions:
            if region is not own:
                send_probe(probes, options.region, region)
        with contextlib.suppress(OSError):
            while True:
                heard[int(probes.recv(16))] = time.monotonic()
        began = time.monotonic()
        wire.sample()
        log.write(
            "beat",
            took=time.monotonic() - began,
            running=Path(f"/proc/{hub.pid}/stat").read_text().split()[2] not in "TZ",
            room=not options.data.exists() or shutil.disk_usage(options.data).free > ROOM_BYTES,
            hears=[peer for peer, at in heard.items() if began - at < HEARD_WITHIN_S],
            sent=wire.total(0),
            received=wire.total(1),
        )
        time.sleep(BEAT_S)


def send_probe(probes, sender, region):
    """A hub's own number stands for the machine of its sites."""
    with contextlib.suppress(OSError):
        probes.sendto(str(sender).encode(), (region["host"], region["port"]))


class Wire:
    """The kernel's counts for a process's connections to other hubs, with headers added."""

    def __init__(self, pid, ports):
        self.descriptors = Path(f"/proc/{pid}/fd")
        self.filter = " or ".join(f"sport = :{port} or dport = :{port}" for port in ports)
        self.sockets = {}

    def open_files(self):
        """`ss --processes` would read every process's, which takes a second on a busy machine."""
        found = set()
        with contextlib.suppress(OSError):
            for descriptor in self.descriptors.iterdir():
                with contextlib.suppress(OSError):
                    found.add(os.readlink(descriptor))
        return found

    def sample(self):
        listing = subprocess.check_output(["ss", "-tineHO", self.filter], text=True)
        own = self.open_files()
        for line in listing.splitlines():
            field = dict(re.findall(r"(\w+):(\w+)", line))
            if f"socket:[{field.get('ino')}]" in own:
                self.sockets[field["sk"]] = [
                    int(field.get(payload, 0)) + HEADER_BYTES * int(field.get(segments, 0))
                    for payload, segments in (
                        ("bytes_sent", "segs_out"),
                        ("bytes_received", "segs_in"),
                    )
                ]

    def total(self, direction):
        return sum(counts[direction] for counts in self.sockets.values())


def inspect(options):
    """Records what one stopped hub's disk rebuilds alone."""
    command = [options.bin / "headwater", "verify", options.data, "--json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    log = plans.Log(options.records, "disk", options.region, label=options.label)
    log.write("disk", **json.loads(result.stdout))
