"""What every process of one run is told, and the files through which they report."""

import json
import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

SNAPSHOT_EVERY_S = 6


@dataclass(frozen=True)
class Job:
    system: str
    settings: dict[str, Any]
    seed: int
    folder: str
    sites_per_region: int
    step_ms: list[float]  # Of each site. Sites of one region are adjacent.
    addresses: list[str]  # Of each region.

    @staticmethod
    def of_this_process() -> "Job":
        return Job(**json.loads(Path(sys.argv[1]).read_text()))

    def save(self) -> Path:
        file = self.path("job.json")
        file.write_text(json.dumps(asdict(self)))
        return file

    def path(self, name: str) -> Path:
        return Path(self.folder) / name

    def address_of(self, site: int) -> str:
        return self.addresses[site // self.sites_per_region]

    def began_at(self, stage: str = "ready") -> float | None:
        """The clock starts when the last site is ready, so no system pays for its start-up."""
        files = [self.path(f"{stage}-{site}") for site in range(len(self.step_ms))]
        if not all(file.exists() for file in files):
            return None
        return max(float(file.read_text()) for file in files)

    def wait_for_all(self, site: int, stage: str = "ready") -> None:
        ready = self.path(f"{stage}-{site}")
        if not ready.exists():
            ready.with_suffix(".new").write_text(str(time.monotonic()))
            ready.with_suffix(".new").rename(ready)
        while self.began_at(stage) is None:
            time.sleep(0.1)

    def snapshots(self) -> list[Path]:
        """Oldest first. Each is named after its time."""
        return sorted(self.path("snapshots").glob("*.f32"), key=lambda file: float(file.stem))

    def snapshot(self, weights: np.ndarray) -> None:
        """Keeps the first global model that anyone has in each few seconds."""
        now = time.monotonic()
        try:
            self.path(f"snapshots/{now // SNAPSHOT_EVERY_S:.0f}.taken").touch(exist_ok=False)
        except FileExistsError:
            return
        file = self.path(f"snapshots/{now:.3f}.new")
        weights.tofile(file)
        file.rename(file.with_suffix(".f32"))
