"""Measures what thousands of ranks cost a hub's head, and how long they take to join.

bench/run ranks                      # 12 sites of 128 ranks, 6 of 256, and 16 of 256
bench/run ranks 2x128 --values 200e6 --step-s 4 --rounds 0      # only the joins

The hub is real, and each rank is a real C++ client with a part of every stripe. All sites but one
start at once, and the last joins while they train. A rank has three threads, and 1,000 ranks keep
about three cores busy. With fewer, raise --step-s: a round then still has as many messages.
Exits with 1 if the head's thread takes over a fifth of a round of 0.8 s.
"""

import argparse
import contextlib
import os
import queue
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

from headwater_lab.running.ports import reserve_ports
from headwater_lab.running.process import call, flags
from measuring import ROOT
from stripe import running

ROUND_STEPS = 2
SILENCE_STEPS = 12.5
MOST_HEAD_S = 0.16
WARM_UP_ROUNDS = 3


def thread_seconds(pid: int) -> dict[str, float]:
    """The CPU time of the head's own thread, of those for sites' sockets, and of the rest."""
    seconds = {"region-head": 0.0, "site-port": 0.0, "rest": 0.0}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has ended.
            name = (task / "comm").read_text().strip()
            ns = int((task / "schedstat").read_text().split()[0])
            seconds[name if name in seconds else "rest"] += ns / 1e9
    return seconds


class Region:
    """One hub and its sites, and what those have said so far."""

    def __init__(self, options: argparse.Namespace, run: Path, stack: contextlib.ExitStack) -> None:
        self._options, self._run, self._stack = options, run, stack
        self._lines: queue.Queue[str] = queue.Queue()
        self._port = reserve_ports(3 * options.stripes)[0]
        self._cores = sorted(os.sched_getaffinity(0))
        self.said: Counter[str] = Counter()
        self.round = self.members = 0
        self._program = str(options.programs / "headwater")
        settings = flags(budget_mbit_s=100_000, base_port=self._port, stripes=options.stripes)
        call([self._program, "init", run, "--region=r", *settings])
        file = run / "cluster.toml"
        hub = f"[hub]\nround_steps = {ROUND_STEPS}\nbeat = {8 * options.step_s}"
        promises = f"[promises]\nsilence_s = {SILENCE_STEPS * options.step_s}"
        file.write_text(file.read_text().replace("[hub]", hub).replace("[promises]", promises))
        call([self._program, "begin", self._run, "--offline"])
        self.machines = [self._serve(stripe) for stripe in range(options.stripes)]

    def start_site(self, index: int, ranks: int) -> None:
        call([self._program, "issue", self._run, *flags(region="r", site=f"site-{index}")])
        settings = flags(
            hub=f"127.0.0.1:{self._port + 1}",
            credentials=self._run / f"credentials/sites/r/site-{index}.pem",
            name=f"site-{index}",
            ranks=ranks,
            values=int(self._options.values),
            tensors=self._options.tensors,
            step_s=self._options.step_s,
        )
        command = [str(ROOT / "build/bin/bench-ranks"), *settings]
        command += ["--flat"] if self._options.flat else []
        site = self._stack.enter_context(running(command, self._cores, self._run / f"{index}.log"))
        threading.Thread(target=self._listen, args=(site.stdout,), daemon=True).start()

    def wait(self, done: Callable[[], bool]) -> float:
        """Returns the seconds that it took. Raises queue.Empty past --patience-s."""
        start = time.monotonic()
        while not done():
            left_s = max(0, start + self._options.patience_s - time.monotonic())
            word, *numbers = self._lines.get(timeout=left_s).split()
            self.said[word] += 1
            if word == "round" and int(numbers[0]) > self.round:
                self.round, self.members = map(int, numbers)
        return time.monotonic() - start

    def wait_rounds(self, rounds: int) -> float:
        last = self.round + rounds
        return self.wait(lambda: self.round >= last)

    def removals(self) -> int:
        return (self._run / "stripe0.log").read_text().count("removed")

    def _serve(self, stripe: int) -> int:
        machine = [str(self._run), *flags(region="r", stripe=stripe)]
        serve = [self._program, "serve", *machine, f"--runtime={self._run}/runtime{stripe}"]
        log = self._run / f"stripe{stripe}.log"
        return self._stack.enter_context(running(serve, self._cores, log)).pid

    def _listen(self, lines: Iterable[str]) -> None:
        with contextlib.suppress(ValueError):  # The pipe is closed at the end.
            for line in lines:
                self._lines.put(line)


def measure(options: argparse.Namespace, region: Region, sites: int, ranks: int) -> bool:
    """Prints the rest of a row, and returns whether the goal was met."""
    for index in range(1, sites):
        region.start_site(index, ranks)
    settle_s = region.wait(lambda: region.members == sites - 1)
    region.start_site(0, ranks)
    join_s = region.wait(lambda: region.said["joined"] == sites)
    print(f"| {settle_s:.1f} | {join_s:.1f} ", end="", flush=True)
    if options.rounds == 0:
        print(f"| {region.removals()} |")
        return True
    region.wait(lambda: region.members == sites)
    region.wait_rounds(WARM_UP_ROUNDS)
    before, taken = thread_seconds(region.machines[0]), region.said["taken"]
    round_s = region.wait_rounds(options.rounds) / options.rounds
    after = thread_seconds(region.machines[0])
    # A round that lacks a site is cheaper, so the costs are for an update of every site.
    full_rounds = (region.said["taken"] - taken) / sites
    head_s, port_s, rest_s = ((after[name] - before[name]) / full_rounds for name in after)
    print(
        f"| {region.removals()} | {round_s:.2f} | {sites * full_rounds / options.rounds:.1f} "
        f"| {head_s:.3f} | {port_s:.3f} | {rest_s:.3f} |"
    )
    return 0 < head_s <= MOST_HEAD_S and region.said["refused"] == 0


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("shapes", nargs="*", default=["12x128", "6x256", "16x256"], metavar="SITESxRANKS")
    add("--stripes", type=int, default=4)
    add("--values", type=float, default=1e6)
    add("--tensors", type=int, default=24)
    add("--flat", action="store_true", help="a rank holds one range of the model, as in a pipeline")
    add("--step-s", type=float, default=0.4)
    add("--rounds", type=int, default=12, help="that are measured")
    add("--patience-s", type=float, default=120, help="for each phase")
    add("--programs", type=Path, default=ROOT / "build/bin", help="of the hub")
    options = parser.parse_args()
    print(
        "| Sites x ranks | Until all train, s | A later join, s | Sites removed | Round, s "
        "| Updates a round | CPU s a round: the head's thread | Its sockets | Its other threads |\n"
        + "|---" * 9
        + "|"
    )
    met = True
    for shape in options.shapes:
        print(f"| {shape} ", end="", flush=True)
        with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
            region = Region(options, Path(folder), stack)
            try:
                met &= measure(options, region, *map(int, shape.split("x")))
            except queue.Empty:
                print(f"| Gave up, with {region.members} sites and {region.removals()} removals |")
                met = False
    return int(not met)


if __name__ == "__main__":
    sys.exit(main())
