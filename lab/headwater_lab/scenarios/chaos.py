"""Draws an uneven cluster and overlapping faults from a seed."""

import random
from typing import Any

from headwater_lab.scenarios.scenario import Scenario
from headwater_lab.scenarios.scenario_file import DEFAULT_REPLICAS, parse_scenario

DURATION_S = 60
FAULTS_FROM_S, FAULTS_UNTIL_S = 3, 32  # The calm that follows shows whether everything heals.
LONGEST_FAULT_S = 14
VALUES_PER_SITE = 2048
SWAPS = 3  # Of voters.
NAMES = ("oslo", "tokyo", "lima", "cairo", "perth", "quebec", "delhi", "lagos", "dublin")
STRIPES = (None, 1, 2, 2, 3, 4)  # None leaves the scenario alone, and 1 gives it spares.
KINDS = {"kill": 5, "pause": 3, "partition": 3, "cut": 2, "link": 2, "slow": 1, "poison": 1}

Table = dict[str, Any]


def draw_scenario(seed: int, stripes: int | None = None) -> Table:
    """The contents of a scenario file. `stripes` is drawn too if it isn't given. With 1, every hub
    is one process; any other number adds to that scenario, with dice of its own."""
    source = _draw_unstriped(seed)
    dice = random.Random(f"stripes {seed}")
    drawn = dice.choice(STRIPES)
    if stripes != 1 and (count := stripes or drawn):
        _add_machines(dice, source, count)
    return source


def draw_disk_scenario(seed: int, stripes: int | None = None) -> Table:
    """The seed's faults, with rot on every replica and with restores. Only the rot takes from the
    disks, so that each record keeps a good copy."""
    source = _draw_unstriped(seed)
    dice = random.Random(f"rot {seed}")
    source["hub"] |= {
        "stripes": stripes or dice.choice([1, 1, 2]),
        "checkpoint_every": dice.choice([4, 8]),
    }
    source["model"]["values"] *= source["hub"]["stripes"]
    events = [event for event in source["event"] if event["do"] not in ("wipe", "old_disk")]
    for _ in range(dice.randint(2, 4)):
        at_s = _seconds(dice, FAULTS_FROM_S, FAULTS_UNTIL_S)
        events.append({"at_s": at_s, "do": "rot", "target": ["all"]})
        if dice.random() < 0.5:  # Before any scrub can find it.
            hubs = [f"replica:{region['name']}" for region in source["region"] if region["replica"]]
            events.append(
                {"at_s": at_s, "do": "kill", "target": hubs, "for_s": _seconds(dice, 0.2, 2)}
            )
    for _ in range(dice.randint(0, 2)):
        at_s = _seconds(dice, FAULTS_UNTIL_S / 2, FAULTS_UNTIL_S + 8)
        events.append({"at_s": at_s, "do": "restore", "target": ["leader"]})
    return source | {"event": sorted(events, key=lambda event: event["at_s"])}


def add_backups(source: Table) -> Table:
    """Backups amid the scenario's faults. Some are killed on their way, and the last has calm."""
    dice = random.Random(f"backups {source['seed']}")
    hubs = ["leader", *(f"aggregator:{region['name']}" for region in source["region"])]
    calm_s = min(FAULTS_UNTIL_S + LONGEST_FAULT_S, source["duration_s"] - 1)
    events = [{"at_s": calm_s, "do": "backup", "target": ["leader"]}]
    for _ in range(dice.randint(3, 6)):
        event = _timed(dice, "backup") | {"target": [dice.choice(hubs)]}
        if dice.random() < 0.5:
            del event["for_s"]
        events.append(event)
    return source | {"event": sorted(source["event"] + events, key=lambda event: event["at_s"])}


def add_voter_changes(source: Table) -> Table:
    """Swaps of voters amid the scenario's faults, with a new region that loses no disk.
    The leader is killed at about each swap."""
    dice = random.Random(f"voters {source['seed']}")
    voters = [region["name"] for region in source["region"] if region["replica"]]
    dice.shuffle(voters)
    comes = "newcomer"
    region = {"name": comes, "sites": 0, "budget_mbit_s": 8.0, "mbit_s": 8.0, "replica": False}
    events: list[Table] = []
    for at_s in sorted(_seconds(dice, FAULTS_FROM_S, FAULTS_UNTIL_S) for _ in range(SWAPS)):
        steps = [("promote", comes), ("demote", voters[0])]
        for do, name in reversed(steps) if len(voters) == DEFAULT_REPLICAS else steps:
            events.append({"at_s": at_s, "do": do, "target": [f"region:{name}"]})
        kill = {"at_s": _seconds(dice, at_s, at_s + 4), "for_s": _seconds(dice, 0.2, 3)}
        events.append(kill | {"do": "kill", "target": ["leader"]})
        voters.append(comes)
        comes = voters.pop(0)
    events = sorted(source["event"] + events, key=lambda event: event["at_s"])
    return source | {"region": [*source["region"], region], "event": events}


def _add_machines(dice: random.Random, source: Table, stripes: int) -> None:
    source["hub"] |= {"stripes": stripes, "takeover_s": dice.choice([2.0, 4.0])}
    source["model"]["values"] *= stripes
    losses = [event for event in source["event"] if event["do"] in ("wipe", "old_disk")]
    for region in _may_lose_disks(dice, source, losses):
        region["spares"] = dice.choice([0, 1, 1, 2] if stripes > 1 else [1, 2])
    cluster = parse_scenario(source)
    by_target = {f"replica:{region.name}": region for region in cluster.regions}
    for event in losses:
        if (hub := by_target.get(event["target"][0])) and dice.random() < 0.7:
            event["target"] = [dice.choice(hub.machines[:stripes]).target]
    with_spares = [machine for machine in cluster.machines if machine.region.spares]
    for _ in range(dice.randint(2, 5)):
        machine = dice.choice(
            with_spares if with_spares and dice.random() < 0.6 else cluster.machines
        )
        event = _timed(dice, dice.choice(["kill", "pause"]))
        source["event"].append(event | {"target": [machine.target]})
    source["event"].sort(key=lambda event: event["at_s"])


def _may_lose_disks(dice: random.Random, source: Table, losses: list[Table]) -> list[Table]:
    """A spare takes over with an empty disk, so replicas with spares count among the r."""
    cluster = parse_scenario(source)
    targets = {event["target"][0] for event in losses}
    chosen = [r for r in cluster.replicas if f"replica:{r.name}" in targets]
    room = cluster.disks_at_risk - len(chosen) - ("leader" in targets)
    chosen += dice.sample([r for r in cluster.replicas if r not in chosen], room)
    return [source["region"][r.index] for r in cluster.regions if r in chosen or not r.replica]


def _draw_unstriped(seed: int) -> Table:
    dice = random.Random(seed)
    regions = _regions(dice)
    hub: Table = {"beat": dice.choice(["adaptive", "fastest", "fastest", 1.5])}
    hub["checkpoint_every"] = dice.choice([4, 8, 32])
    codec = dice.random()
    if codec < 0.5:
        hub |= {"wan_bits": 32, "lan_bits": 32}
    elif codec < 0.75:
        # The default on thin links, which hubs would never pick for so small a vector.
        hub["wan_bits"] = 1.2
    values = VALUES_PER_SITE * sum(region["sites"] for region in regions) + dice.randrange(5000)
    # A pass takes from under a second to longer than the run.
    samples = round(10 ** random.Random(f"samples {seed}").uniform(2, 4.7))
    source = {
        "seed": seed,
        "duration_s": DURATION_S,
        "model": {"kind": "synthetic", "values": values, "options": {"samples": samples}},
        "promises": {"max_staleness": dice.randint(2, 5), "silence_s": dice.choice([2.0, 3.0])},
        "wan": {"rtt_ms": [20, dice.choice([60, 200])], "loss_percent": dice.choice([0, 0.1, 0.5])},
        "hub": hub,
        "region": regions,
    }
    cluster = parse_scenario(source)
    events = [event for _ in range(dice.randint(5, 11)) for event in _fault(dice, cluster)]
    events += _disk_losses(dice, cluster)
    return source | {"event": sorted(events, key=lambda event: event["at_s"])}


def _regions(dice: random.Random) -> list[Table]:
    count = dice.randint(3, 9)
    replicas = dice.sample(range(count), dice.randint(3, min(count, 8)))
    without_sites = dice.randrange(3 * count)
    regions = []
    for index, name in enumerate(NAMES[:count]):
        sites = 0 if index == without_sites else dice.randint(1, 4)
        budget_mbit_s = dice.choice([2.0, 4.0, 8.0, 20.0])
        region = {
            "name": name,
            "sites": sites,
            "step_ms": dice.choice([80, 100, 120, 160]),
            "slowdown": [dice.choice([1, 1, 1.5, 2]) for _ in range(sites)],
            "budget_mbit_s": budget_mbit_s,
            "mbit_s": budget_mbit_s * dice.choice([1, 1, 10]),
            "replica": index in replicas,
        }
        regions.append(region)
    return regions


def _seconds(dice: random.Random, low: float, high: float) -> float:
    return round(dice.uniform(low, high), 1)


def _timed(dice: random.Random, do: str) -> Table:
    at_s = _seconds(dice, FAULTS_FROM_S, FAULTS_UNTIL_S)
    return {"at_s": at_s, "do": do, "for_s": _seconds(dice, 0.2, dice.choice([3, LONGEST_FAULT_S]))}


def _fault(dice: random.Random, cluster: Scenario) -> list[Table]:
    do = dice.choices(list(KINDS), list(KINDS.values()))[0]
    event = _timed(dice, do)
    site = dice.choice(cluster.sites).name
    names = [region.name for region in dice.sample(cluster.regions, len(cluster.regions))]
    regions = [f"region:{name}" for name in names]
    if do in ("kill", "pause"):
        choices = {site: 4, f"aggregator:{names[0]}": 4, "leader": 4, regions[0]: 1, "all": 0.5}
        event["target"] = dice.choices(list(choices), list(choices.values()))
    elif do == "partition":
        event["target"] = dice.choice([["leader"], regions[: dice.randint(1, len(names) // 2)]])
        event["one_way"] = dice.random() < 0.3
    elif do == "cut":
        event["target"] = [dice.choice(["leader", regions[0]]), regions[1]]
        event["one_way"] = dice.random() < 0.3
    elif do == "link":
        event["target"] = regions[:1]
        event |= dice.choice([{"mbit_s": 1.0}, {"mbit_s": 0.5}, {"loss_percent": 3}])
    else:
        event["target"] = [site]
        event |= (
            {"factor": dice.choice([3, 10])}
            if do == "slow"
            else {"value": dice.choice(["nan", "huge"])}
        )
    if do == "partition" and dice.random() < 0.25:
        flaps = [round(event["at_s"] + 2.5 * i, 1) for i in range(4)]
        return [event | {"at_s": at_s, "for_s": 1.2} for at_s in flaps]
    return [event]


def _disk_losses(dice: random.Random, cluster: Scenario) -> list[Table]:
    """A disk counts as lost until its hub has recovered, which other faults can put off for the
    whole run. So at most r replicas lose theirs at all, and with `leader` only that one does."""
    if dice.random() < 0.25:
        targets = ["leader"]
    else:
        losers = dice.sample(cluster.replicas, dice.randint(0, cluster.disks_at_risk))
        losers += [r for r in cluster.regions if not r.replica and dice.random() < 0.3]
        targets = [f"replica:{region.name}" for region in losers]
    events = []
    for target in targets:
        event = {"at_s": _seconds(dice, 8, FAULTS_UNTIL_S), "target": [target]}
        kinds: list[Table] = [{"do": "wipe"}, {"do": "old_disk", "age_s": _seconds(dice, 1, 8)}]
        events.append(event | dice.choice(kinds) | {"for_s": _seconds(dice, 0.2, 6)})
    return events
