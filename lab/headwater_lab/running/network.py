"""The network that a run's regions live in: the WAN emulator, or plain loopback."""

import json
import subprocess
import threading
from dataclasses import dataclass, field
from typing import Any

from headwater_lab.errors import RunError
from headwater_lab.records.folder import RunFolder
from headwater_lab.running.ports import reserve_ports
from headwater_lab.running.process import Programs, command_line, flags, last_words
from headwater_lab.scenarios.scenario import Link, Machine, Scenario

FIRST_PORT = 7400
PORTS_PER_MACHINE = 3

Enter = tuple[str, ...]  # Put before a command, runs it in a namespace.


@dataclass(frozen=True)
class Place:
    """The addresses of one machine of a hub."""

    hub_address: str
    site_address: str
    peer_address: str


@dataclass(frozen=True)
class Places:
    machines: dict[Machine, Place]
    enter: dict[str, Enter] = field(default_factory=dict)  # By the name of a process.
    rank: dict[str, str | int] = field(default_factory=dict)  # Flags, if sites have several.


class NoNamespacesError(Exception):
    """The emulator can't run on this machine."""


class Emulator:
    """A running `headwater-wan`, whose counters go to the record."""

    def __init__(self, scenario: Scenario, folder: RunFolder, programs: Programs) -> None:
        options = flags(regions=len(scenario.regions), seed=scenario.seed, mtu=scenario.mtu)
        if lan := scenario.lan:
            options += flags(lan_rtt_ms=lan.rtt_ms, lan_mtu=lan.mtu, lan_hub=lan.hub)
            rates = (region.lan_mbit_s or lan.mbit_s for region in scenario.regions)
            options += ["--lan-mbit-s", *map(str, rates)]
            options += ["--machines", *(str(len(region.machines)) for region in scenario.regions)]
            options += ["--sites", *(str(len(scenario.sites_of(r))) for r in scenario.regions)]
        self._log = folder.log("wan")
        with self._log.open("ab") as log:
            self._child = subprocess.Popen(
                command_line([programs["headwater-wan"], *options]),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                bufsize=1,
                text=True,
                process_group=0,
            )
        assert self._child.stdin and self._child.stdout
        self._orders, self._counters = self._child.stdin, self._child.stdout
        greeting = json.loads(self._counters.readline() or "{}")
        if not greeting.get("ready"):
            self._child.communicate()
            raise NoNamespacesError(greeting.get("error") or last_words(self._log))
        self.places = _emulated_places(scenario, greeting["regions"])
        self._copier = threading.Thread(target=self._copy_counters, args=(folder,), daemon=True)
        self._copier.start()
        self._round_trips_ms = scenario.round_trips_ms()
        self._detours_ms = [0.0] * len(scenario.regions)
        for (a, b), ms in self._round_trips_ms.items():
            self._order(rtt={"a": a, "b": b, "ms": ms})

    def set_link(self, region: int, link: Link) -> None:
        self._order(
            link={"region": region, "mbit_s": link.mbit_s, "loss_percent": link.loss_percent}
        )
        if self._detours_ms[region] == link.detour_ms:
            return
        self._detours_ms[region] = link.detour_ms
        for (a, b), ms in self._round_trips_ms.items():
            if region in (a, b):
                self._order(
                    rtt={"a": a, "b": b, "ms": ms + self._detours_ms[a] + self._detours_ms[b]}
                )

    def set_cuts(self, cuts: list[tuple[int, int]]) -> None:
        self._order(cuts=cuts)

    def check_running(self) -> None:
        if self._child.poll() is not None:
            raise RunError(f"the WAN emulator stopped: {last_words(self._log)}")

    def close(self) -> None:
        self._child.kill()
        self._child.wait()
        self._copier.join()
        self._orders.close()
        self._counters.close()

    def _order(self, **order: object) -> None:
        self.check_running()
        self._orders.write(json.dumps(order) + "\n")

    def _copy_counters(self, folder: RunFolder) -> None:
        with folder.wan.open("w") as record:
            record.writelines(self._counters)


def _emulated_places(scenario: Scenario, namespaces: list[dict[str, Any]]) -> Places:
    """Without a LAN, a region's processes share its namespace."""
    places = Places({})
    for region, shared in zip(scenario.regions, namespaces, strict=True):
        places.enter[region.observer] = tuple(shared["enter"])
        for site in scenario.sites_of(region):
            host = shared["sites"][site.number] if scenario.lan else shared
            places.enter[site.name] = tuple(host["enter"])
        for machine in region.machines:
            host = shared["machines"][machine.index] if scenario.lan else shared
            places.enter[machine.name] = tuple(host["enter"])
            port = FIRST_PORT + PORTS_PER_MACHINE * machine.index
            near = host.get("lan_address", "127.0.0.1")
            places.machines[machine] = Place(
                f"{host['address']}:{port}", f"{near}:{port + 1}", f"{near}:{port + 2}"
            )
    return places


def loopback_places(scenario: Scenario) -> Places:
    def place() -> Place:
        return Place(*(f"127.0.0.1:{port}" for port in reserve_ports(PORTS_PER_MACHINE)))

    return Places({machine: place() for machine in scenario.machines})
