"""Makes a chaos scenario's regions far more unequal, and adds faults that last or repeat."""

import random

from headwater_lab.scenarios.chaos import FAULTS_FROM_S, FAULTS_UNTIL_S, VALUES_PER_SITE, Table
from headwater_lab.scenarios.scenario import Scenario
from headwater_lab.scenarios.scenario_file import parse_scenario

# Large clusters are rare, since each takes several cores.
REGIONS = {0: 6, 12: 2, 20: 1, 32: 1}
USUAL_MBIT_S = 10.0
# For each other region. The cluster file takes no thinner budget.
LEAST_KBIT_S_OF_HEAD = 30
LEAST_KBIT_S_OF_WORKER = 16
USUAL_STEP_MS = 160
LOOPS_UNTIL_S = 45


def make_uneven(source: Table) -> Table:
    dice = random.Random(f"uneven {source['seed']}")
    regions = source["region"]
    count = dice.choices(list(REGIONS), list(REGIONS.values()))[0]
    for index in range(len(regions), count):
        regions.append({"name": f"r{index}", "sites": 1, "replica": False})
        source["model"]["values"] += VALUES_PER_SITE * source["hub"].get("stripes", 1)
    workers = source["hub"].get("stripes", 1) - 1
    least_kbit_s = LEAST_KBIT_S_OF_HEAD + workers * LEAST_KBIT_S_OF_WORKER
    least_mbit_s = (len(regions) - 1) * least_kbit_s / 1000
    for region in regions:
        mbit_s = max(least_mbit_s, USUAL_MBIT_S / dice.choices([1, 2, 5, 10], [9, 1, 1, 1])[0])
        region |= {"budget_mbit_s": mbit_s, "mbit_s": mbit_s * dice.choice([1, 1, 10])}
        region["step_ms"] = USUAL_STEP_MS * dice.choices([1, 4, 25], [8, 1, 1])[0]
    cluster = parse_scenario(source)
    for draw in (_crash_loop, _hung_loop, _detour):
        for _ in range(dice.choice([0, 1, 1, 2])):
            source["event"] += draw(dice, cluster)
    source["event"].sort(key=lambda event: event["at_s"])
    return source


def _start_s(dice: random.Random) -> float:
    return round(dice.uniform(FAULTS_FROM_S, FAULTS_UNTIL_S / 2), 1)


def _crash_loop(dice: random.Random, cluster: Scenario) -> list[Table]:
    event = {"do": "kill", "target": [dice.choice(cluster.machines).target], "for_s": 0.2}
    start_s, every_s = _start_s(dice), dice.choice([1.0, 1.7, 2.5, 4.0, 7.0])
    crashes = int((LOOPS_UNTIL_S - start_s) / every_s)
    return [event | {"at_s": round(start_s + every_s * crash, 1)} for crash in range(crashes)]


def _hung_loop(dice: random.Random, cluster: Scenario) -> list[Table]:
    """One step of a site lasts for as long as the event, while its process runs on."""
    site, for_s = dice.choice(cluster.sites), dice.choice([10, 25])
    factor = round(1000 * for_s / site.step_ms, 1)
    event = {"do": "slow", "target": [site.name], "factor": factor}
    return [event | {"at_s": _start_s(dice), "for_s": for_s}]


def _detour(dice: random.Random, cluster: Scenario) -> list[Table]:
    target = dice.choice(["all", "leader", f"region:{dice.choice(cluster.regions).name}"])
    event = {"do": "link", "target": [target], "detour_ms": dice.choice([30, 60])}
    return [event | {"at_s": _start_s(dice)} | dice.choice([{}, {"for_s": 15}])]
