"""Runs one machine of a hub, and records whether it runs, whom it hears, and its wire bytes."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import disks
import plan as plans
from log import Log
from probes import Probes, await_beat
from wire import Wire

ROOM_BYTES = 16 << 20
METRICS = ("stripe", "ready", "applied_version", "acknowledged_tokens_total")


def serve(options):
    """SIGTERM is passed on. The file `pid` in the machine's folder says where to send it."""
    plan, folder = plans.load(options.run), options.folder
    name, spare = f"r{options.region}", options.machine - plan["stripes"]
    own = [folder, "--region", name, "--data", options.data]
    own += ["--stripe", str(options.machine)] if spare < 0 else ["--spare", str(spare)]
    if options.disk != "first":
        disks.change(options.data, options.disk)
    else:
        install(options.run, folder, name)
        if spare < 0 and not plan["regions"][options.region]["late"]:
            disk = name + (f"@{options.machine}" if options.machine else "")
            durably = {"copy_function": disks.copy_durably, "dirs_exist_ok": True}
            shutil.copytree(options.run / "data" / disk, options.data, **durably)
    options.data.mkdir(parents=True, exist_ok=True)
    if options.reboot:
        shutil.rmtree(folder / "runtime", ignore_errors=True)
    probes = Probes(plan, options.region, options.machine)
    fields = {key: getattr(options, key) for key in ("machine", "disk", "reboot")}
    log = Log(options.records, "machine", options.region, **fields)
    command = [options.bin / "headwater", "serve", *own, "--runtime", folder / "runtime"]
    with log.path.with_suffix(".log").open("w") as errors:
        hub = subprocess.Popen(command, stderr=errors)
    (folder / "pid").write_text(str(os.getpid()))
    try:
        watch(hub, plan, options, probes, log)
        log.write("exit", code=hub.returncode)
    finally:
        hub.kill()


def install(run, folder, region):
    """Only what the docs say to copy, so that a revocation has to come over the network."""
    (folder / "credentials").mkdir(parents=True, exist_ok=True)
    shutil.copy(run / "cluster.toml", folder)
    shutil.copy(run / "credentials" / f"hub-{region}.pem", folder / "credentials")


def watch(hub, plan, options, probes, log):
    asked, metrics = [], [{}]
    signal.signal(signal.SIGTERM, lambda *_: asked.append(True))
    host = plan["regions"][options.region]["hosts"][options.machine]
    wire = Wire(hub.pid, [one["port"] for r in plan["regions"] for one in plans.machines(r)])

    def sample():
        """It can take a second on a busy machine, and must not hold up the beats."""
        while True:
            began = time.monotonic()
            totals = wire.totals()
            log.write("wire", took=time.monotonic() - began, **totals)
            metrics[0] = read_metrics(host)
            await_beat(log)

    threading.Thread(target=sample, daemon=True).start()
    while hub.poll() is None:
        if asked and asked.pop():
            log.write("stopping")
            hub.terminate()
        log.write(
            "beat",
            running=Path(f"/proc/{hub.pid}/stat").read_text().split()[2] not in "TZ",
            room=shutil.disk_usage(options.data).free > ROOM_BYTES,
            hears=probes.exchange(),
            **metrics[0],
        )
        await_beat(log)


def read_metrics(host):
    address, port = plans.address(host, "metrics_address").split(":")
    with contextlib.suppress(OSError), socket.create_connection((address, port), 1) as link:
        link.sendall(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n")
        text = link.makefile().read()
        found = re.findall(r"^headwater_(\w+)\{.*\} (\S+)$", text, re.MULTILINE)
        return {name: int(float(value)) for name, value in found if name in METRICS}
    return {}
