"""Hubs and sites as processes of their own, each hub with only the files that it needs."""

import json
import shutil
import subprocess
import tomllib
from pathlib import Path

from headwater_lab.ports import reserve_ports
from test_commands import BIN, REGIONS, eventually, objects, output


class Hubs:
    """`folder` is the operator's. It has the authority, and the hubs' folders don't."""

    def __init__(self, root, settings="", stripes=1):
        self.root, self.folder = root, root / "operator"
        self.stripes = stripes
        port = reserve_ports(3 * stripes * len(REGIONS))[0]
        regions = (f"--region={name}" for name in REGIONS)
        output("init", self.folder, "--base-port", port, "--stripes", stripes, *regions)
        file = self.folder / "cluster.toml"
        file.write_text(file.read_text().replace("[hub]\n", f"[hub]\n{settings}\n"))
        self.processes = {}
        for region in REGIONS:
            (root / region / "credentials").mkdir(parents=True)
            for name in ("cluster.toml", f"credentials/hub-{region}.pem"):
                shutil.copy(self.folder / name, root / region / name)
            for stripe in range(stripes):
                output("format", root / region, "--region", region, "--stripe", stripe)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def _start(self, name, *command):
        with open(self.root / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(map(str, command), stdout=log, stderr=log)
        return self.processes[name]

    @staticmethod
    def machine(region, stripe):
        return f"{region}@{stripe}" if stripe else region

    def serve(self, region, stripe=0, under=()):
        name = self.machine(region, stripe)
        options = ("--region", region, "--stripe", stripe, "--runtime", self.root / f"{name}.run")
        return self._start(name, *under, BIN / "headwater", "serve", self.root / region, *options)

    def serve_all(self):
        for region in REGIONS:
            for stripe in range(self.stripes):
                self.serve(region, stripe)

    def stop(self, name):
        self.processes[name].terminate()
        assert self.processes[name].wait(120) == 0, self.log(name)

    def site_port(self, region):
        regions = tomllib.loads((self.folder / "cluster.toml").read_text())["region"]
        found = regions[REGIONS.index(region)]
        return int(found.get("machine", [found])[0]["site_address"].split(":")[1])

    def issue(self, name, region, *options):
        """Issues a site's credential, and copies it to the site."""
        output("issue", self.folder, "--region", region, "--site", name, *options)
        issued = self.folder / f"credentials/sites/{region}/{name}.pem"
        return Path(shutil.copy(issued, self.root / f"{name}.pem"))

    def site(self, name, region, credential=None, values=20_000):
        return self._start(
            name,
            *(BIN / "headwater-site", "--hub", f"127.0.0.1:{self.site_port(region)}"),
            *("--credentials", credential or self.issue(name, region), "--name", name),
            *("--record", self.root / f"{name}.jsonl"),
            *("--kind", "synthetic", "--values", values, "--step-ms", 20),
        )

    def log(self, name):
        return (self.root / f"{name}.log").read_text()

    def events(self, name, kind):
        file = self.root / f"{name}.jsonl"
        lines = file.read_text().split("\n")[:-1] if file.exists() else []
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def status(self, region):
        return next(iter(objects("status", self.folder, "--region", region)), {})

    def advance(self, region, versions=3):
        """Waits until that hub has applied more versions."""
        first = eventually(lambda: self.status(region).get("version"))
        eventually(lambda: (self.status(region).get("version") or 0) >= first + versions)
