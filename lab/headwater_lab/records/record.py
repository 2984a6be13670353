"""A finished run's raw record, and the plain facts that follow from it."""

import array
import json
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from headwater_lab.errors import UsageError
from headwater_lab.records import spans
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.history import History
from headwater_lab.records.hub_states import hub_lines
from headwater_lab.records.lines import Line, read_lines
from headwater_lab.scenarios.faults import DOWN
from headwater_lab.scenarios.scenario import Region, Scenario, Site
from headwater_lab.scenarios.scenario_file import parse_scenario

OBSERVER_TIMEOUT_S = 3.0


def only(lines: Iterable[Line], *events: str) -> list[Line]:
    return [line for line in lines if line["event"] in events]


def delta_parts(delta: str) -> tuple[int, int, int]:
    """Region, incarnation and sequence."""
    region, incarnation, sequence = map(int, delta.split("/"))
    return region, incarnation, sequence


@dataclass
class Update:
    site: Site
    sent: Line | None  # None for the steps that were never sent.
    steps: list[Line]
    receipts: list[Line] = field(default_factory=list)
    fates: list[Line] = field(default_factory=list)

    @property
    def delta(self) -> str | None:
        return self.receipts[0]["delta"] if self.receipts else None


@dataclass(frozen=True)
class Judgement:
    line: Line
    entry: Line
    parent: int  # The newest version before its entry.

    @property
    def applied(self) -> bool:
        return bool(self.line["verdict"] == "applied")


class Snapshot(NamedTuple):
    marks: Sequence[float]
    matrices: Sequence[float]


@dataclass
class Record:
    scenario: Scenario
    actions: list[Line]  # What the lab did, and what it found afterwards.
    sites: dict[Site, list[Line]]
    observers: dict[Region, list[Line]]
    lookups: list[Line]
    wan: list[Line]
    marks: list[float]  # The last snapshot's, with one copy for each stripe.
    matrices: list[float]  # The marked matrix, likewise.
    earlier: dict[int, Snapshot]  # By version.
    data: list[Line]  # What `headwater data` said at the end: of each set, and of each delta.

    @staticmethod
    def load(folder: RunFolder) -> "Record":
        actions = read_lines(folder.actions)
        if not only(actions, "end"):
            raise UsageError(f"{folder.root} holds no finished run; give the --out of one")
        scenario = parse_scenario(json.loads(folder.scenario.read_text()))
        sites = {site: _site_lines(folder.site_record(site)) for site in scenario.sites}
        last = _marked(folder.marks, scenario.stripes, sites)
        return Record(
            scenario,
            actions,
            sites,
            {region: read_lines(folder.observer_record(region)) for region in scenario.regions},
            read_lines(folder.lookups),
            read_lines(folder.wan),
            list(last.marks),
            list(last.matrices),
            {
                int(file.stem): _marked(file, scenario.stripes, sites)
                for file in folder.earlier_marks.glob("*.f32")
            },
            read_lines(folder.data),
        )

    @cached_property
    def begin(self) -> float:
        return float(only(self.actions, "begin")[0]["t"])

    @cached_property
    def end(self) -> float:
        return float(only(self.actions, "end")[0]["t"])

    @cached_property
    def history(self) -> History:
        leaving = [
            line | {"event": "process", "name": site.name, "state": "leaving"}
            for site, lines in self.sites.items()
            for line in only(lines, "leaving")
        ]
        run = (self.begin, self.end)
        hubs = hub_lines(self.scenario, _in_order(self.actions), run)
        return History(self.scenario, _in_order([*self.actions, *leaving, *hubs]), run)

    def disk_losses(self, region: Region) -> list[float]:
        """When its hub lost a disk. With spares it may have done so whenever it stopped answering
        while a machine was in trouble, since a spare takes over with an empty one."""
        if region.spares:
            outages = [
                (a, b + OBSERVER_TIMEOUT_S) for a, b in self.history.in_state(region.hub, DOWN)
            ]
            silences = (line["t"] for line in only(self.observers[region], "down"))
            return [t for t in silences if spans.covers(outages, t, t)]
        names = {machine.name for machine in region.machines}
        return [line["t"] for line in only(self.actions, "disk_lost") if line["name"] in names]

    def at(self, t: float) -> str:
        return f"{t - self.begin:.1f} s"

    @cached_property
    def rounds(self) -> dict[Region, list[Line]]:
        """The first arrival of each regional model."""
        first: dict[Region, dict[tuple[str, int], Line]] = {r: {} for r in self.scenario.regions}
        models = [(s, line) for s, lines in self.sites.items() for line in only(lines, "model")]
        for site, line in sorted(models, key=lambda pair: pair[1]["t"]):
            first[site.region].setdefault((line["hub_nonce"], line["round"]), line)
        return {region: list(lines.values()) for region, lines in first.items()}

    @cached_property
    def sightings(self) -> list[tuple[str, Line]]:
        """Each time that a client was shown a version, in order of time."""
        seen = [(s.name, line) for s, v in self.sites.items() for line in only(v, "join", "model")]
        for region, lines in self.observers.items():
            seen += [(region.hub, line) for line in only(lines, "version", "snapshot")]
        return sorted(seen, key=lambda pair: pair[1]["t"])

    @cached_property
    def acknowledged(self) -> dict[int, float]:
        """When a client first saw each version, or a later one."""
        return first_seen(line for _, line in self.sightings)

    @cached_property
    def ledger(self) -> list[Line]:
        """The entry that was first seen at each index."""
        entries = [line for lines in self.observers.values() for line in only(lines, "entry")]
        by_index = {line["index"]: line for line in sorted(entries, key=lambda line: -line["t"])}
        return [by_index[index] for index in sorted(by_index)]

    @cached_property
    def versions(self) -> dict[int, Line]:
        return {entry["version"]: entry for entry in self.ledger if entry["version"] is not None}

    def each_judgement(self) -> Iterator[Judgement]:
        parent = 0
        for entry in self.ledger:
            yield from (Judgement(line, entry, parent) for line in entry["judgements"])
            parent = parent if entry["version"] is None else entry["version"]

    @cached_property
    def judgements(self) -> dict[str, Judgement]:
        return {j.line["delta"]: j for j in reversed(list(self.each_judgement()))}

    def applied_in(self, delta: str | None) -> int | None:
        judgement = self.judgements.get(delta or "")
        return judgement.entry["version"] if judgement and judgement.applied else None

    @cached_property
    def work_times(self) -> list[float]:
        """When each version that carries new work was acknowledged, within the run."""
        with_work = {
            j.entry["version"] for j in self.each_judgement() if j.applied and j.line["tokens"]
        }
        return [t for v, t in self.acknowledged.items() if v in with_work and t <= self.end]

    @cached_property
    def updates(self) -> list[Update]:
        return [
            u for site, v in self.sites.items() for life in lives(v) for u in updates_of(site, life)
        ]

    @cached_property
    def carried(self) -> dict[str, list[Update]]:
        """The updates that each delta carries, by their receipts."""
        out = defaultdict(list)
        for update in self.updates:
            if update.delta:
                out[update.delta].append(update)
        return dict(out)

    @cached_property
    def kept(self) -> dict[str, float]:
        """The share of each applied delta's tokens that its version counted."""
        out = {}
        for delta, updates in self.carried.items():
            if self.applied_in(delta) is not None:
                tokens = sum(update.sent["tokens"] for update in updates if update.sent)
                out[delta] = min(1, self.judgements[delta].line["tokens"] / max(tokens, 1))
        return out

    @cached_property
    def losses(self) -> list[tuple[int, float, float | None]]:
        """Each evaluated version, its time of acknowledgement and its loss."""
        lines = only(self.actions, "loss")
        return [(v["version"], self.acknowledged[v["version"]], v["loss"]) for v in lines]


def first_seen(lines: Iterable[Line]) -> dict[int, float]:
    out: dict[int, float] = {}
    for line in lines:
        out |= dict.fromkeys(range(len(out), line["version"] + 1), float(line["t"]))
    return out


def lives(lines: list[Line]) -> list[list[Line]]:
    """Splits a site's record at each start of its process."""
    out: list[list[Line]] = []
    for line in lines:
        if line["event"] == "start" or not out:
            out.append([])
        out[-1].append(line)
    return out


def _marked(file: Path, stripes: int, sites: dict[Site, list[Line]]) -> Snapshot:
    """Splits a snapshot, in which each stripe has the marks and then the marked matrix."""
    marks, matrices = array.array("f"), array.array("f")
    if file.exists():
        values = array.array("f", file.read_bytes())
        start = next(line for lines in sites.values() for line in only(lines, "start"))
        cells, size = len(sites) * start["marks"], len(values) // stripes
        for first in range(0, len(values), size):
            marks += values[first : first + cells]
            matrices += values[first + cells : first + size]
    return Snapshot(marks, matrices)


def _site_lines(file: Path) -> list[Line]:
    """A model's line may leave out its members if they are those of the one before."""
    lines = read_lines(file)
    members: list[str] = []
    for line in only(lines, "model"):
        members = line["members"] = (
            [*map(sys.intern, line["members"])] if "members" in line else members
        )
    return _in_order(lines)


def _in_order(lines: list[Line]) -> list[Line]:
    return sorted(lines, key=lambda line: line["t"])


def updates_of(site: Site, life: list[Line]) -> list[Update]:
    unsent = {line["step"]: line for line in only(life, "step")}
    updates: dict[int, Update] = {}
    for line in only(life, "update"):
        if line["update"] not in updates:
            numbers = range(line["first_step"], line["last_step"] + 1)
            updates[line["update"]] = Update(
                site, line, [unsent.pop(n) for n in numbers if n in unsent]
            )
    for line in only(life, "receipt", "fate"):
        for number in range(line["first_update"], line["last_update"] + 1):
            update = updates.setdefault(number, Update(site, None, []))
            (update.receipts if line["event"] == "receipt" else update.fates).append(line)
    return [*updates.values(), Update(site, None, list(unsent.values()))]
