"""Checks Headwater's promises from outside, on one machine or on many. See docs/guarantees.md."""

import argparse
import sys
from collections import Counter
from pathlib import Path

import ages
import budget
import clients
import commands
import disks
import liveness
import machine
import plan
import safety
import upkeep
from record import Record

CHECKS = {
    "P1": safety.durable,
    "P2": safety.exactly_once,
    "P3": ages.check,
    "P4": safety.ordered,
    "P5": liveness.evicts,
    "P6": liveness.rejoins,
    "P7": liveness.advances,
    "P8": budget.within_budget,
    "spares": upkeep.settles,
    "stops": upkeep.stops,
    "drains": upkeep.drains,
    "restores": upkeep.restores,
    "revocations": upkeep.revocations,
    "metrics": upkeep.metrics,
    "crashes": safety.no_crashes,
}


def check(options):
    disks.open_saved(options.bin, options.records)
    record = Record(plan.load(options.run), options.records)
    failed = False
    for name, judge in CHECKS.items():
        count = Counter()
        violations = list(judge(record, count))
        failed |= bool(violations)
        figures = "; ".join(f"{key}: {value}" for key, value in sorted(count.items()))
        verdict = "held" if any(count.values()) else "was not tested"
        print(name, f"FAILED {len(violations)} times" if violations else verdict, f"({figures})")
        for sentence in violations[: options.show]:
            print("   ", sentence)
    sys.exit(failed)


def calm(options):
    print(liveness.calm_owed_s(Record(plan.load(options.run), [options.records]), options.region))


def parse():
    parser = argparse.ArgumentParser(prog="auditor", description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path("build/bin"), help="the programs' folder")
    verbs = parser.add_subparsers(required=True)

    def command(name, action, purpose, *, on_a_machine=True):
        sub = verbs.add_parser(name, help=purpose)
        sub.set_defaults(action=action)
        sub.add_argument("run", type=Path, help="the run's folder")
        if on_a_machine:
            sub.add_argument("--region", type=int, required=True, help="from 0")
            sub.add_argument("--records", type=Path, required=True, help="where to record")
        return sub.add_argument

    add = command("prepare", plan.prepare, "make a run's folder", on_a_machine=False)
    add("regions", nargs="+", help="each one's hosts, with commas: stripes, spares, and the sites'")
    add("--stripes", type=int, default=1)
    add("--late", type=int, default=0, help="the last so many regions wait to be added")
    add("--takeover-s", type=float, default=3)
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

    add = command("machine", machine.serve, "run one machine of a hub until it is killed")
    add("--machine", type=int, default=0, help="from 0")
    add("--folder", type=Path, required=True, help="for its own copy of the run's files")
    add("--data", type=Path, required=True)
    add("--reboot", action="store_true", help="empty the runtime folder first")
    add("--disk", choices=disks.CHANGES, default="same", help="`first` at its first start")

    add = command("command", commands.give, "act as the operator")
    add("what", choices=commands.KINDS)
    add("value", nargs="?", help="a site's name, or Mbit/s")
    add("--folder", type=Path, help="a machine's, in place of the run's")

    add = command("clients", clients.run, "run one region's sites and reader")
    add("--fault-gap-s", type=float, default=12, help="between faults of its sites")

    add = command("save", disks.save, "save one machine's disk, while every hub is stopped")
    add("--data", type=Path, required=True)
    add("--label", required=True, help="the same on every machine, and new for each stop")

    command("calm", calm, "print how many more calm seconds the checks of a region need")

    add = command("check", check, "judge the records of all machines", on_a_machine=False)
    add("records", type=Path, nargs="+")
    add("--show", type=int, default=5, help="violations to print for each promise")
    return parser.parse_args()


arguments = parse()
arguments.action(arguments)
