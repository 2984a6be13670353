"""Follows the clients' records while a run goes on."""

import math
import statistics
from collections import Counter
from collections.abc import Callable

from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import Tail
from headwater_lab.scenarios.scenario import Region, Scenario


class Watch:
    def __init__(self, scenario: Scenario, folder: RunFolder) -> None:
        self._scenario = scenario
        self._sites = {site.name: Tail(folder.site_record(site)) for site in scenario.sites}
        self._observers = {r: Tail(folder.observer_record(r)) for r in scenario.regions}
        self._leaders: dict[Region, str | None] = {}
        self._losses: dict[str, float] = {}
        self.joined: set[str] = set()
        self.deltas: set[str] = set()
        self.steps = 0
        self.versions: dict[Region, int] = {}  # Of the hubs that answer.
        self.newest = 0

    def read_observers(self) -> None:
        for region, tail in self._observers.items():
            for line in tail.read():
                if line["event"] == "version":
                    self.versions[region] = line["version"]
                    self.newest = max(self.newest, line["version"])
                elif line["event"] == "down":
                    self.versions.pop(region, None)
                elif line["event"] == "leader":
                    self._leaders[region] = line["leader"]

    def read_sites(self) -> None:
        for name, tail in self._sites.items():
            for line in tail.read():
                if line["event"] == "join":
                    self.joined.add(name)
                elif line["event"] == "receipt" and line["delta"]:
                    self.deltas.add(line["delta"])
                elif line["event"] == "step":
                    self.steps += 1
                    if line.get("loss") is not None and math.isfinite(line["loss"]):
                        smooth = self._losses.get(name, float(line["loss"]))
                        self._losses[name] = 0.9 * smooth + 0.1 * line["loss"]

    def training_loss(self) -> float | None:
        """The median site's, so that a broken one doesn't hide how the others do."""
        return statistics.median(self._losses.values()) if self._losses else None

    def leader(self, running: Callable[[Region], bool]) -> Region:
        """The running replica that most running hubs follow, or any if none leads."""
        votes = Counter(name for region, name in self._leaders.items() if running(region))
        return max(self._scenario.ever_voting, key=lambda r: (running(r), votes[r.name]))
