"""What hubs use of their machine, as the kernel counts it."""

import contextlib
import os
from pathlib import Path


class HubUsage:
    """One hub's peaks and CPU time, across its restarts."""

    def __init__(self, disk: Path) -> None:
        self._disk = disk
        self._cpu_s: dict[int, float] = {}
        self._peak_rss_bytes = 0
        self._peak_disk_bytes = 0

    def sample(self, pid: int) -> None:
        # The process or a file may go away in the middle.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            self._cpu_s[pid] = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
            for line in Path(f"/proc/{pid}/status").read_text().splitlines():
                if line.startswith("VmHWM:"):
                    self._peak_rss_bytes = max(self._peak_rss_bytes, int(line.split()[1]) * 1024)
            disk_bytes = sum(file.stat().st_blocks * 512 for file in self._disk.rglob("*"))
            self._peak_disk_bytes = max(self._peak_disk_bytes, disk_bytes)

    def totals(self) -> dict[str, float]:
        return {
            "hub_peak_rss_mb": self._peak_rss_bytes / 1e6,
            "hub_peak_disk_mb": self._peak_disk_bytes / 1e6,
            "hub_cpu_s": sum(self._cpu_s.values()),
        }
