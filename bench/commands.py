"""Times a hub's start and the operator's commands, with a long ledger and many sites.

Three replicas run on loopback. The other regions have deltas in every version, but their hubs
hang: their ports take connections and never answer. All the sites are in one region.
"""

import argparse
import json
import re
import resource
import socket
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from headwater_lab.running.ports import reserve_ports
from machines import seconds_until
from measuring import ROOT

HEADWATER, LONG_RUN = ROOT / "build/bin/headwater", ROOT / "build/bin/bench-long-run"
REPLICAS = 3


def call(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE).stdout.decode()


def show_time(name: str, *words: object, repeats: int = 5) -> None:
    times = []
    for _ in range(repeats):
        began = time.monotonic()
        command = [str(HEADWATER), *map(str, words)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        times.append(time.monotonic() - began)
    print(f"{name:<32} {statistics.median(times):6.2f} s, at most {max(times):.2f}", flush=True)


class LongRun:
    def __init__(self, folder: Path, regions: int, versions: int, stack: ExitStack) -> None:
        self.folder, self._stack = folder, stack
        ports = reserve_ports(2 * regions)
        names = [f"--region=r{region}" for region in range(regions)]
        call(HEADWATER, "init", folder, f"--base-port={ports[0]}", *names)
        file = folder / "cluster.toml"
        text = re.sub(r"(?m)^replica = .*\n", "", file.read_text())
        for region in range(REPLICAS, regions):
            text = text.replace(f'name = "r{region}"\n', f'name = "r{region}"\nreplica = false\n')
            stack.enter_context(socket.create_server(("127.0.0.1", ports[2 * region + 1])))
        file.write_text(text.replace("[hub]\n", "[hub]\nbeat = 2\n"))
        call(HEADWATER, "begin", folder, "--offline")
        call(LONG_RUN, folder, "--versions", versions)

    def start(self, *words: object) -> subprocess.Popen[bytes]:
        with (self.folder / "log").open("a") as log:
            process = self._stack.enter_context(subprocess.Popen(list(map(str, words)), stderr=log))
        self._stack.callback(process.kill)
        return process

    def serve(self, region: int) -> subprocess.Popen[bytes]:
        runtime = self.folder / "runtime" / str(region)
        return self.start(
            HEADWATER, "serve", self.folder, f"--region=r{region}", "--runtime", runtime
        )

    def status(self, region: int) -> dict[str, Any]:
        command = [str(HEADWATER), "status", str(self.folder), f"--region=r{region}", "--json"]
        found: dict[str, Any] = json.loads(
            subprocess.run(command, capture_output=True, check=False).stdout
        )
        return found


def show_memory(name: str, process: subprocess.Popen[bytes]) -> None:
    status = Path(f"/proc/{process.pid}/status").read_text()
    now, peak = (int(re.findall(rf"{key}:\s+(\d+)", status)[0]) for key in ("VmRSS", "VmHWM"))
    print(f"{name:<32} {now / 1024:6.0f} MiB, at most {peak / 1024:.0f}", flush=True)


def measure(run: LongRun, versions: int, sites: int) -> None:
    hubs = [run.serve(region) for region in range(REPLICAS)]
    seconds_until(lambda: all(run.status(region).get("version") for region in range(REPLICAS)))
    hubs[2].kill()
    hubs[2].wait()
    show_time("verify", "verify", run.folder / "data/r2")
    hubs[2] = run.serve(2)
    took_s = seconds_until(lambda: run.status(2).get("version"))
    print(f"{'a restart, until it serves':<32} {took_s:6.2f} s")
    show_memory("that hub's memory", hubs[2])

    for site in range(sites):
        call(HEADWATER, "issue", run.folder, "--region=r0", f"--site=data-center-{site}")
    run.start(LONG_RUN, run.folder, "--sites", sites)
    seconds_until(lambda: run.status(0).get("site_counts", {}).get("training") == sites)
    seconds_until(lambda: run.status(0).get("version", 0) > versions + 1)
    for words in (
        "status",
        "status --json",
        "status --region r0",
        "ledger",
        "ledger --last 1000 --json",
        f"ledger --version {versions // 3}",
        f"ledger --delta 1/1/{versions // 2}",
        "ledger --region r0 --site data-center-0",
    ):
        show_time(words[:32], words.split()[0], run.folder, *words.split()[1:])
    show_time("export", "export", run.folder, run.folder / "model.safetensors")
    show_time("ledger --from 1", "ledger", run.folder, "--from=1", repeats=1)
    show_time("ledger --json", "ledger", run.folder, "--json", repeats=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=300_000)
    parser.add_argument("--regions", type=int, default=8)
    parser.add_argument("--sites", type=int, default=1000)
    options = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        run = LongRun(folder, options.regions, options.versions, stack)
        measure(run, options.versions, options.sites)


if __name__ == "__main__":
    main()
