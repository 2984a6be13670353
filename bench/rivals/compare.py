"""Compares Headwater's time to a target loss with other systems'. See docs/comparison.md."""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from headwater_lab.process import command_line
from real import run_real
from setting import CONDITIONS
from systems import SYSTEMS


def run_one(options: argparse.Namespace) -> None:
    system = SYSTEMS[options.system]
    changes = {key: json.loads(value) for key, value in (s.split("=") for s in options.set)}
    settings = system.settings | system.conditions.get(options.condition, {}) | changes
    call = (system.kind, settings, options.condition, options.seed)
    if options.virtual or system.kind == "synchronous":
        from virtual import run_virtual  # Imports torch, which a real run's parent can do without.

        figures = run_virtual(*call)
    else:
        figures = run_real(*call, options.out)
    run = {"system": options.system, "condition": options.condition, "seed": options.seed}
    print(json.dumps(run | {"settings": settings} | figures))


def run_all(options: argparse.Namespace) -> None:
    """Runs what `out` doesn't have yet."""

    def run(name: str, condition: str, seed: int) -> None:
        folder = options.out / f"{name}-{condition}-{seed}"
        if not folder.with_suffix(".json").exists():
            words = ["one", name, "--condition", condition, "--seed", seed, "--out", folder]
            command = command_line([sys.executable, __file__, *words])
            # The scheduler shares the CPU out by session, so one run can't starve another.
            result = subprocess.check_output(command, start_new_session=True)
            folder.with_suffix(".json").write_bytes(result)
            print(f"{folder.name} is done", flush=True)

    options.out.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        tasks = [
            pool.submit(run, name, condition, seed)
            for condition in options.conditions
            for name in options.systems
            for seed in options.seeds
            if condition in SYSTEMS[name].conditions
        ]
    for task in tasks:
        task.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    every = commands.add_parser("all", help="run every system, condition and seed")
    every.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    every.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=CONDITIONS)
    every.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    every.add_argument("--jobs", type=int, default=8, help="each takes a core and 5 GB")
    every.add_argument("--out", type=Path, default=Path("out/rivals"))
    every.set_defaults(action=run_all)
    one = commands.add_parser("one", help="run one system, and print its figures")
    one.add_argument("system", choices=SYSTEMS)
    one.add_argument("--condition", choices=CONDITIONS, default="calm")
    one.add_argument("--seed", type=int, default=0)
    one.add_argument("--set", nargs="+", default=[], metavar="KEY=JSON", help="changes settings")
    one.add_argument("--virtual", action="store_true", help="in one process, with no faults")
    one.add_argument("--out", type=Path, default=Path("out/rivals/trial"))
    one.set_defaults(action=run_one)
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
