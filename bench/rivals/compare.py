"""Compares Headwater's time to a target loss with other systems'. See bench/rivals/README.md."""

import argparse
import itertools
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from headwater_lab.running.process import command_line, flags
from headwater_lab.scenarios.scenario_file import parse_scenario
from plot import PLOT, draw
from real import run_real
from report import Run, load_results, print_table, refusal, save_results
from setting import CONDITIONS, TARGETS, scenario_source
from systems import SYSTEMS

CORES_A_RUN = 2
REFUSED = 2


def run_one(options: argparse.Namespace) -> int:
    system = SYSTEMS[options.system]
    changes = {key: json.loads(value) for key, value in (s.split("=") for s in options.set)}
    settings = system.settings | system.conditions.get(options.condition, {}) | changes
    source = scenario_source(options.condition, options.seed)
    source["duration_s"] = settings.get("duration_s", source["duration_s"])
    source["event"] = [e for e in source["event"] if e["at_s"] < source["duration_s"]]
    target = None if options.whole else TARGETS[options.condition]
    if system.kind == "synchronous":
        from synchronous import run_synchronous  # A real run's parent can do without torch.

        figures = run_synchronous(parse_scenario(source), settings["rate"], target)
    else:
        figures = run_real(system.kind, settings, source, target, options.out)
    run = {"system": options.system, "condition": options.condition, "seed": options.seed}
    print(json.dumps(run | {"settings": settings} | figures))
    return 0


def _run_apart(name: str, condition: str, rate: float, seed: int, out: Path) -> Run:
    folder = out / f"{name}-{condition}-{rate}-{seed}"
    words = flags(condition=condition, seed=seed, out=folder, set=f"rate={rate}")
    command = command_line([sys.executable, __file__, "one", name, *words])
    # The scheduler shares the CPU out by session, so one run can't starve another.
    result = subprocess.run(command, stdout=subprocess.PIPE, start_new_session=True, check=False)
    if result.returncode:
        run = {"system": name, "condition": condition, "seed": seed, "settings": {"rate": rate}}
        return run | {"loss": [], "failed": f"it failed; see {folder}"}
    (out / f"{folder.name}.json").write_bytes(result.stdout)
    return dict(json.loads(result.stdout))


def run_many(options: argparse.Namespace) -> int:
    options.out.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        tasks = [
            pool.submit(_run_apart, name, condition, rate, seed, options.out)
            for condition, (name, rates) in itertools.product(options.conditions, options.systems)
            for rate, seed in itertools.product(rates, options.seeds)
            if condition in SYSTEMS[name].conditions
        ]
    runs = [task.result() for task in tasks]
    if options.record:
        save_results(runs)
    print_table(runs)
    return REFUSED if any(map(refusal, runs)) else 0


def show_results(_: argparse.Namespace) -> int:
    print_table(load_results())
    return 0


def plot_results(_: argparse.Namespace) -> int:
    draw(load_results())
    return 0


def system_and_rates(text: str) -> tuple[str, list[float]]:
    name, _, rates = text.partition("@")
    if name not in SYSTEMS:
        raise argparse.ArgumentTypeError(f"no system {name}; there are {', '.join(SYSTEMS)}")
    return name, [*map(float, rates.split(","))] if rates else [SYSTEMS[name].settings["rate"]]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    many = commands.add_parser("time", help="run systems side by side, and print their times")
    many.add_argument(
        "systems",
        nargs="+",
        type=system_and_rates,
        metavar="SYSTEM[@RATE,...]",
        help=f"of {', '.join(SYSTEMS)}; with inner rates in place of its tuned one",
    )
    many.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=["calm"])
    many.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    jobs = max(1, len(os.sched_getaffinity(0)) // CORES_A_RUN)
    many.add_argument("--jobs", type=int, default=jobs, help="each takes 2 cores and 5 GB")
    many.add_argument("--out", type=Path, default=Path("out/rivals"))
    many.add_argument("--record", action="store_true", help="put the runs into results.json")
    many.set_defaults(action=run_many)
    one = commands.add_parser("one", help="run one system, and print its curve as JSON")
    one.add_argument("system", choices=SYSTEMS)
    one.add_argument("--condition", choices=CONDITIONS, default="calm")
    one.add_argument("--seed", type=int, default=0)
    one.add_argument("--set", nargs="+", default=[], metavar="KEY=JSON", help="changes settings")
    one.add_argument("--whole", action="store_true", help="go on after the target loss")
    one.add_argument("--out", type=Path, default=Path("out/rivals/trial"))
    one.set_defaults(action=run_one)
    commands.add_parser("results", help="print the recorded runs").set_defaults(action=show_results)
    commands.add_parser("plot", help=f"draw them as {PLOT.name}").set_defaults(action=plot_results)
    options = parser.parse_args()
    return int(options.action(options))


if __name__ == "__main__":
    sys.exit(main())
