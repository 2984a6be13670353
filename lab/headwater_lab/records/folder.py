"""Where a run keeps its files."""

import shutil
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.errors import UsageError
from headwater_lab.scenarios.scenario import Machine, Region, Site


@dataclass(frozen=True)
class RunFolder:
    root: Path

    @property
    def record(self) -> Path:
        """All that the checks and the report are made from."""
        return self.root / "record"

    @property
    def cluster(self) -> Path:
        return self.root / "cluster"

    @property
    def logs(self) -> Path:
        return self.root / "logs"

    @property
    def scratch(self) -> Path:
        """Disks and snapshots, which are large and go when the run ends."""
        return self.root / "scratch"

    @property
    def scenario(self) -> Path:
        return self.record / "scenario.json"

    @property
    def actions(self) -> Path:
        return self.record / "lab.jsonl"

    @property
    def wan(self) -> Path:
        return self.record / "wan.jsonl"

    @property
    def lookups(self) -> Path:
        return self.record / "lookups.jsonl"

    @property
    def data(self) -> Path:
        return self.record / "data.jsonl"

    @property
    def marks(self) -> Path:
        return self.record / "marks.f32"

    @property
    def earlier_marks(self) -> Path:
        """A folder with NUMBER.f32 for versions before that of `marks`."""
        return self.record / "earlier-marks"

    @property
    def report_json(self) -> Path:
        return self.root / "report.json"

    @property
    def report_html(self) -> Path:
        return self.root / "report.html"

    def site_record(self, site: Site) -> Path:
        return self.record / f"site-{site.region.name}.{site.number}.jsonl"

    def observer_record(self, region: Region) -> Path:
        return self.record / f"observer-{region.name}.jsonl"

    def log(self, process: str) -> Path:
        return self.logs / (process.replace(":", "-").replace("/", ".") + ".log")

    def disk(self, machine: Machine) -> Path:
        suffix = f".{machine.index}" if machine.index else ""
        return self.scratch / f"disk-{machine.region.name}{suffix}"

    def snapshots(self, region: Region) -> Path:
        return self.scratch / f"snapshots-{region.name}"

    def backups(self, region: Region) -> Path:
        return self.scratch / f"backups-{region.name}"

    def backup_log(self, region: Region) -> Path:
        return self.log(f"backup:{region.name}")

    def credentials(self, region: Region, site: str) -> Path:
        return self.cluster / "credentials" / "sites" / region.name / f"{site}.pem"

    def prepare(self) -> None:
        """Makes the folder ready. It replaces an earlier run, and never anything else."""
        parts = (self.record, self.cluster, self.logs, self.scratch)
        taken = [part for part in parts if part.exists()]
        if taken and not self.scenario.exists():
            raise UsageError(f"--out: {taken[0]} is not from a run of the lab; give another folder")
        try:
            for part in taken:
                shutil.rmtree(part)
            self.report_json.unlink(missing_ok=True)
            self.report_html.unlink(missing_ok=True)
            for part in parts:
                part.mkdir(parents=True)
        except OSError as error:
            raise UsageError(f"--out {self.root}: {error.strerror}; give another folder") from None
