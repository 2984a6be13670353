"""Joins the hosts' records into the record of one run, which is then checked like any other."""

import base64
import bisect
import itertools
import json
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from headwater_lab.errors import UsageError
from headwater_lab.hosts.folders import Prepared
from headwater_lab.hosts.meters import WIRE_EVERY_S
from headwater_lab.hosts.operator import Done, network_lines, read_done
from headwater_lab.hosts.packs import Pack, find_packs
from headwater_lab.hosts.placement import Share, place
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import Line
from headwater_lab.records.record import only
from headwater_lab.scenarios.faults import DOWN
from headwater_lab.scenarios.scenario import Scenario
from headwater_lab.scenarios.table import shown

# What a host does to its processes is dated this much earlier, so that no other host's clock can
# put the effect before the cause.
MOST_SKEW_S = 0.1
AS_THEY_ARE = ("exit", "stall", "usage", "disk", "loss", "voters")
DATED_EARLIER = ("process", "control", "disk_lost")


def merge(prepared: Prepared, paths: Sequence[Path], done_file: Path | None, out: Path) -> None:
    scenario, folder = prepared.scenario, RunFolder(out.absolute())
    if folder == prepared.folder:
        raise UsageError(f"--out {out} is the prepared folder; give another")
    packs = _read(prepared, paths)
    shares = place(scenario, packs[0].hosts)
    done = read_done(done_file, scenario, len(shares))
    lost = _lost(packs, shares, done)
    actions = list(_actions(folder, scenario, packs, shares, done))
    folder.prepare()
    folder.scratch.rmdir()
    folder.scenario.write_text(json.dumps(scenario.source, indent=1))
    if lost:
        actions.append({"t": 0, "event": "lost_hosts", "count": len(lost)})
    actions += _lookups(folder, packs)
    # Without a site's record, its marks can't be told from marks that nobody made.
    actions += [] if lost else _marks(folder, packs)
    _write(folder.actions, sorted(actions, key=lambda line: line["t"]))
    _write(folder.wan, _wan(folder, scenario, packs, shares))
    _copy_clients(folder, packs, shares, {site.member for share in lost for site in share.sites})


def _read(prepared: Prepared, paths: Sequence[Path]) -> list[Pack]:
    packs: dict[int, Pack] = {}
    for file in find_packs(paths):
        pack = Pack.read(file)
        first = next(iter(packs.values()), pack)
        if not pack.run.startswith(prepared.identity) or pack.run != first.run:
            raise UsageError(
                f"{file} is from another run: every host needs the same prepared folder, "
                "--hosts and --start"
            )
        packs[pack.index] = pack
    if not packs:
        raise UsageError("found no host's record; give the .pack files that `hosts run` wrote")
    return [packs[index] for index in sorted(packs)]


def _lost(packs: list[Pack], shares: list[Share], done: Done) -> list[Share]:
    present = {pack.index for pack in packs}
    missing = [i for i, share in enumerate(shares) if share.names and i not in present]
    if hubs := [index for index in missing if shares[index].machine]:
        raise UsageError(f"the record of host {hubs[0]} is missing; P1 and P8 need every hub's")
    if unexplained := [index for index in missing if index not in done.lost_hosts]:
        raise UsageError(
            f"the records of hosts {shown(unexplained)} are missing; give them, or list the hosts "
            "under lost_hosts in --done"
        )
    return [shares[index] for index in missing]


def _actions(
    folder: RunFolder, scenario: Scenario, packs: list[Pack], shares: list[Share], done: Done
) -> Iterator[Line]:
    yield {"t": 0, "event": "begin", "emulated": False, "hosts": len(shares)}
    yield {"t": scenario.duration_s, "event": "end"}
    yield from network_lines(scenario, done)
    hubs = (pack for pack in packs if shares[pack.index].machine)
    yield from max((only(pack.files[folder.actions.name], "fault") for pack in hubs), key=len)
    evaluated = set()
    for pack in packs:
        lines, names = pack.files[folder.actions.name], shares[pack.index].names
        yield from (line | {"t": line["t"] - MOST_SKEW_S} for line in only(lines, *DATED_EARLIER))
        yield from _power_cuts(pack, names, done)
        for line in only(lines, *AS_THEY_ARE):
            if line["event"] != "loss":
                yield line
            elif line["version"] not in evaluated:
                evaluated.add(line["version"])
                yield line | {"t": scenario.duration_s + line["version"]}
        if pack.load:
            yield {"t": 0, "event": "host", "index": pack.index, "runs": names, **pack.load}


def _power_cuts(pack: Pack, names: list[str], done: Done) -> Iterator[Line]:
    for t in pack.cut_short:
        if not done.explains(pack.index, t):
            raise UsageError(
                f"the record of host {pack.index} breaks off at {t:.1f} s; if you cut its power, "
                "say so with a [[power_cut]] in --done"
            )
        yield {"t": t, "event": "fault", "text": f"power cut of {', '.join(names)}"}
        for name in names:
            yield {"t": t - MOST_SKEW_S, "event": "process", "name": name, "state": DOWN}


def _newest(folder: RunFolder, packs: list[Pack], event: str) -> tuple[Pack, Line] | None:
    found = ((p, line) for p in packs for line in only(p.files[folder.actions.name], event))
    return max(found, key=lambda pair: pair[1]["version"], default=None)


def _lookups(folder: RunFolder, packs: list[Pack]) -> Iterator[Line]:
    if newest := _newest(folder, packs, "lookup"):
        for file in (folder.lookups, folder.data):
            _write(file, newest[0].files.get(file.name, []))
        yield newest[1]


def _marks(folder: RunFolder, packs: list[Pack]) -> Iterator[Line]:
    if newest := _newest(folder, packs, "marks"):
        folder.marks.write_bytes(base64.b64decode(newest[0].marks))
        yield newest[1]


def _copy_clients(
    folder: RunFolder, packs: list[Pack], shares: list[Share], unknown: set[str]
) -> None:
    for pack in packs:
        share = shares[pack.index]
        files = [folder.site_record(site) for site in share.sites if not share.rank]
        files += [folder.observer_record(share.observed)] if share.observed else []
        for file in files:
            lines = pack.files.get(file.name, [])
            for line in (line for line in lines if unknown and "members" in line):
                if "members" in line:
                    line["members"] = [name for name in line["members"] if name not in unknown]
            _write(file, lines)


class _Wire:
    """One machine's counters, which can be read at any time between its samples."""

    def __init__(self, samples: list[Line]) -> None:
        self._samples = samples
        self._times = [sample["t"] for sample in samples]
        self._sums = {w: list(itertools.accumulate(s[w] for s in samples)) for w in ("out", "in")}

    def bytes_by(self, t: float, way: str) -> float:
        after, sums = bisect.bisect_right(self._times, t), self._sums[way]
        if after in (0, len(sums)):
            return sums[min(after, len(sums) - 1)] if sums else 0
        part = (t - self._times[after - 1]) / (self._times[after] - self._times[after - 1])
        return float(sums[after - 1] + part * (sums[after] - sums[after - 1]))

    def delays(self, start: float, end: float) -> Counter[str]:
        first, last = (bisect.bisect_right(self._times, t) for t in (start, end))
        return sum((Counter(s["queue_hist"]) for s in self._samples[first:last]), Counter())


def _wan(
    folder: RunFolder, scenario: Scenario, packs: list[Pack], shares: list[Share]
) -> Iterator[Line]:
    """Sums each hub's machines, in the form of the emulator's reports."""
    samples = {shares[pack.index].machine: pack.files.get(folder.wan.name, []) for pack in packs}
    hubs = [[_Wire(samples[m]) for m in region.machines] for region in scenario.regions]
    ticks = [line["t"] / WIRE_EVERY_S for lines in samples.values() for line in lines]
    for tick in range(math.floor(min(ticks)), math.ceil(max(ticks)) + 1) if ticks else ():
        start, end = (tick - 1) * WIRE_EVERY_S, tick * WIRE_EVERY_S
        yield {"t": end, "overflowed": 0, "regions": [_link(hub, start, end) for hub in hubs]}


def _link(machines: list[_Wire], start: float, end: float) -> Line:
    link: Line = {
        "dropped": None,
        "queue_hist": sum((machine.delays(start, end) for machine in machines), Counter()),
    }
    for way in ("out", "in"):
        count = round(sum(machine.bytes_by(end, way) for machine in machines))
        link |= {f"offered_{way}": count, f"bytes_{way}": count}
    return link


def _write(file: Path, lines: Iterable[Line]) -> None:
    with file.open("w") as stream:
        stream.writelines(json.dumps(line) + "\n" for line in lines)
