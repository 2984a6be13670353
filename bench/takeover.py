"""Kills or pauses one machine of a hub that has a spare, and times the region's return.

Three regions run on loopback with `headwater up`. Only the first has a site.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from headwater_lab.running.ports import reserve_ports
from measuring import ROOT

BIN = ROOT / "build" / "bin"
REGIONS = ("north", "east", "west")
Status = dict[str, Any]


def wait_for(run: Path, holds: Callable[[Status], object]) -> Status:
    command = [str(BIN / "headwater"), "status", str(run), "--region=north", "--json"]
    deadline = time.monotonic() + 600
    while time.monotonic() < deadline:
        asked = subprocess.run([*command, "--timeout-s=0.2"], capture_output=True, check=False)
        status: Status = json.loads(asked.stdout)
        if holds(status):
            return status
        time.sleep(0.05)
    raise TimeoutError("the region didn't return")


def start(stack: ExitStack, *command: object) -> subprocess.Popen[str]:
    process = subprocess.Popen(
        [str(word) for word in command],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process


def trial(options: argparse.Namespace, stripe: int, fault: signal.Signals) -> tuple[float, float]:
    """Seconds until the hub serves again, and until it has a newer version after that."""
    with ExitStack() as stack:
        run = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        port = reserve_ports(3 * len(REGIONS) * (options.stripes + 1))[0]
        cluster = start(
            stack,
            *(BIN / "headwater", "up", run, f"--base-port={port}", "--spares=1"),
            *(f"--stripes={options.stripes}", f"--budget-mbit-s={options.budget_mbit_s}"),
            *(f"--region={name}" for name in REGIONS),
        )
        north = next(line for line in cluster.stdout or () if "hub pid" in line)
        pids = re.findall(r"\d+", north.partition("hub pid")[2])
        start(
            stack,
            *(BIN / "headwater-site", "--hub", north.split()[1], "--name", "site-1"),
            *("--credentials", north.split()[2], "--record", run / "site.jsonl"),
            *("--kind", "synthetic", "--values", options.values, "--step-ms", 100),
        )
        wait_for(run, lambda status: (status.get("version") or 0) >= 5)

        os.kill(int(pids[stripe]), fault)
        began = time.monotonic()
        wait_for(run, lambda status: status.get("version") is None)
        serving = wait_for(run, lambda status: status.get("version") is not None)
        serves_s = time.monotonic() - began
        wait_for(run, lambda status: (status.get("version") or 0) > serving["version"])
        return serves_s, time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stripes", type=int, default=4)
    parser.add_argument("--values", type=int, default=10_000_000)
    parser.add_argument("--budget-mbit-s", type=float, default=1000)
    parser.add_argument("--trials", type=int, default=3)
    options = parser.parse_args()
    for stripe in sorted({0, options.stripes - 1}):
        for fault in (signal.SIGKILL, signal.SIGSTOP):
            times = [trial(options, stripe, fault) for _ in range(options.trials)]
            serves, advances = (
                f"{statistics.median(column):.1f} s ({min(column):.1f} to {max(column):.1f})"
                for column in zip(*times, strict=True)
            )
            print(f"{fault.name} stripe {stripe}: serves after {serves}, new version {advances}")


if __name__ == "__main__":
    main()
