"""Runs a scenario from start to end, and leaves its record."""

import json
import shutil
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.errors import RunError, UsageError
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import append_line
from headwater_lab.running import aftermath
from headwater_lab.running.cluster import Cluster
from headwater_lab.running.commands import Commands
from headwater_lab.running.network import Emulator, NoNamespacesError, loopback_places
from headwater_lab.running.process import Programs, raised_priority
from headwater_lab.running.schedule import Say, Schedule
from headwater_lab.running.target import TargetWatch
from headwater_lab.running.watch import Watch
from headwater_lab.scenarios.faults import DOWN, conditions_under
from headwater_lab.scenarios.scenario import Scenario
from headwater_lab.scenarios.scenario_file import NETWORK_EVENTS

TICK_S = 0.05
STALL_S = 2.0
START_S = 90.0
LOOKUP_S = 5.0
LAST_VERSION_S = 15.0


@dataclass(frozen=True)
class RunOptions:
    programs: Programs
    say: Say
    progress_every_s: float = 30
    keep_disks: bool = False
    loopback: bool = False
    stop_at_loss: float | None = None


def run_scenario(scenario: Scenario, folder: RunFolder, options: RunOptions) -> None:
    folder.prepare()
    folder.scenario.write_text(json.dumps(scenario.source, indent=1))
    try:
        with ExitStack() as stack:
            stack.enter_context(raised_priority())
            runtime = tempfile.TemporaryDirectory(prefix="headwater-lab-", dir="/dev/shm")
            runtime_root = Path(stack.enter_context(runtime))
            if emulator := _start_emulator(scenario, folder, options):
                stack.callback(emulator.close)
            places = emulator.places if emulator else loopback_places(scenario)
            commands = Commands(scenario, folder, options.programs, places, runtime_root)
            commands.write_cluster()
            for machine in scenario.machines:
                commands.install_disk(machine)
            cluster = Cluster(commands, emulator)
            stack.callback(cluster.close)
            _Run(commands, cluster, options).play(emulated=emulator is not None)
        aftermath.examine(scenario, folder, options.programs, options.say)
    finally:
        if not options.keep_disks:
            shutil.rmtree(folder.scratch)


def _start_emulator(scenario: Scenario, folder: RunFolder, options: RunOptions) -> Emulator | None:
    try:
        if not options.loopback:
            return Emulator(scenario, folder, options.programs)
        reason = "--loopback was given"
    except NoNamespacesError as error:
        reason = f"no network namespaces: {error}"
    if scenario.lan:
        raise UsageError(
            f"[lan] needs the WAN emulator ({reason}); run where user namespaces are allowed, "
            "or remove it"
        )
    for index, event in enumerate(scenario.events):
        if event.do in NETWORK_EVENTS:
            raise UsageError(
                f'event.{index}.do is "{event.do}", which needs the WAN emulator ({reason}); '
                "run where user namespaces are allowed, or remove the event"
            )
    options.say(f"Running on loopback, with no delay, loss or link counters ({reason}).")
    return None


class _Run:
    def __init__(self, commands: Commands, cluster: Cluster, options: RunOptions) -> None:
        self._commands, self._cluster, self._options = commands, cluster, options
        self._scenario, self._folder = commands.scenario, commands.folder
        self._watch = Watch(self._scenario, self._folder)
        self._schedule = Schedule(self._scenario, self._folder, cluster, self._watch, options.say)

    def play(self, emulated: bool) -> None:
        self._start()
        append_line(self._folder.actions, "begin", emulated=emulated)
        evaluator = aftermath.evaluator(self._scenario.model, self._options.programs, threads=1)
        with TargetWatch(self._options.stop_at_loss, evaluator, self._snapshots) as target:
            self._train(target)
        append_line(self._folder.actions, "end")
        self._look_up_deltas()
        if self._scenario.model.kind == "synthetic" or self._cluster.sites_finished():
            self._await_next_version()
        if self._scenario.model.has_loss:
            self._cluster.stop_observers()
        self._cluster.set_states({machine.name: DOWN for machine in self._scenario.machines})

    def _start(self) -> None:
        scenario, began = self._scenario, time.monotonic()
        self._options.say(f"Starting {len(scenario.regions)} hubs and {len(scenario.sites)} sites.")
        self._cluster.apply(conditions_under(scenario, []))
        self._cluster.start_observers()
        thinnest = min(min(r.budget_mbit_s, r.link.mbit_s) for r in scenario.regions)
        limit_s = START_S + 3 * scenario.model.values * 32 / (thinnest * 1e6)
        while missing := [s.name for s in scenario.sites if s.name not in self._watch.joined]:
            if endings := self._cluster.reap() + self._cluster.failed_observers():
                raise RunError(f"the run did not start: {endings[0]}")
            if time.monotonic() - began > limit_s or self._cluster.sites_finished():
                raise RunError(
                    f"{len(missing)} sites, {missing[0]} among them, had no model after "
                    f"{time.monotonic() - began:.0f} s; see {self._folder.logs}"
                )
            time.sleep(TICK_S)
            self._watch.read_sites()
        self._options.say(f"Every site has its model after {time.monotonic() - began:.1f} s.")

    def _train(self, target: TargetWatch) -> None:
        began = time.monotonic()
        sample_at_s, progress_at_s = 0.0, self._options.progress_every_s
        while (elapsed_s := time.monotonic() - began) < self._scenario.duration_s:
            self._watch.read_observers()
            for ending in self._cluster.reap():
                self._options.say(f"{elapsed_s:5.0f} s  {ending}")
            if failures := self._cluster.failed_observers():
                raise RunError(f"an observer stopped: {failures[0]}")
            if self._cluster.sites_finished():
                return
            self._schedule.advance(elapsed_s)
            if elapsed_s >= sample_at_s:
                sample_at_s += 1
                self._cluster.sample_usage()
                if target.passed():
                    self._options.say(f"{elapsed_s:5.0f} s  the loss is below {target.loss:g}")
                    return
            if elapsed_s >= progress_at_s:
                progress_at_s += self._options.progress_every_s
                self._options.say(f"{elapsed_s:5.0f} s  {self._progress()}")
            time.sleep(TICK_S)
            if (tick_s := time.monotonic() - began - elapsed_s) > STALL_S:
                append_line(self._folder.actions, "stall", seconds=tick_s)

    def _snapshots(self) -> list[Path]:
        return list(aftermath.snapshots_of(self._scenario, self._folder).values())

    def _progress(self) -> str:
        watch = self._watch
        watch.read_sites()
        text = f"version {watch.newest}, leader {self._schedule.leader().name}, {watch.steps} steps"
        loss = watch.training_loss()
        return text if loss is None else f"{text}, training loss {loss:.3f}"

    def _look_up_deltas(self) -> None:
        """Asks the hub that is furthest ahead for the verdicts and the samples of the deltas."""
        self._watch.read_sites()
        versions = self._watch.versions
        if answering := [r for r in versions if self._cluster.hub_runs(r)]:
            deltas = self._folder.scratch / "deltas"
            deltas.write_text("".join(f"{delta}\n" for delta in sorted(self._watch.deltas)))
            region = max(answering, key=lambda region: versions[region])
            append_line(self._folder.actions, "lookup", version=versions[region])
            lookup = self._commands.lookup(region, deltas)
            lookup.start()
            lookup.wait(LOOKUP_S)
            lookup.kill()
            if "samples" in self._scenario.model.options:
                self._commands.list_samples(region, versions[region])

    def _await_next_version(self) -> None:
        """An early acknowledgement shows best just after it. Sites' last work needs it too."""
        self._watch.read_observers()
        newest = self._watch.newest
        period_s = self._scenario.duration_s / max(newest, 1)
        deadline = time.monotonic() + min(LAST_VERSION_S, 2 * period_s)
        while self._watch.newest == newest and time.monotonic() < deadline:
            time.sleep(0.002)
            self._watch.read_observers()
