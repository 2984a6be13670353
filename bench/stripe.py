"""Measures one real hub process while `bench-replay` plays its sites: intake, CPU and memory.

bench/run stripe --values 500e6 --cores 1 2 4 8 16     # intake, as fast as the hub can go
bench/run stripe --values 110e6 --regions 8 --round-s 1    # CPU and memory, with the global tier
bench/run stripe --values 50e6 --round-s 1 --ranks 128 --tensor-parallel 8    # many ranks

Only the first region has sites. Run the first form on an idle machine with twice the cores.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.running.ports import reserve_ports
from headwater_lab.running.process import call, command_line, flags
from measuring import ROOT

HALVARD_VALUES = 13e9
HALVARD_ROUND_S = 0.8
ROUNDS_IN_VERSION = 3.8
WARM_UP_ROUNDS = 4
# Only to choose the beat of a run that has no pace of its own.
GUESSED_NS_A_VALUE = 30


@dataclass(frozen=True)
class Sample:
    at_s: float
    cpu_s: float
    round: int
    version: int
    updates: int


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


@contextlib.contextmanager
def running(command: list[str], cores: list[int], log: Path) -> Iterator[subprocess.Popen[str]]:
    pinned = command_line(["taskset", "--cpu-list", ",".join(map(str, cores)), *command])
    pipe = subprocess.PIPE
    with log.open("w") as errors:
        process = subprocess.Popen(pinned, stdin=pipe, stdout=pipe, stderr=errors, text=True)
    with process:
        try:
            yield process
        finally:
            process.kill()


def write_cluster(options: argparse.Namespace, run: Path, round_s: float) -> None:
    regions = [f"--region=r{index}" for index in range(options.regions)]
    settings = flags(budget_mbit_s=100_000, base_port=options.port)
    call([options.programs / "headwater", "init", run, *regions, *settings])
    file = run / "cluster.toml"
    hub = f"[hub]\nwan_bits = 1.2\nlan_bits = {options.bits}\nbeat = {ROUNDS_IN_VERSION * round_s}"
    hub += f"\ncheckpoint_every = {options.checkpoint_every}"
    # A hub with far too few cores would otherwise lose its sites, and nothing would be measured.
    promises = f"[promises]\nsilence_s = {max(5, 10 * round_s)}"
    file.write_text(file.read_text().replace("[hub]", hub).replace("[promises]", promises))


def measure(options: argparse.Namespace, cores: int, run: Path) -> tuple[Sample, Sample, int]:
    """Returns the first and the last sample, and the hub's peak memory."""
    allowed = sorted(os.sched_getaffinity(0))
    own, others = allowed[:cores], allowed[cores:] or allowed
    write_cluster(
        options, run, options.round_s or options.values * GUESSED_NS_A_VALUE / 1e9 / cores
    )
    headwater = str(options.programs / "headwater")
    call([headwater, "begin", run, "--offline"])
    for site in range(options.sites):
        call([headwater, "issue", run, *flags(region="r0", site=site)])
    program = str(ROOT / "build/bin/bench-replay")
    replay = flags(
        hub=f"127.0.0.1:{options.port + 1}",
        credentials=run / "credentials/sites/r0",
        values=int(options.values),
        sites=options.sites,
        ranks=options.ranks,
        tensor_parallel=options.tensor_parallel,
        bits=options.bits,
        step_s=options.round_s / 2 or 0.01,
    )
    with contextlib.ExitStack() as stack:
        hubs = []
        for index in range(options.regions):
            serve = [headwater, "serve", str(run)]
            serve += flags(region=f"r{index}", runtime=run / f"runtime{index}")
            log = run / f"r{index}.log"
            hubs.append(stack.enter_context(running(serve, others if index else own, log)))
        sites = stack.enter_context(running([program, *replay], others, run / "sites.log"))
        samples: list[Sample] = []
        for line in sites.stdout or ():
            sample = Sample(time.monotonic(), cpu_s(hubs[0].pid), *map(int, line.split()))
            if sample.updates >= WARM_UP_ROUNDS * options.sites:
                samples.append(sample)
            if len(samples) > options.rounds:
                return samples[0], samples[-1], peak_bytes(hubs[0].pid)
    sys.exit((run / "sites.log").read_text() + (run / "r0.log").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--values", type=float, required=True)
    parser.add_argument("--cores", type=int, nargs="+", default=[len(os.sched_getaffinity(0))])
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--ranks", type=int, default=4, help="of each site")
    parser.add_argument("--tensor-parallel", type=int, default=0, help="0: one range a rank")
    parser.add_argument("--regions", type=int, default=1)
    parser.add_argument("--bits", type=int, default=5, help="lan_bits")
    parser.add_argument("--round-s", type=float, default=0, help="0: as fast as the hub can go")
    parser.add_argument("--rounds", type=int, default=12, help="that are measured")
    parser.add_argument("--checkpoint-every", type=int, default=32)
    parser.add_argument("--programs", type=Path, default=ROOT / "build/bin", help="of the hubs")
    options = parser.parse_args()
    options.port = reserve_ports(2 * options.regions)[0]

    print(
        "| Cores | Round, s | Updates a round | Rounds a version | Intake, M values/s | Efficiency "
        "| CPU, ns a value and round | Cores for Halvard | Peak bytes a value |\n"
        + "|---" * 9
        + "|"
    )
    first_per_core = None
    for cores in options.cores:
        with tempfile.TemporaryDirectory() as folder:
            first, last, peak = measure(options, cores, Path(folder))
        rounds, seconds = last.round - first.round, last.at_s - first.at_s
        updates = last.updates - first.updates
        intake = updates * options.values / seconds
        first_per_core = first_per_core or intake / cores
        value_s = (last.cpu_s - first.cpu_s) / (updates / options.sites) / options.values
        print(
            f"| {cores} | {seconds / rounds:.2f} | {updates / rounds:.1f} "
            f"| {rounds / max(1, last.version - first.version):.1f} | {intake / 1e6:.0f} "
            f"| {intake / cores / first_per_core:.0%} | {value_s * 1e9:.1f} "
            f"| {value_s * HALVARD_VALUES / HALVARD_ROUND_S:.0f} | {peak / options.values:.1f} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
