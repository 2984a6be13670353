"""The audit behind the WAN emulator, through one kind of fault after another.

Other options go to the auditor's `prepare`.
"""

import argparse
import itertools
import json
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from local_audit import PROGRAMS, LocalRun

CALM_END_S = 70


class Faults:
    def __init__(self, local, wan, options):
        self.local, self.wan, self.draw = local, wan, random.Random(options.seed)
        self.all = list(local.regions)
        self.at_risk = 2 if len(self.all) >= 5 else 1
        self.mbit_s = 1.5 * options.budget_mbit_s
        for a, b in itertools.combinations(self.all, 2):
            self.order(rtt={"a": a, "b": b, "ms": self.draw.randint(80, 200)})
        for region in self.all:
            self.link(region, self.mbit_s)

    def order(self, **order):
        print(json.dumps(order), file=self.wan.stdin, flush=True)

    def link(self, region, mbit_s):
        self.order(link={"region": region, "mbit_s": mbit_s, "loss_percent": 0.3})

    def cut(self, pairs, seconds):
        self.order(cuts=list(pairs))
        time.sleep(seconds)

    def split(self):
        """A bare majority, and the rest."""
        hubs = self.draw.sample(self.all, len(self.all))
        return hubs[: len(hubs) // 2 + 1], hubs[len(hubs) // 2 + 1 :]

    def restart(self, hubs, *arguments):
        for hub in hubs:
            self.local.kill_hub(hub)
        for hub in hubs:
            self.local.start_hub(hub, *arguments)

    def amnesia(self):
        """Those that know the newest versions go down or get old disks, and the others return."""
        most, rest = self.split()
        self.cut(itertools.product(most, rest), 12)
        for hub in most[self.at_risk :]:
            self.local.kill_hub(hub)
        self.restart(most[: self.at_risk], "--disk", "old", *["--reboot"] * self.draw.randint(0, 1))
        self.cut([], 10)
        for hub in most[self.at_risk :]:
            self.local.start_hub(hub, "--reboot")

    def lost_disks(self):
        disk = self.draw.choice(["empty", "flip"])
        self.restart(self.split()[0][: self.at_risk], "--disk", disk, "--reboot")

    def restart_while_cut_off(self):
        most, rest = self.split()
        self.cut([*itertools.product(most, rest), *itertools.product(rest, most)], 8)
        self.restart(rest, "--reboot")
        time.sleep(15)

    def only_one_hub_reaches_all(self):
        self.cut(itertools.permutations(self.draw.sample(self.all, len(self.all) - 1), 2), 25)

    def flapping(self):
        for _ in range(4):
            self.cut(itertools.product(*self.split()), self.draw.uniform(1, 3))
            self.cut([], self.draw.uniform(0.5, 2))

    def pause(self):
        hubs = self.draw.choice(self.split())
        for number, seconds in [(signal.SIGSTOP, 9), (signal.SIGCONT, 0)]:
            for hub in hubs:
                self.local.signal_hub(hub, number)
            time.sleep(seconds)

    def thin_link(self):
        region = self.draw.choice(self.all)
        self.link(region, self.mbit_s / 4)
        time.sleep(20)
        self.link(region, self.mbit_s)

    def rolling_reboot(self):
        for hub in self.all:
            self.restart([hub], "--reboot")
            time.sleep(3)

    def stop_everything(self):
        self.local.reboot_all(str(time.monotonic()))

    def each(self):
        """For ever. The first leaves the copies that old disks need."""
        kinds = [self.lost_disks, self.restart_while_cut_off, self.only_one_hub_reaches_all]
        kinds += [self.flapping, self.pause, self.thin_link, self.rolling_reboot]
        while True:
            yield from [self.stop_everything, self.amnesia, *self.draw.sample(kinds, len(kinds))]


def audit(wan, options, others):
    regions = json.loads(wan.stdout.readline())["regions"]
    threading.Thread(target=wan.stdout.read, daemon=True).start()
    local = LocalRun(options.out.resolve(), [region["enter"] for region in regions])
    shared = [f"--{key}={getattr(options, key)}" for key in ("seed", "seconds")]
    shared.append(f"--budget-mbit-s={options.budget_mbit_s}")
    local.prepare(*(region["address"] for region in regions), *shared, *others)
    faults, began = Faults(local, wan, options), time.monotonic()
    try:
        local.start_all()
        for fault in faults.each():
            local.await_versions(3)
            if (now_s := time.monotonic() - began) > options.seconds - CALM_END_S:
                break
            print(f"{now_s:.0f} s: {fault.__name__}", flush=True)
            fault()
            faults.cut([], 0)
        for client in local.clients:
            client.wait()
    finally:
        local.stop()
        verdicts = local.check(local.records)
        print(verdicts.stdout + verdicts.stderr)
    return verdicts.returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--regions", type=int, default=5, choices=range(3, 9))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=420)
    parser.add_argument("--budget-mbit-s", type=float, default=3)
    options, others = parser.parse_known_args()
    command = [PROGRAMS / "headwater-wan", f"--regions={options.regions}", f"--seed={options.seed}"]
    wan = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        return audit(wan, options, others)
    finally:
        wan.terminate()


if __name__ == "__main__":
    sys.exit(main())
