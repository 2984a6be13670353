"""The `headwater-lab` command."""

import argparse
import re
import signal
import sys
from collections.abc import Sequence
from pathlib import Path

from headwater_lab.errors import RunError, UsageError
from headwater_lab.hosts.cli import add_commands
from headwater_lab.records.folder import RunFolder
from headwater_lab.reports.report import shared_target_loss, write_report
from headwater_lab.reports.summary import passed, summary_of
from headwater_lab.running.batch import default_jobs, run_seeds
from headwater_lab.running.process import Programs
from headwater_lab.running.runner import RunOptions, run_scenario
from headwater_lab.scenarios.chaos import (
    add_backups,
    add_voter_changes,
    draw_disk_scenario,
    draw_scenario,
)
from headwater_lab.scenarios.scenario_file import load_scenario
from headwater_lab.scenarios.toml_text import toml_of
from headwater_lab.scenarios.uneven import make_uneven

MOST_SEEDS = 100_000
INTERRUPTED = 130
THE_TARGET = object()


def main(argv: Sequence[str] | None = None) -> int:
    arguments = _parser().parse_args(argv)
    for number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, signal.default_int_handler)
    try:
        return int(arguments.command(arguments))
    except (UsageError, RunError, OSError) as error:
        print(f"headwater-lab: {error}", file=sys.stderr)
        return 2 if isinstance(error, UsageError) else 1
    except KeyboardInterrupt:
        print("headwater-lab: interrupted; everything is stopped", file=sys.stderr)
        return INTERRUPTED


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="headwater-lab",
        description="Runs a Headwater cluster and checks its promises.",
        epilog="Exits with 0 if every promise and expectation held, 1 if not, 2 for a bad call.",
    )
    parser.set_defaults(stop_at_loss=None)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    run = commands.add_parser("run", help="run a scenario file")
    run.add_argument("file", type=Path, metavar="FILE")
    _add_run_options(run, out=None)
    run.add_argument(
        "--stop-at-loss",
        nargs="?",
        type=float,
        const=THE_TARGET,
        metavar="X",
        help="end soon after the validation loss is below X, or else the target loss",
    )
    run.set_defaults(command=_run, progress_s=30)

    demo = commands.add_parser("demo", help="train on 3 regions for a minute, and kill the leader")
    _add_run_options(demo, out="out/demo")
    demo.set_defaults(command=_run, file=Path(__file__).with_name("demo.toml"), progress_s=4)

    chaos = commands.add_parser("chaos", help="run clusters and faults drawn from seeds")
    chaos.add_argument("--seed", type=_seeds, required=True, help="N, or a range such as 1-100")
    chaos.add_argument("--jobs", type=_jobs, default=default_jobs(), help="seeds at once")
    chaos.add_argument(
        "--stripes",
        type=int,
        choices=range(1, 9),
        metavar="K",
        help="1 to 8; 1 also means no spares",
    )
    chaos.add_argument(
        "--uneven",
        action="store_true",
        help="up to 32 unequal regions, with crash loops, hung loops and changing routes",
    )
    chaos.add_argument(
        "--rot",
        action="store_true",
        help="damage all replicas' disks at once, and restore old versions",
    )
    chaos.add_argument("--backups", action="store_true", help="make backups, and kill some")
    chaos.add_argument("--voters", action="store_true", help="swap voters amid the faults")
    _add_run_options(chaos, out="out/chaos")
    chaos.set_defaults(command=_chaos, progress_s=10)

    hosts = commands.add_parser("hosts", help="run a scenario file on separate machines")
    add_commands(hosts, lambda folder: _report(folder, shared_target_loss(None)))

    check = commands.add_parser("check", help="redo a finished run's checks and reports")
    check.add_argument("folder", type=Path, metavar="DIR")
    check.set_defaults(command=_check)

    validate = commands.add_parser("validate", help="read a scenario file without running it")
    validate.add_argument("file", type=Path, metavar="FILE")
    validate.set_defaults(command=_validate)
    return parser


def _add_run_options(parser: argparse.ArgumentParser, out: str | None) -> None:
    add = parser.add_argument
    add("--out", type=Path, metavar="DIR", default=out, required=not out, help="for the reports")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="override a key")
    add("--bin", type=Path, metavar="DIR", help="the built programs, if not build/bin")
    add("--keep-disks", action="store_true", help="keep the hubs' disks and the snapshots")
    add("--loopback", action="store_true", help="run without the WAN emulator")


def _seeds(text: str) -> range:
    match = re.fullmatch(r"([0-9]{1,9})(?:(?:-|\.\.)([0-9]{1,9}))?", text)
    seeds = range(int(match[1]), int(match[2] or match[1]) + 1) if match else range(0)
    if not 1 <= len(seeds) <= MOST_SEEDS:
        raise argparse.ArgumentTypeError(f"give N, or FIRST-LAST with up to {MOST_SEEDS} seeds")
    return seeds


def _jobs(text: str) -> int:
    if not re.fullmatch(r"[1-9][0-9]{0,2}", text):
        raise argparse.ArgumentTypeError("give a whole number from 1 to 999")
    return int(text)


def _say(text: str) -> None:
    print(text, flush=True)


def _run(arguments: argparse.Namespace) -> int:
    return _run_file(arguments.file, arguments.out, arguments)


def _run_file(file: Path, out: Path, arguments: argparse.Namespace) -> int:
    scenario = load_scenario(file, arguments.set)
    folder = RunFolder(out.absolute())
    target_loss = shared_target_loss(file)
    stop_at_loss = target_loss if arguments.stop_at_loss is THE_TARGET else arguments.stop_at_loss
    if arguments.stop_at_loss is not None and (stop_at_loss is None or not scenario.model.has_loss):
        raise UsageError("--stop-at-loss needs a model with a loss, and a number or a target.toml")
    options = RunOptions(
        Programs(arguments.bin),
        _say,
        arguments.progress_s,
        arguments.keep_disks,
        arguments.loopback,
        stop_at_loss,
    )
    run_scenario(scenario, folder, options)
    return _report(folder, target_loss)


def _report(folder: RunFolder, target_loss: float | None) -> int:
    report = write_report(folder, target_loss)
    _say(f"\n{summary_of(report)}\nReport: {folder.report_html}")
    return 0 if passed(report) else 1


def _chaos(arguments: argparse.Namespace) -> int:
    if len(arguments.seed) > 1:
        options = [f"--set={override}" for override in arguments.set]
        options += [f"--bin={arguments.bin}"] if arguments.bin else []
        options += [f"--stripes={arguments.stripes}"] if arguments.stripes else []
        options += ["--keep-disks"] * arguments.keep_disks + ["--loopback"] * arguments.loopback
        options += ["--uneven"] * arguments.uneven + ["--rot"] * arguments.rot
        options += ["--backups"] * arguments.backups + ["--voters"] * arguments.voters
        return run_seeds(arguments.seed, arguments.jobs, arguments.out, options, _say)
    seed = arguments.seed[0]
    file = arguments.out / "scenario.toml"
    file.parent.mkdir(parents=True, exist_ok=True)
    source = (draw_disk_scenario if arguments.rot else draw_scenario)(seed, arguments.stripes)
    source = add_voter_changes(source) if arguments.voters else source
    source = make_uneven(source) if arguments.uneven else source
    file.write_text(toml_of(add_backups(source) if arguments.backups else source))
    return _run_file(file, arguments.out, arguments)


def _check(arguments: argparse.Namespace) -> int:
    return _report(RunFolder(arguments.folder.absolute()), shared_target_loss(None))


def _validate(arguments: argparse.Namespace) -> int:
    scenario = load_scenario(arguments.file)
    model = scenario.model
    _say(f"{model.kind} model of {model.values} values, for {scenario.duration_s:g} s")
    for region in scenario.regions:
        sites, link = len(scenario.sites_of(region)), region.link
        _say(f"{region.name}: {sites} sites, {link.mbit_s:g} Mbit/s, {link.loss_percent:g}% loss")
    for event in scenario.events:
        _say(f"at {event.at_s:g} s: {event.do} {', '.join(event.targets)}")
    return 0
