"""A run's machines as processes, for benchmarks that act on single ones."""

import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from headwater_lab.running.ports import reserve_ports
from headwater_lab.scenarios.toml_text import toml_of
from measuring import Document

PATIENCE_S = 300


def seconds_until(done: Callable[[], object]) -> float:
    began = time.monotonic()
    while not done():
        if time.monotonic() - began > PATIENCE_S:
            sys.exit(f"gave up after {PATIENCE_S} s")
        time.sleep(0.05)
    return time.monotonic() - began


def proc_number(process: subprocess.Popen[bytes], file: str, key: str) -> int:
    return int(re.findall(rf"{key}:\s+(\d+)", Path(f"/proc/{process.pid}/{file}").read_text())[0])


class Machines(ExitStack):
    """Regions are r0, r1 and so on. A region's machines are its stripes, and then its spares."""

    def __init__(self, programs: Path, stripes: int, spares: int = 0) -> None:
        super().__init__()
        self.programs, self.stripes, self._machines = programs, stripes, stripes + spares
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._places: list[Document] = []
        self._regions: list[Document] = []

    def emulate_wan(self, regions: int, rtt_ms: float, mbit_s: float) -> None:
        command = [str(self.programs / "headwater-wan"), f"--regions={regions}"]
        wan = self.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=self._log("wan"), text=True)
        )
        self.callback(wan.terminate)
        seconds_until(lambda: "\n" in self.log("wan"))
        self._places = json.loads(self.log("wan").splitlines()[0])["regions"]
        for a in range(regions):
            orders: list[Document] = [{"link": {"region": a, "mbit_s": mbit_s, "loss_percent": 0}}]
            orders += [{"rtt": {"a": a, "b": b, "ms": rtt_ms}} for b in range(a)]
            print(*map(json.dumps, orders), sep="\n", file=wan.stdin, flush=True)

    def format(self, regions: int, replicas: int, mbit_s: float, **hub: object) -> None:
        """Only the replicas get disks."""
        ports = iter(reserve_ports(3 * regions * self._machines))
        for region in range(regions):
            host = self._places[region]["address"] if self._places else "127.0.0.1"
            machines = [
                {f"{kind}_address": f"{host}:{next(ports)}" for kind in ("hub", "site", "peer")}
                for _ in range(self._machines)
            ]
            settings = {"budget_mbit_s": mbit_s, "replica": region < replicas}
            self._regions.append({"name": f"r{region}", **settings, "machine": machines})
        file = {"run": "bench", "hub": {"stripes": self.stripes, **hub}, "region": self._regions}
        (self.folder / "cluster.toml").write_text(toml_of(file))
        subprocess.run(
            [self.programs / "headwater", "init", self.folder], check=True, capture_output=True
        )
        begin = [str(self.programs / "headwater"), "begin", str(self.folder), "--offline"]
        subprocess.run(begin, check=True, capture_output=True)

    def issue(self, region: int, site: str) -> Path:
        self.ask(region, "issue", f"--site={site}").check_returncode()
        return self.folder / f"credentials/sites/r{region}/{site}.pem"

    def site_addresses(self, region: int) -> str:
        return ",".join(machine["site_address"] for machine in self._regions[region]["machine"])

    def data(self, region: int, machine: int) -> Path:
        return self.folder / "data" / self.name(region, machine)

    @staticmethod
    def name(region: int, machine: int) -> str:
        return f"r{region}@{machine}" if machine else f"r{region}"

    def start(self, name: str, region: int, program: str, *words: object) -> None:
        log = self._log(name)
        process = subprocess.Popen(self.command(region, program, *words), stdout=log, stderr=log)
        self.processes[name] = self.enter_context(process)
        self.callback(process.kill)

    def serve(self, region: int, machine: int) -> None:
        name, spare = self.name(region, machine), machine - self.stripes
        place = f"--stripe={machine}" if spare < 0 else f"--spare={spare}"
        words = (self.folder, f"--region=r{region}", place, f"--runtime={self.folder}/{name}.run")
        self.start(name, region, "headwater", "serve", *words)

    def kill(self, name: str, wipe: bool = False) -> None:
        self.processes[name].kill()
        self.processes.pop(name).wait()
        if wipe:
            for folder in self.folder / "data" / name, self.folder / f"{name}.run":
                if folder.exists():  # A new spare has written nothing.
                    shutil.rmtree(folder)

    def command(self, region: int, program: str, *words: object) -> list[str]:
        enter = self._places[region]["enter"] if self._places else []
        return [*enter, *map(str, (self.programs / program, *words))]

    def ask(self, region: int, verb: str, *words: object) -> subprocess.CompletedProcess[bytes]:
        words = (verb, self.folder, *words, f"--region=r{region}")
        command = self.command(region, "headwater", *words)
        return subprocess.run(command, capture_output=True, check=False)

    def objects(self, region: int, verb: str, *words: object) -> list[Document]:
        lines = self.ask(region, verb, *words, "--json", "--timeout-s=1").stdout.splitlines()
        return [json.loads(line) for line in lines]

    def status(self, region: int) -> Document:
        return next(iter(self.objects(region, "status")), {})

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def _log(self, name: str) -> Any:
        return self.enter_context((self.folder / f"{name}.log").open("a"))
