"""A host's record as one small file, with times in seconds from the common start."""

import base64
import itertools
import json
import lzma
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

from headwater_lab.errors import UsageError
from headwater_lab.hosts.folders import HostFolder
from headwater_lab.records.lines import Line, read_lines
from headwater_lab.records.record import only

SUFFIX = ".pack"
PEAK_OVER_S = 5
ROUNDED = ("t", "began", "client_s", "loss")
DIGITS = 4


@dataclass(frozen=True)
class Pack:
    run: str  # The same on all hosts of one run.
    index: int
    hosts: int
    files: dict[str, list[Line]]
    marks: str  # Base64.
    cut_short: list[float]  # The last sign of each life that did not come to its end.
    load: dict[str, float]

    @staticmethod
    def of(folder: HostFolder, run: str, index: int, hosts: int, duration_s: float) -> "Pack":
        files: dict[str, list[Line]] = defaultdict(list)
        cut_short = []
        for life in folder.lives:
            found = _files_of(life)
            for name, lines in found.items():
                files[name] += lines
            if found and not only(found[life.actions.name], "stopped"):
                cut_short.append(max(line["t"] for lines in found.values() for line in lines))
        marks = folder.marks.read_bytes() if folder.marks.exists() else b""
        load = _load([x for x in files.pop(folder.load.name, []) if 0 <= x["t"] <= duration_s])
        return Pack(run, index, hosts, {**files}, base64.b64encode(marks).decode(), cut_short, load)

    def write(self, out: Path) -> Path:
        file = out / f"host-{self.index}{SUFFIX}"
        file.write_bytes(lzma.compress(json.dumps(asdict(self), separators=(",", ":")).encode()))
        return file

    @staticmethod
    def read(file: Path) -> "Pack":
        try:
            return Pack(**json.loads(lzma.decompress(file.read_bytes())))
        except (lzma.LZMAError, ValueError, TypeError):
            raise UsageError(f"{file} is damaged or no host's record; copy it again") from None


def find_packs(paths: Sequence[Path]) -> list[Path]:
    for path in paths:
        if not path.exists():
            raise UsageError(f"{path} does not exist; give the hosts' {SUFFIX} files or a folder")
    return [f for p in paths for f in (sorted(p.rglob(f"*{SUFFIX}")) if p.is_dir() else [p])]


def _files_of(life: HostFolder) -> dict[str, list[Line]]:
    files = {file.name: read_lines(file) for file in life.record.glob("*.jsonl")}
    clocks = only(files.get(life.actions.name, []), "clock")
    for line in itertools.chain(*files.values()) if clocks else ():
        for key in line.keys() & {"t", "began"}:
            line[key] -= clocks[0]["start"]
        for key in line.keys() & ROUNDED:
            line[key] = line[key] and round(line[key], DIGITS)
    return files if clocks else {}


def _load(samples: list[Line]) -> dict[str, float]:
    def shares(apart: int) -> list[float]:
        pairs = ((a, b) for a, b in zip(samples, samples[apart:], strict=False))
        return [
            1 - (b["idle_ticks"] - a["idle_ticks"]) / (b["ticks"] - a["ticks"])
            for a, b in pairs
            if b["ticks"] > a["ticks"]
        ]

    if not (each := shares(1)):
        return {}
    cores = samples[0]["cores"]
    pairs = [(a, b) for a, b in itertools.pairwise(samples) if b["ticks"] > a["ticks"]]
    hub_ticks = sum(max(0, b["hub_ticks"] - a["hub_ticks"]) for a, b in pairs)
    return {
        "cores": cores,
        "hub_cores": cores * hub_ticks / sum(b["ticks"] - a["ticks"] for a, b in pairs),
        "cpu_share": sum(each) / len(each),
        "peak_cpu_share": max(shares(PEAK_OVER_S) or each),
        "memory_mb": samples[0]["memory_mb"],
        "peak_used_mb": max(sample["used_mb"] for sample in samples),
    }
