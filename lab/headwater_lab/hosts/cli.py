"""The `headwater-lab hosts` commands."""

import argparse
import itertools
import math
from collections.abc import Callable
from functools import partial
from pathlib import Path

from headwater_lab.errors import UsageError
from headwater_lab.hosts.folders import Prepared
from headwater_lab.hosts.host import HostOptions, issue_credentials, run_host
from headwater_lab.hosts.merge import merge
from headwater_lab.hosts.operator import describe, left_to_operator
from headwater_lab.hosts.placement import Share, place, read_hosts
from headwater_lab.records.folder import RunFolder
from headwater_lab.running.network import FIRST_PORT
from headwater_lab.running.process import Programs
from headwater_lab.scenarios.scenario_file import load_scenario

_say = partial(print, flush=True)


def add_commands(parser: argparse.ArgumentParser, report: Callable[[RunFolder], int]) -> None:
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    prepare = commands.add_parser("prepare", help="make the folder that every host needs")
    add = prepare.add_argument
    add("file", type=Path, metavar="FILE")
    add("--out", type=Path, metavar="PREPARED", required=True, help="copy it to every host")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="override a key")
    prepare.set_defaults(command=_prepare)

    placement = commands.add_parser("place", help="print what runs where, and what is left to you")
    placement.set_defaults(command=_place)
    run = commands.add_parser("run", help="run one host's part")
    run.set_defaults(command=_run)
    join = commands.add_parser("merge", help="join the hosts' records, check them and report")
    join.set_defaults(command=partial(_merge, report))

    for command in (placement, run, join):
        command.add_argument("prepared", type=Path, metavar="PREPARED")
    for command in (placement, run):
        command.add_argument("--hosts", required=True, metavar="A,B,C|@FILE", help="in one order")
    for command in (prepare, run):
        command.add_argument("--bin", type=Path, metavar="DIR", help="the built programs")

    add = run.add_argument
    add("--index", type=int, required=True, help="this host's place in --hosts, from 0")
    add("--start", type=_seconds, required=True, help="the Unix time of the scenario's 0 s")
    add("--out", type=Path, metavar="DIR", required=True, help="for its logs and its record")
    add("--data", type=Path, metavar="DIR", help="for its disk and snapshots, if not --out")
    add("--join-s", type=_seconds, default=15, help="how long before --start the sites start")
    add("--linger-s", type=_seconds, help="how long all goes on after the end, for readers")
    add("--base-port", type=int, default=FIRST_PORT, help="the hubs' ports count up from it")

    add = join.add_argument
    add("records", type=Path, nargs="+", metavar="RECORD", help=".pack files, or folders of them")
    add("--out", type=Path, metavar="DIR", required=True, help="for the reports")
    add("--done", type=Path, metavar="FILE", help="what you did to the network and the power")


def _seconds(text: str) -> float:
    if not 0 <= float(text) < math.inf:
        raise argparse.ArgumentTypeError("give a number of seconds")
    return float(text)


def _prepare(arguments: argparse.Namespace) -> int:
    prepared = Prepared.create(arguments.out, load_scenario(arguments.file, arguments.set))
    issue_credentials(prepared, Programs(arguments.bin))
    _say(f"Copy {arguments.out} to every host. It holds the run's private keys.")
    return 0


def _place(arguments: argparse.Namespace) -> int:
    scenario, hosts = Prepared.open(arguments.prepared).scenario, read_hosts(arguments.hosts)
    for index, (host, share) in enumerate(zip(hosts, place(scenario, len(hosts)), strict=True)):
        _say(f"{index}\t{host}\t{_described(share)}")
    _say("\nLeft to you:")
    for region in scenario.regions:
        link = region.link
        _say(f"{region.name}'s link: {link.mbit_s:g} Mbit/s, {link.loss_percent:g}% loss")
    round_trips_ms = scenario.round_trips_ms()
    for a, b in itertools.combinations(scenario.regions, 2):
        _say(f"{a.name} to {b.name}: round trip {round_trips_ms[a.index, b.index]:.0f} ms")
    for event in left_to_operator(scenario):
        _say(f"at {event.at_s:g} s: {describe(event)}")
    return 0


def _described(share: Share) -> str:
    observer = [share.observed.observer] if share.observed else []
    rank = [f"rank {share.rank}"] if share.rank else []
    return " ".join(share.names + rank + observer) or "nothing"


def _run(arguments: argparse.Namespace) -> int:
    hosts = read_hosts(arguments.hosts)
    if not 0 <= arguments.index < len(hosts):
        raise UsageError(f"--index is {arguments.index}; give 0 to {len(hosts) - 1}")
    options = HostOptions(
        hosts=hosts,
        index=arguments.index,
        start=arguments.start,
        join_s=arguments.join_s,
        linger_s=arguments.linger_s,
        base_port=arguments.base_port,
        out=arguments.out,
        data=arguments.data or arguments.out,
        programs=Programs(arguments.bin),
        say=_say,
    )
    _say(f"Record: {run_host(Prepared.open(arguments.prepared), options)}")
    return 0


def _merge(report: Callable[[RunFolder], int], arguments: argparse.Namespace) -> int:
    merge(Prepared.open(arguments.prepared), arguments.records, arguments.done, arguments.out)
    return report(RunFolder(arguments.out.absolute()))
