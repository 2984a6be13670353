"""The cluster file and the command line of each process of a run."""

import math
import os
import shutil
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.errors import RunError, UsageError
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import append_line
from headwater_lab.running.network import Places
from headwater_lab.running.process import (
    YIELDING,
    Argument,
    Process,
    Programs,
    call,
    command_line,
    flags,
)
from headwater_lab.scenarios.scenario import BLOCK_VALUES, Machine, Region, Scenario, Site
from headwater_lab.scenarios.toml_text import toml_of

SMALL_MODEL_VALUES = 2_000_000
OBSERVER = "observer"


@dataclass(frozen=True)
class Commands:
    scenario: Scenario
    folder: RunFolder
    programs: Programs
    places: Places
    runtime_root: Path  # In memory.

    def runtime(self, machine: Machine) -> Path:
        return self.runtime_root / f"{machine.region.name}.{machine.index}"

    def site_state(self, site: Site) -> Path:
        return self.folder.scratch / f"state-{site.slot}"

    def site_control(self, site: Site) -> Path:
        return self.folder.scratch / f"control-{site.slot}"

    def write_cluster(self) -> None:
        """Writes the cluster file and makes the credentials and the first disks."""
        model = self.scenario.model
        for key, words in (("command", model.command), ("evaluate", model.evaluate)):
            if words and not shutil.which(words[0]):
                raise UsageError(f"model.{key}: found no program {words[0]}; give its path")
        headwater, cluster = self.programs["headwater"], self.folder.cluster
        (cluster / "cluster.toml").write_text(cluster_file(self.scenario, self.places))
        result = call([headwater, "init", cluster])
        if result.returncode:
            raise UsageError(f"the hubs refuse this scenario: {result.stderr.strip()}")
        holders = [(site.region, site.member) for site in self.scenario.sites]
        for region, name in [*holders, *((region, OBSERVER) for region in self.scenario.regions)]:
            if not self.folder.credentials(region, name).exists():
                self._operate("issue", *flags(region=region.name, site=name))
        if (cluster / "permit-to-begin").exists():
            self._operate("begin", "--offline")

    def _operate(self, verb: str, *options: Argument) -> None:
        result = call([self.programs["headwater"], verb, self.folder.cluster, *options])
        if result.returncode:
            raise RunError(f"`headwater {verb}` failed: {result.stderr.strip()}")

    def install_disk(self, machine: Machine) -> None:
        """A spare starts with nothing."""
        if not machine.is_spare:
            name = machine.region.name + (f"@{machine.index}" if machine.index else "")
            first = self.folder.cluster / "data" / name
            shutil.copytree(first, self.folder.disk(machine), dirs_exist_ok=True)

    def hub(self, machine: Machine) -> Process:
        options = flags(region=machine.region.name, data=self.folder.disk(machine))
        if machine.is_spare:
            options += flags(spare=machine.index - self.scenario.stripes)
        elif machine.index:
            options += flags(stripe=machine.index)
        options += flags(runtime=self.runtime(machine))
        command: list[Argument] = [self.programs["headwater"], "serve", self.folder.cluster]
        if rate := self.scenario.disk_mb_s:
            disk = f"LD_PRELOAD={self.programs['headwater-disk.so']}"
            command = ["env", disk, f"HEADWATER_LAB_DISK_MB_S={rate}", *command]
        return self._process(machine.name, [*command, *options])

    def observer(self, region: Region, snapshots: bool = True) -> Process:
        options = flags(record=self.folder.observer_record(region), poll_ms=40)
        options += self._snapshots(region) if snapshots else []
        command = [*self._client("headwater-observer", region), *options]
        return self._process(region.observer, command)

    def lookup(self, region: Region, deltas: Path) -> Process:
        options = flags(record=self.folder.lookups, lookup=deltas)
        command = [*self._client("headwater-observer", region), *options]
        return self._process(region.observer, command)

    def list_samples(self, region: Region, version: int) -> None:
        """Records where the data stands at that version, and what went into each up to it."""
        command: list[Argument] = [*self.places.enter.get(region.observer, ())]
        command += [self.programs["headwater"], "data", self.folder.cluster, "--json"]
        command += flags(region=region.name, to=version, timeout_s=5)
        answers = call(command), call([*command, "--from=0", "--samples"])
        if failures := [answer.stderr.strip() for answer in answers if answer.returncode]:
            append_line(self.folder.actions, "unlisted", detail=failures[0])
        else:
            self.folder.data.write_text("".join(answer.stdout for answer in answers))

    def restore(self, region: Region, version: int) -> Process:
        command: list[Argument] = [
            self.programs["headwater"],
            "restore",
            self.folder.cluster,
            str(version),
        ]
        return self._process(region.observer, [*command, *flags(region=region.name, wait_s=10)])

    def backup(self, region: Region, for_s: float | None) -> Process:
        """It is killed after `for_s`."""
        command: list[Argument] = ["timeout", "--signal=KILL", str(for_s)] if for_s else []
        command += [self.programs["headwater"], "backup", self.folder.cluster]
        command += [self.folder.backups(region), *flags(region=region.name)]
        enter = self.places.enter.get(region.observer, ())
        return Process(command_line(command, enter), self.folder.backup_log(region), {})

    def change_voters(self, do: str, region: Region) -> Process:
        command: list[Argument] = [self.programs["headwater"], do, self.folder.cluster]
        command += flags(region=region.name, timeout_s=5)
        enter = self.places.enter.get(self.scenario.regions[0].observer, ())
        return Process(command_line(command, enter), self.folder.log("voters"), {})

    def site(self, site: Site) -> Process:
        scenario, model = self.scenario, self.scenario.model
        settings: dict[str, Argument] = {
            "seed": scenario.seed,
            "index": site.slot,
            "sites": len(scenario.sites),
            "region_index": site.region.index,
            "regions": len(scenario.regions),
            "data_skew": site.region.data_skew,
            "step_ms": site.step_ms,
        }
        if model.lr_decay:
            typical_ms = sorted(s.step_ms for s in scenario.sites)[len(scenario.sites) // 2]
            settings["decay_steps"] = math.ceil(scenario.duration_s * 1000 / typical_ms)
        if model.kind == "script":
            return self._script(site, settings)
        settings |= {
            "kind": model.kind,
            "values": model.values,
            "name": site.member,
            "record": self.folder.site_record(site),
            "state": self.site_state(site),
            "control": self.site_control(site),
        }
        if model.kind == "synthetic":
            settings |= {"marks": self._marks_per_site(), "stripes": scenario.stripes}
            settings |= self.places.rank
        command = self._client("headwater-site", site.region, site.member)
        return self._process(site.name, [*command, *flags(**settings | model.options)])

    def _script(self, site: Site, settings: Mapping[str, Argument]) -> Process:
        model = self.scenario.model
        environment = {f"HEADWATER_LAB_{key.upper()}": str(v) for key, v in settings.items()}
        environment["HEADWATER_HUB"] = self._site_address(site.region)
        environment["HEADWATER_CREDENTIALS"] = str(
            self.folder.credentials(site.region, site.member)
        )
        environment["HEADWATER_SITE"] = site.member
        environment["OMP_NUM_THREADS"] = os.environ.get("OMP_NUM_THREADS", "1")
        environment["HEADWATER_RECORD"] = str(self.folder.site_record(site))
        command: list[Argument] = [*model.command, *flags(**model.options)]
        return self._process(site.name, command, environment=environment)

    def _marks_per_site(self) -> int:
        """Enough for every step of the run if half the model has room, in whole blocks."""
        scenario = self.scenario
        steps = (scenario.duration_s + 20) * 1000 / min(site.step_ms for site in scenario.sites)
        room = scenario.model.values / 2 / scenario.stripes / len(scenario.sites)
        return BLOCK_VALUES * min(math.ceil(steps / BLOCK_VALUES), int(room / BLOCK_VALUES))

    def _snapshots(self, region: Region) -> list[str]:
        if region not in _on_fastest_lans(self.scenario):
            return []
        model = self.scenario.model
        options = flags(snapshots=self.folder.snapshots(region))
        if model.kind == "synthetic":
            options += flags(snapshot_tensor="marks")
            if model.values <= SMALL_MODEL_VALUES:
                return options
        elif not model.has_loss:
            return []
        if region not in _calmest_regions(self.scenario):
            return []
        only_last = model.kind == "synthetic" and model.snapshots == 1
        every_s = -1 if only_last else self.scenario.duration_s / model.snapshots
        return options + flags(snapshot_every_s=every_s)

    def _site_address(self, region: Region) -> str:
        """A client that is given every machine's address finds the head, wherever it has moved."""
        return ",".join(self.places.machines[machine].site_address for machine in region.machines)

    def _client(self, program: str, region: Region, name: str = OBSERVER) -> list[Argument]:
        address = self._site_address(region)
        credentials = self.folder.credentials(region, name)
        return [self.programs[program], *flags(hub=address, credentials=credentials)]

    def _process(
        self,
        name: str,
        command: list[Argument],
        environment: Mapping[str, str] | None = None,
    ) -> Process:
        enter = (*(YIELDING if name.startswith("site:") else ()), *self.places.enter.get(name, ()))
        return Process(command_line(command, enter), self.folder.log(name), environment or {})


def cluster_file(scenario: Scenario, places: Places) -> str:
    promises = {"max_staleness": scenario.max_staleness, "silence_s": scenario.silence_s}
    regions = [
        {
            "name": region.name,
            "replica": region.replica,
            "budget_mbit_s": region.budget_mbit_s,
            "machine": [vars(places.machines[machine]) for machine in region.machines],
        }
        for region in scenario.regions
    ]
    run = f"lab-{scenario.seed}"
    return toml_of({"run": run, "promises": promises, "hub": scenario.hub, "region": regions})


def _on_fastest_lans(scenario: Scenario) -> list[Region]:
    """A snapshot takes the whole model over its hub's link, and would crowd out a thin LAN."""
    usual = scenario.lan.mbit_s if scenario.lan else 0
    fastest = max(region.lan_mbit_s or usual for region in scenario.regions)
    return [region for region in scenario.regions if (region.lan_mbit_s or usual) == fastest]


def _calmest_regions(scenario: Scenario) -> list[Region]:
    """Where to take large snapshots: one region, or two if an event could take any hub away."""
    targets = [target for event in scenario.events for target in event.targets]
    hit = [
        target.partition(":")[2].partition("/")[0]
        for target in targets
        if not target.startswith("site:")
    ]
    calmest = sorted(reversed(_on_fastest_lans(scenario)), key=lambda r: hit.count(r.name))
    return calmest[: 2 if "leader" in targets or calmest[0].name in hit else 1]
