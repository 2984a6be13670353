"""The network that a run's regions live in: the WAN emulator, or plain loopback."""

import json
import subprocess
import threading
from dataclasses import dataclass

from headwater_lab.errors import RunError
from headwater_lab.folder import RunFolder
from headwater_lab.ports import reserve_ports
from headwater_lab.process import Programs, command_line, flags, last_words
from headwater_lab.scenario import Link, Scenario

HUB_PORT = 7400
SITE_PORT = 7401


@dataclass(frozen=True)
class Place:
    """Where one region's processes run."""

    hub_address: str
    site_address: str
    enter: tuple[str, ...] = ()  # Put before a command, runs it there.


class NoNamespacesError(Exception):
    """The emulator can't run on this machine."""


class Emulator:
    """A running `headwater-wan`, whose counters go to the record."""

    def __init__(self, scenario: Scenario, folder: RunFolder, programs: Programs) -> None:
        options = flags(regions=len(scenario.regions), seed=scenario.seed, mtu=scenario.mtu)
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
        self.places = [
            Place(f"{r['address']}:{HUB_PORT}", f"127.0.0.1:{SITE_PORT}", tuple(r["enter"]))
            for r in greeting["regions"]
        ]
        self._copier = threading.Thread(target=self._copy_counters, args=(folder,), daemon=True)
        self._copier.start()
        for (a, b), ms in scenario.round_trips_ms().items():
            self._order(rtt={"a": a, "b": b, "ms": ms})

    def set_link(self, region: int, link: Link) -> None:
        self._order(link={"region": region, **vars(link)})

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


def loopback_places(count: int) -> list[Place]:
    ports = iter(reserve_ports(2 * count))
    return [Place(f"127.0.0.1:{next(ports)}", f"127.0.0.1:{next(ports)}") for _ in range(count)]
