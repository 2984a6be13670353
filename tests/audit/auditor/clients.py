"""Runs one region's reader and sites, and kills, pauses, poisons and retires the sites."""

import json
import random
import signal
import socket
import subprocess
import time

import plan as plans

from hub import BEAT_S, send_probe

FAULTS = ["pause", "poison", "kill", "leave"]
CALM_END_S = 5
SETTLE_S = 6


class Site:
    """One site through all its lives. Each life is told the newest version that any saw."""

    def __init__(self, spec, command, options):
        self.spec, self.command, self.options = spec, command, options
        self.next_cell = spec["first_cell"]
        self.seen = None
        self.resume_at = None
        self.start()

    def start(self):
        spec = self.spec
        arguments = ["site", "--first-cell", self.next_cell]
        arguments += ["--steps", spec["end_cell"] - self.next_cell]
        for key in ("name", "step_s", "tokens", "ranks", "cells"):
            arguments += ["--" + key.replace("_", "-"), spec[key]]
        arguments += ["--overlap"] * spec["overlap"]
        if self.seen:
            arguments += ["--seen-version", self.seen[0], "--seen-digest", self.seen[1]]
        self.log = plans.Log(self.options.records, "site", self.options.region, name=spec["name"])
        self.process = subprocess.Popen([*self.command, *map(str, arguments)], stdout=self.log.file)

    def tend(self):
        if self.resume_at and time.monotonic() > self.resume_at:
            self.resume()
        if self.process.poll() is not None:
            self.finish()
            self.start()

    def finish(self):
        self.log.write("exit", code=self.process.wait())
        self.log.file.close()
        for line in map(json.loads, self.log.path.read_text().splitlines()):
            if line["event"] == "step":
                self.next_cell = line["cell"] + 1
            if line["event"] == "model":
                self.seen = max(self.seen or (0, ""), (line["version"], line["digest"]))

    def resume(self):
        self.resume_at = None
        self.log.write("resumed")
        self.process.send_signal(signal.SIGCONT)

    def suffer(self, fault, pause_s):
        if self.resume_at or '"step"' not in self.log.path.read_text():
            return
        signals = {"poison": signal.SIGUSR1, "kill": signal.SIGKILL, "leave": signal.SIGTERM}
        self.process.send_signal(signals.get(fault, signal.SIGSTOP))
        if fault == "pause":
            self.log.write("paused")
            self.resume_at = time.monotonic() + pause_s


def run(options):
    plan = plans.load(options.run)
    region = plan["regions"][options.region]
    credentials = options.run / "credentials" / f"site-{region['name']}.pem"
    command = [options.bin / "audit-client", "--credentials", credentials]
    command += ["--hub", f"{region['host']}:{region['port'] + 1}"]
    reader = subprocess.Popen(
        [*command, "reader", *["--with-weights"] * plan["lossless"]],
        stdout=plans.Log(options.records, "reader", options.region).file,
    )
    sites = [Site({**spec, "cells": plan["cells"]}, command, options) for spec in region["sites"]]
    try:
        torment(sites, plan, options)
        for site in sites:
            site.resume()
            site.process.terminate()
        for site in sites:
            site.finish()
        time.sleep(SETTLE_S)
    finally:
        for process in [reader, *(site.process for site in sites)]:
            process.kill()


def torment(sites, plan, options):
    draw = random.Random(f"{plan['seed']}/{options.region}")
    probes = socket.socket(type=socket.SOCK_DGRAM)
    end = time.monotonic() + plan["seconds"]
    fault_at = time.monotonic() + options.fault_gap_s
    turn = options.region
    while (now := time.monotonic()) < end:
        send_probe(probes, options.region, plan["regions"][options.region])
        for site in sites:
            site.tend()
        if fault_at < now < end - CALM_END_S:
            pause_s = plan["silence_s"] * draw.uniform(1.5, 2.5)
            draw.choice(sites).suffer(FAULTS[turn % len(FAULTS)], pause_s)
            turn += 1
            fault_at = now + options.fault_gap_s * draw.uniform(0.5, 1.5)
        time.sleep(BEAT_S)
