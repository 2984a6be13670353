"""Applies a scenario's events to a cluster as their times come."""

import math
import random
from collections.abc import Callable
from pathlib import Path
from textwrap import shorten

from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import append_line
from headwater_lab.running.cluster import Cluster
from headwater_lab.running.watch import Watch
from headwater_lab.scenarios.faults import DOWN, Fault, conditions_under, resolve
from headwater_lab.scenarios.scenario import Event, Region, Scenario

Say = Callable[[str], None]


class Schedule:
    def __init__(
        self, scenario: Scenario, folder: RunFolder, cluster: Cluster, watch: Watch, say: Say
    ) -> None:
        self._scenario, self._folder = scenario, folder
        self._cluster, self._watch, self._say = cluster, watch, say
        self._waiting = sorted(enumerate(scenario.events), key=lambda pair: pair[1].at_s)
        self._uncopied = {i: event for i, event in self._waiting if event.do == "old_disk"}
        self._faults: list[Fault] = []

    def advance(self, elapsed_s: float) -> None:
        for index, event in list(self._uncopied.items()):
            if elapsed_s >= event.at_s - event.age_s:
                self._copy_disks(index, self._uncopied.pop(index))
        self._faults = [fault for fault in self._faults if elapsed_s < _end_s(fault.event)]
        while self._waiting and elapsed_s >= self._waiting[0][1].at_s:
            self._begin(*self._waiting.pop(0), elapsed_s)
        self._cluster.apply(conditions_under(self._scenario, self._faults))

    def leader(self) -> Region:
        return self._watch.leader(self._cluster.hub_runs)

    def _begin(self, index: int, event: Event, elapsed_s: float) -> None:
        fault = resolve(self._scenario, event, self.leader())
        self._faults.append(fault)
        named = (f"leader ({self.leader().name})" if t == "leader" else t for t in event.targets)
        text = f"{event.do} {shorten(', '.join(named), 100, placeholder=' and more')}"
        if event.do not in ("rot", "restore", "backup", "promote", "demote"):
            text += " for good" if event.for_s is None else f" for {event.for_s:g} s"
        self._say(f"{elapsed_s:5.0f} s  {text}")
        append_line(self._folder.actions, "fault", text=text)
        if event.do == "rot":
            for name in fault.processes:
                self._cluster.rot_disk(name, random.Random(f"{self._scenario.seed} {index} {name}"))
        if event.do == "restore" and fault.regions:
            self._cluster.restore(self._scenario.regions[fault.regions[0]], self._watch.newest)
        if event.do == "backup":
            for region in fault.regions:
                self._cluster.back_up(self._scenario.regions[region], event.for_s)
        if event.do in ("promote", "demote"):
            for region in fault.regions:
                self._cluster.change_voters(event.do, self._scenario.regions[region])
        if event.do in ("wipe", "old_disk"):
            self._cluster.set_states(dict.fromkeys(fault.processes, DOWN))
            for name in fault.processes:
                copy = self._copy_path(index, name) if event.do == "old_disk" else None
                self._cluster.replace_disk(name, copy)

    def _copy_disks(self, index: int, event: Event) -> None:
        """Any replica may lead by the time that the event comes."""
        faults = [resolve(self._scenario, event, leader) for leader in self._scenario.ever_voting]
        for name in sorted({name for fault in faults for name in fault.processes}):
            self._cluster.copy_disk(name, self._copy_path(index, name))

    def _copy_path(self, index: int, name: str) -> Path:
        return self._folder.scratch / f"old-{index}-{name.replace('/', '.')}"


def _end_s(event: Event) -> float:
    return math.inf if event.for_s is None else event.at_s + event.for_s
