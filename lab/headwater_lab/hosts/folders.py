"""The prepared folder that all hosts share, and the folder that each keeps for itself."""

import json
import secrets
import shutil
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.errors import UsageError
from headwater_lab.records.folder import RunFolder
from headwater_lab.scenarios.scenario import Scenario
from headwater_lab.scenarios.scenario_file import parse_scenario


@dataclass(frozen=True)
class Prepared:
    """A scenario and its credentials."""

    folder: RunFolder
    scenario: Scenario
    identity: str  # Differs each time that a folder is prepared.

    @staticmethod
    def create(root: Path, scenario: Scenario) -> "Prepared":
        folder = RunFolder(root.absolute())
        folder.prepare()
        folder.scenario.write_text(json.dumps(scenario.source, indent=1))
        (folder.record / "identity").write_text(secrets.token_hex(8))
        return Prepared.open(root)

    @staticmethod
    def open(root: Path) -> "Prepared":
        folder = RunFolder(root.absolute())
        try:
            scenario = parse_scenario(json.loads(folder.scenario.read_text()))
            return Prepared(folder, scenario, (folder.record / "identity").read_text())
        except (OSError, ValueError):
            raise UsageError(f"{root} is not a folder that `hosts prepare` made") from None


@dataclass(frozen=True)
class HostFolder(RunFolder):
    """Each start of the host's command is a life. It has a record of its own, since a reboot
    restarts the clock that records use."""

    disks: Path
    life: int

    @property
    def record(self) -> Path:
        return self.root / "record" / str(self.life)

    @property
    def scratch(self) -> Path:
        return self.disks

    @property
    def load(self) -> Path:
        return self.record / "load.jsonl"

    @property
    def lives(self) -> list["HostFolder"]:
        return [HostFolder(self.root, self.disks, life) for life in range(self.life + 1)]

    @staticmethod
    def open(out: Path, data: Path, index: int, run: str) -> "HostFolder":
        """Begins the next life of `run`. What another run left there is replaced."""
        root = out.absolute() / f"host-{index}"
        disks = data.absolute() / f"host-{index}-disks"
        stamp = root / "run"
        if not stamp.exists() and (taken := [path for path in (root, disks) if path.exists()]):
            raise UsageError(f"{taken[0]} is not from a run of the lab; remove it, or go elsewhere")
        if not stamp.exists() or stamp.read_text() != run:
            for path in (root, disks):
                shutil.rmtree(path, ignore_errors=True)
        folder = HostFolder(root, disks, len(list(root.glob("record/*"))))
        for part in (folder.record, folder.logs, folder.cluster):
            part.mkdir(parents=True, exist_ok=True)
        stamp.write_text(run)
        disks.mkdir(parents=True, exist_ok=True)
        return folder
