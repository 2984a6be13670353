"""One host's part of a run, from its processes' start to its packed record."""

import hashlib
import math
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path

from headwater_lab.errors import UsageError
from headwater_lab.hosts.folders import HostFolder, Prepared
from headwater_lab.hosts.meters import metering
from headwater_lab.hosts.packs import Pack
from headwater_lab.hosts.placement import Share, place, places_on
from headwater_lab.records.lines import append_line, read_lines
from headwater_lab.records.record import delta_parts, only
from headwater_lab.running import aftermath
from headwater_lab.running.cluster import Cluster
from headwater_lab.running.commands import Commands
from headwater_lab.running.network import FIRST_PORT
from headwater_lab.running.process import Programs, raised_priority
from headwater_lab.running.runner import LOOKUP_S, STALL_S, TICK_S
from headwater_lab.running.schedule import Say, Schedule
from headwater_lab.running.watch import Watch
from headwater_lab.scenarios.faults import DOWN, RUNNING
from headwater_lab.scenarios.scenario import Event, Region, Scenario
from headwater_lab.scenarios.scenario_file import NETWORK_EVENTS

LONGEST_WAIT_S = 86_400
# After the end, hubs stay up for the look-ups and for a last snapshot at this rate.
SNAPSHOT_VALUES_PER_S = 25e6


@dataclass(frozen=True)
class HostOptions:
    hosts: list[str]
    index: int
    start: float  # Unix time.
    join_s: float
    linger_s: float | None
    base_port: int
    out: Path
    data: Path
    programs: Programs
    say: Say


def issue_credentials(prepared: Prepared, programs: Programs) -> None:
    """They name no address, so they serve on any hosts."""
    scenario, folder = prepared.scenario, prepared.folder
    places = places_on(scenario, ["127.0.0.1"] * len(scenario.machines), FIRST_PORT)
    Commands(scenario, folder, programs, places, folder.scratch).write_cluster()


def run_host(prepared: Prepared, options: HostOptions) -> Path:
    scenario, hosts = prepared.scenario, options.hosts
    share = place(scenario, len(hosts))[options.index]
    places = places_on(scenario, hosts, options.base_port, options.index)
    plan = hashlib.sha256(repr((hosts, options.start)).encode()).hexdigest()
    run = f"{prepared.identity}-{plan[:16]}"
    folder = HostFolder.open(options.out, options.data, options.index, run)
    late_s = time.time() - options.start
    if not folder.life and not -LONGEST_WAIT_S < late_s < scenario.duration_s:
        folder.record.rmdir()
        raise UsageError(f"--start is {-late_s:+.0f} s from now; give a Unix time that is soon")
    start = time.monotonic() - late_s
    append_line(folder.actions, "clock", start=start)
    shutil.copytree(prepared.folder.cluster, folder.cluster, dirs_exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="headwater-lab-", dir="/dev/shm") as runtime:
        commands = Commands(scenario, folder, options.programs, places, Path(runtime))
        if share.machine:
            commands.write_cluster()
            if not any(only(read_lines(life.actions), "process") for life in folder.lives):
                commands.install_disk(share.machine)
        _Life(commands, folder, share, start, options).play()
    append_line(folder.actions, "stopped")
    aftermath.examine(scenario, folder, options.programs, options.say)
    pack = Pack.of(folder, run, options.index, len(hosts), scenario.duration_s)
    shutil.rmtree(folder.scratch)
    return pack.write(options.out)


def _events_from(scenario: Scenario, now_s: float) -> Iterator[Event]:
    """For a host that comes back in mid-run, an event that has begun only holds processes down."""
    for event in scenario.events:
        if event.do in NETWORK_EVENTS or event.at_s + (event.for_s or math.inf) < now_s:
            continue
        if event.at_s >= now_s:
            yield event
        elif targets := tuple(target for target in event.targets if target != "leader"):
            do = "kill" if event.do in ("wipe", "old_disk") else event.do
            yield replace(event, do=do, targets=targets)


class _Life:
    def __init__(
        self,
        commands: Commands,
        folder: HostFolder,
        share: Share,
        start: float,
        options: HostOptions,
    ) -> None:
        self._commands, self._folder, self._share = commands, folder, share
        self._scenario, self._start, self._options = commands.scenario, start, options
        mine = {*share.names, *([share.observed.observer] if share.observed else [])}
        self._cluster = Cluster(commands, None, mine.__contains__)
        self._watch = Watch(self._scenario, folder)

    def play(self) -> None:
        machine, cluster, duration_s = self._share.machine, self._cluster, self._scenario.duration_s
        usual_s = LOOKUP_S + self._scenario.model.values / SNAPSHOT_VALUES_PER_S
        stop_s = duration_s + (self._options.linger_s or usual_s)
        if self._now_s() > duration_s:
            return
        with ExitStack() as stack:
            # A hub that has its host to itself would only starve the host's own services.
            if self._share.sites:
                stack.enter_context(raised_priority())
            stack.enter_context(metering(self._folder, self._hub_ports(), self._hub_pid))
            stack.callback(cluster.close)
            if machine:
                cluster.set_states({machine.name: RUNNING})
                self._observe(machine.region, stack)
            self._sleep_until(-self._options.join_s)
            self._train()
            if self._share.observed:
                self._look_up_deltas(self._share.observed)
                cluster.stop_observers(stop_s - self._now_s())
            self._sleep_until(stop_s)
            cluster.set_states(dict.fromkeys(self._share.names, DOWN))

    def _now_s(self) -> float:
        return time.monotonic() - self._start

    def _sleep_until(self, at_s: float) -> None:
        time.sleep(max(0, at_s - self._now_s()))

    def _hub_ports(self) -> set[int]:
        places = self._commands.places.machines.values() if self._share.machine else ()
        return {int(place.hub_address.rpartition(":")[2]) for place in places}

    def _hub_pid(self) -> int | None:
        return self._cluster.pid(self._share.machine.name) if self._share.machine else None

    def _observe(self, region: Region, stack: ExitStack) -> None:
        """A machine without the hub's observer needs one of its own to know who leads."""
        self._cluster.start_observers()
        if not self._share.observed and any("leader" in e.targets for e in self._scenario.events):
            scout = self._commands.observer(region, snapshots=False)
            stack.callback(scout.kill)
            scout.start()

    def _train(self) -> None:
        cluster, say = self._cluster, self._options.say
        for copy in self._folder.scratch.glob("old-hub*"):
            shutil.rmtree(copy)
        events = _events_from(self._scenario, self._now_s() if self._folder.life else -math.inf)
        scenario = replace(self._scenario, events=tuple(events))
        schedule = Schedule(scenario, self._folder, cluster, self._watch, say)
        sampled_s = -math.inf
        while (now_s := self._now_s()) < scenario.duration_s:
            if self._share.machine:
                self._watch.read_observers()
            for ending in cluster.reap():
                say(f"{now_s:5.0f} s  {ending}")
            schedule.advance(now_s)
            if now_s >= sampled_s + 1:
                sampled_s = now_s
                cluster.sample_usage()
            time.sleep(TICK_S)
            if (tick_s := self._now_s() - now_s) > STALL_S:
                append_line(self._folder.actions, "stall", seconds=tick_s)
        for words in cluster.failed_observers():
            say(f"The observer stopped early: {words}")

    def _look_up_deltas(self, region: Region) -> None:
        """The sites' receipts are on other hosts. Those that the ledger lacks come next in line."""
        self._watch.read_observers()
        if region not in self._watch.versions:
            return
        entries = only(read_lines(self._folder.observer_record(region)), "entry")
        judged = {delta_parts(line["delta"]) for entry in entries for line in entry["judgements"]}
        deltas = sorted(judged | {(*delta[:2], delta[2] + 1) for delta in judged})
        file = self._folder.scratch / "deltas"
        file.write_text("".join("/".join(map(str, delta)) + "\n" for delta in deltas))
        append_line(self._folder.actions, "lookup", version=self._watch.versions[region])
        lookup = self._commands.lookup(region, file)
        lookup.start()
        lookup.wait(LOOKUP_S / 2)
        lookup.kill()
        if "samples" in self._scenario.model.options:
            self._commands.list_samples(region, self._watch.versions[region])
