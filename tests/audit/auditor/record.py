"""Everything that a run's machines recorded, on one clock."""

import json
from bisect import bisect
from collections import defaultdict, namedtuple
from functools import cached_property

from world import World

Judged = namedtuple("Judged", "verdict base tokens share trained_from discount cap limit version")
KINDS = ("machine", "host", "site", "reader", "disk", "command")


class Life:
    """One process's file: its head's fields as attributes, and its lines by event."""

    def __init__(self, path):
        # A power loss may cut the last line short.
        head, *self.lines = map(json.loads, path.read_text().split("\n")[:-1])
        self.__dict__.update(head)
        self.file = path.name
        self.events = defaultdict(list)
        for line in self.lines:
            line["t"] += head["offset"]
            self.events[line["event"]].append(line)
        self.t = head["t"] + head["offset"]

    def times(self, *events):
        return sorted(line["t"] for event in events for line in self.events[event])

    @cached_property
    def pauses(self):
        return list(zip(self.times("paused"), [*self.times("resumed"), float("inf")], strict=False))

    @cached_property
    def span(self):
        """Of a site: from its first step until its last, or until it was told to leave."""
        marks = self.times("mark") or [0]
        return marks[0], min(marks[-1], *self.times("retired"), float("inf"))

    def runs(self, first_s, last_s):
        paused = any(began < last_s and first_s < ended for began, ended in self.pauses)
        return not paused and self.span[0] <= first_s and last_s <= self.span[1]


class Record:
    def __init__(self, plan, folders):
        self.plan = plan
        self.replicas = [index for index, one in enumerate(plan["regions"]) if one["replica"]]
        self.majority = len(self.replicas) // 2 + 1
        # A later folder's copy of a file is the longer one.
        paths = {path.name: path for folder in folders for path in folder.rglob("*.jsonl")}
        begun = (path for path in paths.values() if path.stat().st_size)
        lives = sorted(map(Life, begun), key=lambda life: life.t)
        self.machines, self.hosts, self.sites, self.readers, self.disks, commands = (
            [life for life in lives if life.kind == kind] for kind in KINDS
        )
        self.began = min(life.t for life in lives)
        self.commands, self.statuses = defaultdict(list), defaultdict(list)
        for life in commands:
            for line in life.lines:
                began = line["t"] - line["took"]
                self.commands[line["event"]].append({**line, "region": life.region, "began": began})
        self.revocations = {line["value"]: line for line in self.commands["revoke"]}
        for life in self.readers:
            self.statuses[life.region] += life.events["status"]
        self.read_versions()
        self.world = World(self)

    def read_versions(self):
        entries = {line["index"]: line for life in self.readers for line in life.events["entry"]}
        self.ledger = [entries[index] for index in sorted(entries)]
        self.judged = {
            delta: Judged(*rest, entry["version"])
            for entry in self.ledger
            for delta, *rest in entry["judgements"]
        }
        self.restores = {
            entry["version"]: entry["restores"] for entry in self.ledger if "restores" in entry
        }
        self.sightings = sorted(
            (line["t"], line["version"], line["digest"])
            for life in self.sites + self.readers
            for event in ("model", "newest", "values")
            for line in life.events[event]
        )
        self.first_seen = {version: t for t, version, _ in reversed(self.sightings)}
        self.digests = {version: digest for _, version, digest in self.sightings}

    def sound_times(self, region):
        """When the hub said that it had recovered, with all its stripes, and would vote."""
        lines = [line for line in self.statuses[region] if line["recovered"]]
        return [line["t"] for line in lines if line["voting"] or region not in self.replicas]

    def ahead_of_its_hub(self, region, model):
        """Whether a site's model goes by a version that its hub didn't yet hold afterwards."""
        statuses = self.statuses[region]
        later = bisect(statuses, model["t"], key=lambda line: line["t"] - line["waited"])
        held = statuses[later]["version"] if later < len(statuses) else None
        return held is not None and held < model["version"]

    def revoked_s(self, site):
        return self.revocations.get(site.name, {}).get("began", float("inf"))

    def applied(self, delta):
        return delta in self.judged and self.judged[delta].verdict == "applied"

    def holds(self, version, delta):
        """Whether the delta is in that version's weights. A restore takes out the later ones."""
        for restore, source in sorted(self.restores.items(), reverse=True):
            if self.applied(delta) and self.judged[delta].version < restore <= version:
                version = source
        return self.applied(delta) and self.judged[delta].version <= version

    def when(self, t):
        return f"{t - self.began:.1f} s"


def region_of(delta):
    return int(delta.split("/")[0])
