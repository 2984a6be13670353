"""Runs one region's reader and sites, and kills, pauses, hangs, poisons and retires the sites."""

import json
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import plan as plans
from log import Log
from probes import Probes, await_beat

FAULTS = ["pause", "poison", "kill", "pause", "leave", "hang"]
SIGNALS = {
    "pause": signal.SIGSTOP,
    "poison": signal.SIGUSR1,
    "kill": signal.SIGKILL,
    "leave": signal.SIGTERM,
    "hang": signal.SIGUSR2,
}
CALM_END_S = 5
SETTLE_S = 6
RETRY_S = 3


class Site:
    """One site through all its lives. Each life is told the newest version that any saw."""

    def __init__(self, spec, command, options):
        self.spec, self.command, self.options = spec, command, options
        self.next_cell = spec["first_cell"]
        self.seen = self.resume_at = None
        self.start()

    def start(self):
        spec = self.spec
        arguments = ["site", "--first-cell", self.next_cell]
        arguments += ["--steps", spec["end_cell"] - self.next_cell]
        for key in ("name", "step_s", "hang_s", "tokens", "ranks", "cells", "lanes"):
            arguments += ["--" + key.replace("_", "-"), spec[key]]
        arguments += ["--overlap"] * spec["overlap"]
        if self.seen:
            arguments += ["--seen-version", self.seen[0], "--seen-digest", self.seen[1]]
        fields = {key: spec[key] for key in ("name", "client", "step_s")}
        self.log = Log(self.options.records, "site", self.options.region, **fields)
        self.started_at = time.monotonic()
        self.process = subprocess.Popen(
            [*self.command, *map(str, arguments)], stdout=self.log.file, stderr=subprocess.PIPE
        )

    def tend(self):
        now = time.monotonic()
        if self.resume_at and now > self.resume_at:
            self.resume()
        if self.process.poll() is not None and now > self.started_at + RETRY_S:
            self.finish()
            self.start()

    def finish(self):
        if text := self.process.communicate()[1]:
            self.log.write("stderr", text=text.decode())
        self.log.write("exit", code=self.process.returncode)
        self.log.file.close()
        for line in map(json.loads, self.log.path.read_text().splitlines()):
            if line["event"] == "mark":
                self.next_cell = line["cell"] + 1
            if line["event"] == "model":
                self.seen = max(self.seen or (0, ""), (line["version"], line["digest"]))

    def resume(self):
        if self.resume_at:
            self.resume_at = None
            self.log.write("resumed")
            self.process.send_signal(signal.SIGCONT)

    def suffer(self, fault, pause_s):
        text = self.log.path.read_text()
        if self.resume_at or '"mark"' not in text or '"retired"' in text or '"failed"' in text:
            return
        if fault == "leave":
            self.log.write("retired")
        self.process.send_signal(SIGNALS[fault])
        if fault == "hang":
            self.log.write("hung", seconds=self.spec["hang_s"])
        if fault == "pause":
            self.log.write("paused")
            self.resume_at = time.monotonic() + pause_s


def run(options):
    plan = plans.load(options.run)
    region, credentials = plan["regions"][options.region], options.run / "credentials"
    hub = ",".join(plans.address(host, "site_address") for host in plans.machines(region))
    programs = {
        "c++": [options.bin / "audit-client"],
        "python": [sys.executable, Path(__file__).with_name("python_site.py")],
    }

    def command(client, credential):
        return [*programs[client], "--hub", hub, "--credentials", credentials / credential]

    role = ["reader", *["--with-weights"] * plan["lossless"]]
    reader = subprocess.Popen(
        [*command("c++", f"sites/{region['name']}/reader.pem"), *role],
        stdout=Log(options.records, "reader", options.region).file,
    )
    shared = {"cells": plan["cells"], "lanes": plan["lanes"], "hang_s": 2.5 * plan["silence_s"]}
    sites = [
        Site(
            spec | shared,
            command(spec["client"], f"sites/{region['name']}/{spec['name']}.pem"),
            options,
        )
        for spec in region["sites"]
    ]
    try:
        torment(sites, plan, options)
        for site in sites:
            site.resume()
            site.log.write("retired")
            site.process.terminate()
        for site in sites:
            site.finish()
        time.sleep(SETTLE_S)
    finally:
        for process in [reader, *(site.process for site in sites)]:
            process.kill()


def torment(sites, plan, options):
    draw = random.Random(f"{plan['seed']}/{options.region}")
    host = len(plans.machines(plan["regions"][options.region]))
    probes = Probes(plan, options.region, host)
    log = Log(options.records, "host", options.region, machine=host)
    asked = []
    signal.signal(signal.SIGTERM, lambda *_: asked.append(True))
    end = time.monotonic() + plan["seconds"]
    fault_at = time.monotonic() + options.fault_gap_s
    turn = 2 * options.region
    while (now := time.monotonic()) < end and not asked:
        log.write("beat", running=True, room=True, hears=probes.exchange())
        for site in sites:
            site.tend()
        if fault_at < now < end - CALM_END_S:
            pause_s = plan["silence_s"] * draw.uniform(1.5, 2.5)
            draw.choice(sites).suffer(FAULTS[turn % len(FAULTS)], pause_s)
            turn += 1
            fault_at = now + options.fault_gap_s * draw.uniform(0.5, 1.5)
        await_beat(log)
