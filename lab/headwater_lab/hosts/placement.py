"""Which process runs on which host. Every host works out the same answer."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.errors import UsageError
from headwater_lab.running.network import PORTS_PER_MACHINE, Place, Places
from headwater_lab.scenarios.scenario import Machine, Region, Scenario, Site
from headwater_lab.scenarios.table import shown

MOST_HOSTS = 4096
MOST_LIST_BYTES = 1 << 20
LAST_PORT = 65_535


def read_hosts(text: str) -> list[str]:
    """`text` is names with commas between, or @FILE with one a line."""
    if text.startswith("@"):
        text = _names_in(Path(text[1:]))
    hosts = text.replace(",", " ").split()
    if not 1 <= len(hosts) <= MOST_HOSTS:
        raise UsageError(f"--hosts: give 1 to {MOST_HOSTS} names, such as a,b,c or @hosts.txt")
    for host in hosts:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,252}", host):
            raise UsageError(f"--hosts: {shown(host)} is no name or IPv4 address; give no port")
    return hosts


def _names_in(path: Path) -> str:
    try:
        with path.open(encoding="utf-8-sig", errors="replace") as file:
            text = file.read(MOST_LIST_BYTES + 1)
    except OSError as error:
        raise UsageError(f"--hosts @{path}: {error.strerror}; give a file of names") from None
    if len(text) > MOST_LIST_BYTES:
        raise UsageError(f"--hosts @{path}: it is over 1 MiB; give a file of names")
    lines = [line for row in text.splitlines() if (line := row.partition("#")[0].strip())]
    # A second column, as in /etc/hosts, would count each machine twice.
    for line in lines:
        if len(lines) > 1 and len(line.replace(",", " ").split()) > 1:
            raise UsageError(f"--hosts @{path}: {shown(line)} has several names; give one a line")
    return " ".join(lines)


@dataclass(frozen=True)
class Share:
    """What one host runs."""

    machine: Machine | None
    sites: list[Site]
    rank: int = 0  # Of its sites. The ranks of one are on consecutive hosts.

    @property
    def observed(self) -> Region | None:
        """A hub's last machine is a spare if it has any, so it has time for the observer."""
        last = self.machine and self.machine == self.machine.region.machines[-1]
        return self.machine.region if self.machine and last else None

    @property
    def names(self) -> list[str]:
        return [process.name for process in (self.machine, *self.sites) if process]


def places_on(scenario: Scenario, hosts: Sequence[str], base_port: int, own: int = 0) -> Places:
    """As host `own` needs them. Each machine has ports of its own, so that a list may name one
    host twice, and so has each site of several ranks."""
    ranks, hub_ports = scenario.model.ranks, PORTS_PER_MACHINE * len(scenario.machines)
    highest = LAST_PORT + 1 - hub_ports - (len(scenario.sites) if ranks > 1 else 0)
    if not 1 <= base_port <= highest:
        raise UsageError(f"--base-port is {base_port}; give 1 to {highest}")
    places = {}
    for index, machine in enumerate(scenario.machines):
        first = base_port + PORTS_PER_MACHINE * index
        ports = range(first, first + PORTS_PER_MACHINE)
        places[machine] = Place(*(f"{hosts[index]}:{port}" for port in ports))
    slot, rank = divmod(own - len(scenario.machines), ranks)
    if ranks == 1 or slot < 0:
        return Places(places)
    meeting: dict[str, str | int] = {
        "first_rank_host": hosts[own - rank],
        "first_rank_port": base_port + hub_ports + slot,
    }
    return Places(places, rank={"rank": rank, "ranks": ranks, **meeting})


def place(scenario: Scenario, hosts: int) -> list[Share]:
    machines = scenario.machines
    if hosts < len(machines):
        raise UsageError(
            f"--hosts: the hubs have {len(machines)} stripes and spares, which need a host each, "
            f"but the list has {hosts}; add hosts, or name one twice"
        )
    shares = [Share(machine, []) for machine in machines]
    if (ranks := scenario.model.ranks) > 1:
        if hosts != (needed := len(machines) + ranks * len(scenario.sites)):
            raise UsageError(
                f"--hosts: each stripe, spare and rank needs a host, so give {needed} and not "
                f"{hosts}; you may name one twice"
            )
        return shares + [Share(None, [s], rank) for s in scenario.sites for rank in range(ranks)]
    shares += [Share(None, []) for _ in range(hosts - len(machines))]
    groups = {r: sites for r in scenario.regions if (sites := scenario.sites_of(r))}
    free = range(len(machines), hosts)
    rooms = _deal(free, [len(sites) for sites in groups.values()])
    for (region, sites), room in zip(groups.items(), rooms, strict=True):
        own = room or [machines.index(machine) for machine in region.machines]
        for site in sites:
            shares[own[site.number % len(own)]].sites.append(site)
    return shares


def _deal(hosts: range, sites: Sequence[int]) -> list[range]:
    """Consecutive hosts for each region, so that the fullest has as few sites as can be."""
    counts = [0] * len(sites)
    for _ in range(min(len(hosts), sum(sites))):
        counts[max(range(len(sites)), key=lambda i: sites[i] / (counts[i] or 1e-9))] += 1
    return [hosts[sum(counts[:i]) : sum(counts[: i + 1])] for i in range(len(sites))]
