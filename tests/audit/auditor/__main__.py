"""Checks Headwater's promises from outside, on one machine or on many. See docs/guarantees.md."""

import argparse
import sys
from collections import Counter
from pathlib import Path

import clients
import liveness
import plan
import safety
from record import Record

import hub

CHECKS = {
    "P1": safety.durable,
    "P2": safety.exactly_once,
    "P3": safety.fresh,
    "P4": safety.ordered,
    "P5": liveness.evicts,
    "P6": liveness.rejoins,
    "P7": liveness.advances,
    "P8": liveness.within_budget,
    "crashes": safety.no_crashes,
}
DISKS = ["same", "format", "keep-copy", "old", "empty", "flip"]


def check(options):
    record = Record(plan.load(options.run), options.records)
    failed = False
    for name, judge in CHECKS.items():
        count = Counter()
        violations = list(judge(record, count))
        failed |= bool(violations)
        figures = "; ".join(f"{key}: {value}" for key, value in sorted(count.items()))
        print(name, f"FAILED {len(violations)} times" if violations else "held", f"({figures})")
        for sentence in violations[: options.show]:
            print("   ", sentence)
    sys.exit(failed)


def parse():
    parser = argparse.ArgumentParser(prog="auditor", description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path("build/bin"), help="the programs' folder")
    commands = parser.add_subparsers(required=True)

    def command(name, action, purpose, *, on_a_machine=True):
        sub = commands.add_parser(name, help=purpose)
        sub.set_defaults(action=action)
        sub.add_argument("run", type=Path, help="the run's folder")
        if on_a_machine:
            sub.add_argument("--region", type=int, required=True, help="from 0")
            sub.add_argument("--records", type=Path, required=True, help="where to record")
        return sub.add_argument

    add = command("prepare", plan.prepare, "make a run's folder", on_a_machine=False)
    add("hosts", nargs="+", help="one for each hub")
    add("--seed", type=int, default=1)
    add("--seconds", type=float, default=300, help="how long the sites train")
    add("--replicas", type=int, help="only the first so many hubs vote")
    add(
        "--lossless", action="store_true", help="no rounding or momentum, so weights are judged too"
    )
    add("--budget-mbit-s", type=float, default=6)
    add("--base-port", type=int, default=7400)
    add("--silence-s", type=float, default=5)
    add("--max-staleness", type=int, default=4)

    add = command("hub", hub.serve, "run one hub until it is killed")
    add("--data", type=Path, required=True)
    add("--runtime", type=Path, required=True)
    add("--reboot", action="store_true", help="empty the runtime folder first")
    add("--disk", choices=DISKS, default="same", help="what to do to the disk first")

    add = command("clients", clients.run, "run one region's sites and reader")
    add("--fault-gap-s", type=float, default=12, help="between faults of its sites")

    add = command("inspect", hub.inspect, "open one disk alone, while every hub is stopped")
    add("--data", type=Path, required=True)
    add("--label", required=True, help="the same on every machine, and new for each stop")

    add = command("check", check, "judge the records of all machines", on_a_machine=False)
    add("records", type=Path, nargs="+")
    add("--show", type=int, default=5, help="violations to print for each promise")
    return parser.parse_args()


arguments = parse()
arguments.action(arguments)
