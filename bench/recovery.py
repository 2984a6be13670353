"""Times a region's recovery from the failure of one machine of its hub.

Links are scaled from 13B values to the model's, so a second here is a second of Halvard's
transfers. The figures of one fault are:

    led               Whether the struck region led the run
    noticed, serves   Seconds until a site lost the hub, and until the hub answered readers again.
                      They are inf if nobody noticed the fault
    no_rounds         The longest time without a regional model, at the region's median site
    counts, in_full   Seconds until a version held work from after the fault, and with no discount
    lost              Seconds of a site's work that had a receipt and reached no version
    unreceipted       The same without a receipt
    discounted        Seconds of a site's work that discounts took
    period            Seconds between versions, before the fault
    version_gap       The longest time without a version
    versions_lost     How many fewer versions the run made than at that period
    others_*          The other regions' longest time without a model, and their lost work
"""

import itertools
import math
import random
import statistics
import sys
from collections.abc import Iterable, Sequence

from headwater_lab.records.record import Update
from headwater_lab.scenarios.scenario import Site
from measuring import Bench, Document, Record, halvard_shape, main, only

VALUES = 10_000_000
AFTER_S = 75
GOALS = {"no_rounds": 7, "counts": 15, "in_full": 25, "lost": 6, "versions_lost": 3}
LAN_OVER_WAN = 40

CHURN_S = 300
CHURN_STRIPES = 6
LEAST_GOODPUT = 0.9


def _hubs(duration_s: float, regions: int, sites: int, stripes: int) -> Document:
    scenario = halvard_shape(duration_s, VALUES, regions, sites)
    scenario["model"]["snapshots"] = 3
    scenario["hub"]["stripes"] = stripes
    scenario["lan"] = {"rtt_ms": 5, "mbit_s": LAN_OVER_WAN * scenario["wan"]["mbit_s"]}
    for region in scenario["region"]:
        region["spares"] = 1
    return scenario


def _strike(bench: Bench, name: str, machine: str, fault: Document, at_s: int = 45) -> None:
    scenario = _hubs(at_s + AFTER_S, regions=3, sites=3, stripes=4)
    scenario["event"] = [fault | {"at_s": at_s, "target": [machine]}]
    figures = _figures(bench.run({name: scenario})[name].record)
    shown = (f"{key} {value:.1f}" for key, value in figures.items() if key != "led")
    print(f"{name}: led {figures['led']}, {', '.join(shown)}")
    for key, most in GOALS.items():
        bench.judge(f"{name}: {key} {figures[key]:.1f}, against {most}", figures[key] <= most)


def _reboot(down_s: float) -> Document:
    return {"do": "old_disk", "age_s": 0, "for_s": down_s}


def restart(bench: Bench) -> None:
    """A worker's process is killed, and starts again after 1 s."""
    _strike(bench, "restart", "stripe:follower/2", {"do": "kill", "for_s": 1})


def reboot(bench: Bench) -> None:
    """A worker's machine reboots in 3 s."""
    _strike(bench, "reboot", "stripe:follower/2", _reboot(3))


def slow_reboot(bench: Bench) -> None:
    """The same in 20 s."""
    _strike(bench, "slow-reboot", "stripe:follower/2", _reboot(20))


def lose_worker(bench: Bench) -> None:
    """A worker goes silent for good."""
    _strike(bench, "lose-worker", "stripe:follower/2", {"do": "pause"})


def lose_late(bench: Bench) -> None:
    """The same after the run's first checkpoint, which is twice the size of version 0."""
    _strike(bench, "lose-late", "stripe:follower/2", {"do": "pause"}, at_s=125)


def lose_head(bench: Bench) -> None:
    """The head of a region that doesn't lead goes silent for good."""
    _strike(bench, "lose-head", "stripe:follower/0", {"do": "pause"})


def lose_leader(bench: Bench) -> None:
    """The leader's head goes silent for good."""
    _strike(bench, "lose-leader", "stripe:leader/0", {"do": "pause"})


def churn(bench: Bench) -> None:
    """All 42 machines of 6 regions are killed, rebooted or emptied in turn, in 5 minutes."""
    scenario = _hubs(CHURN_S + 50, regions=6, sites=1, stripes=CHURN_STRIPES)
    draw = random.Random(1)
    places = [f"stripe:{{}}/{stripe}" for stripe in range(CHURN_STRIPES)] + ["spare:{}/0"]
    turns = [
        [place.format(region["name"]) for place in draw.sample(places, len(places))]
        for region in scenario["region"]
    ]
    machines = list(itertools.chain(*zip(*turns, strict=True)))
    faults: list[Document] = [
        {"do": "kill", "for_s": 1},
        _reboot(10),
        {"do": "wipe", "for_s": 10},
    ]
    scenario["event"] = [
        {"at_s": 25 + turn * CHURN_S / len(machines), "target": [machine]} | draw.choice(faults)
        for turn, machine in enumerate(machines)
    ]
    report = bench.run({"churn": scenario})["churn"].report
    worst = report["worst_region_goodput"]
    bench.judge(
        f"churn: {report['goodput']:.2f} of the work counts, and {worst:.2f} in the worst region, "
        f"against {LEAST_GOODPUT}; {report['versions']} versions",
        worst >= LEAST_GOODPUT,
    )


def _kept(update: Update) -> float:
    if update.fates[-1]["verdict"] != "applied":
        return 0
    return float(math.prod(line["discount"] for line in update.receipts + update.fates))


def _losses(record: Record, sites: Sequence[Site]) -> dict[str, float]:
    losses = dict.fromkeys(("lost", "unreceipted", "discounted"), 0.0)
    for update in record.updates:
        if update.site in sites and update.fates:
            kind = "discounted" if _kept(update) else "lost" if update.delta else "unreceipted"
            work_s = sum(step["nominal_s"] for step in update.steps)
            losses[kind] += work_s * (1 - _kept(update)) / len(sites)
    return losses


def _figures(record: Record) -> dict[str, float]:
    fault = only(record.actions, "fault")[0]["t"]
    struck = next(line for line in only(record.actions, "process") if line["t"] >= fault)["name"]
    [region] = (r for r in record.scenario.regions if struck in (m.name for m in r.machines))
    own = [site for site in record.sites if site.region == region]
    others = [site for site in record.sites if site.region != region]
    leaders = only(itertools.chain(*record.observers.values()), "leader")
    leader = max((x for x in leaders if x["t"] < fault and x["leader"]), key=lambda x: x["t"])

    def first(times: Iterable[float]) -> float:
        return float(min((t - fault for t in times if t > fault), default=math.inf))

    def longest_gap(times: Iterable[float]) -> float:
        spans = itertools.pairwise([*(t for t in times if t < record.end), record.end])
        return max(end - start for start, end in spans if end > fault)

    def no_rounds(site: Site) -> float:
        return longest_gap(line["t"] for line in only(record.sites[site], "model"))

    sent = [(u.sent["t"], u) for u in record.updates if u.site in own and u.sent and u.fates]

    def counted(since: float) -> float:
        versions = (record.applied_in(update.delta) for t, update in sent if t > since)
        return first(record.acknowledged[v] for v in versions if v in record.acknowledged)

    in_full = counted(max([fault, *(t for t, update in sent if _kept(update) < 1)]))
    before = [t for t in record.work_times if t < fault][2:]
    period = (before[-1] - before[0]) / (len(before) - 1)
    # Until three versions after the region's return, so that ordinary jitter doesn't add up.
    after = [t for t in record.work_times if t > fault]
    after = after[: sum(t <= fault + in_full for t in after) + 3]
    logs = (line for site in own for line in only(record.sites[site], "log"))
    return {
        "led": leader["leader"] == region.name,
        "noticed": first(line["t"] for line in logs if line["warning"]),
        "no_rounds": statistics.median(map(no_rounds, own)),
        "serves": first(line["t"] for line in only(record.observers[region], "up")),
        "counts": counted(fault),
        "in_full": in_full,
        **_losses(record, own),
        "period": period,
        "version_gap": longest_gap(record.work_times),
        "versions_lost": (after[-1] - before[-1]) / period - len(after),
        "others_no_rounds": max(map(no_rounds, others)),
        "others_lost": sum(_losses(record, others).values()),
    }


if __name__ == "__main__":
    CASES = (restart, reboot, slow_reboot, lose_worker, lose_late, lose_head, lose_leader, churn)
    sys.exit(main(__doc__, CASES))
