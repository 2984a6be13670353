"""Measures what faults cost, with real processes behind the WAN emulator."""

import itertools
import random
import statistics
import sys

from measuring import REGIONS, Bench, Document, Record, Run, gaps, halvard_shape, main, only

KILL_RUNS = 5
KILLS_PER_RUN = 10
CALM_S = 30
KILL_EVERY_S = 28
DOWN_S = 8
MOST_EXTRA_DELAY_S = 3

VICTIM = "tokyo"
MOST_OF_LINK_TIME = 1.5
CHECKPOINT_EVERY = 8

SOAK_VERSIONS = 10_000
SOAK_S = (90, 450)
MOST_GROWTH = 1.1


def kills(bench: Bench) -> None:
    """How late the next version is after each of 50 kills, half of them of the leader."""
    runs = bench.run({f"kills-{seed}": _kills_scenario(seed) for seed in range(KILL_RUNS)})
    period_s = statistics.mean(run.period_s(CALM_S / 4, CALM_S) for run in runs.values())
    delays: dict[str, list[float]] = {"leader": [], "owner": []}
    for run in runs.values():
        for fault in only(run.record.actions, "fault"):
            victim = "leader" if _led(run.record, fault["text"], fault["t"]) else "owner"
            delays[victim].append(_longest_gap_s(run.record, fault["t"]) - period_s)
    for victim, values in delays.items():
        median_s, worst_s = statistics.median(values), max(values)
        print(f"{len(values)} x {victim}: delay p50 {median_s:.1f} s, worst {worst_s:.1f} s")
    worst_s = max(itertools.chain(*delays.values()))
    bench.judge(
        f"p99 delay {worst_s:.1f} s, against a period of {period_s:.1f} s + {MOST_EXTRA_DELAY_S} s",
        worst_s <= period_s + MOST_EXTRA_DELAY_S,
    )


def _kills_scenario(seed: int) -> Document:
    draw = random.Random(seed)
    events = [
        {
            "at_s": CALM_S + index * KILL_EVERY_S + draw.uniform(0, 4),
            "do": "kill",
            "target": [f"aggregator:{draw.choice(REGIONS)}" if index % 2 else "leader"],
            "for_s": DOWN_S,
        }
        for index in range(KILLS_PER_RUN)
    ]
    return halvard_shape(CALM_S + KILLS_PER_RUN * KILL_EVERY_S) | {"seed": seed, "event": events}


def _led(record: Record, fault: str, t: float) -> bool:
    """Whether the fault names the hub that was last seen to lead. A random one may be it."""
    seen = only(itertools.chain(*record.observers.values()), "leader")
    before = (line for line in seen if line["t"] < t and line["leader"])
    return max(before, key=lambda line: line["t"])["leader"] in fault


def _longest_gap_s(record: Record, killed_at: float) -> float:
    """A version that was already chosen may still appear, so all gaps count until the restart."""
    spans = itertools.pairwise([*record.work_times, record.end])
    return max(
        end - start for start, end in spans if start < killed_at + DOWN_S and end > killed_at
    )


def wipe(bench: Bench) -> None:
    """How soon a hub with an empty disk has work in a version again."""
    scenarios = {}
    for at_s in (45, 65):
        event = {"at_s": at_s, "do": "wipe", "target": [f"aggregator:{VICTIM}"], "for_s": 1}
        scenario = scenarios[f"wipe-at-{at_s}"] = halvard_shape(260) | {"event": [event]}
        # With the default of 32, the run would be twice as long before a checkpoint is of any use.
        scenario["hub"]["checkpoint_every"] = CHECKPOINT_EVERY
    for name, run in bench.run(scenarios).items():
        record = run.record
        newest = _newest_at(record, _healed_at(record))
        weights_bytes = record.versions[0]["step_bytes"]
        # Until their second checkpoint peers keep version 0, which has no momentum to fetch.
        if newest < 2 * CHECKPOINT_EVERY:
            _judge_return(bench, name, run, 0, weights_bytes)
        else:
            _judge_return(bench, name, run, newest - newest % CHECKPOINT_EVERY, 2 * weights_bytes)


def cut_off(bench: Bench) -> None:
    """How soon a region that was cut off for 25 or 90 s has work in a version again."""
    scenarios = {}
    for for_s in (25, 90):
        event = {"at_s": 15, "do": "partition", "target": [f"region:{VICTIM}"], "for_s": for_s}
        scenarios[f"cut-off-{for_s}"] = halvard_shape(50 + 2 * for_s) | {"event": [event]}
    for name, run in bench.run(scenarios).items():
        record = run.record
        shown = only(record.observers[record.scenario.regions[REGIONS.index(VICTIM)]], "version")
        held = max(line["version"] for line in shown if line["t"] < _healed_at(record))
        _judge_return(bench, name, run, held, 0)


def _healed_at(record: Record) -> float:
    event = record.scenario.events[0]
    return record.begin + event.at_s + (event.for_s or 0)


def _newest_at(record: Record, t: float) -> int:
    return max(version for version, seen_at in record.acknowledged.items() if seen_at <= t)


def _judge_return(bench: Bench, name: str, run: Run, held: int, checkpoint_bytes: int) -> None:
    """The hub needs a checkpoint of this size, if any, and the steps after version `held`."""
    record, healed_at = run.record, _healed_at(run.record)
    region = record.scenario.regions[REGIONS.index(VICTIM)]
    versions = (record.applied_in(u.delta) for u in record.updates if u.site.region == region)
    later = [v for v in versions if v is not None and v > _newest_at(record, healed_at)]
    if not later:
        bench.judge(f"{name}: not back after {record.end - healed_at:.0f} s", False)
        return
    back = min(later)
    back_s = record.acknowledged[back] - healed_at
    step_bytes = sum(record.versions[version]["step_bytes"] for version in range(held + 1, back))
    link_s = (checkpoint_bytes + step_bytes) * 8 / (region.link.mbit_s * 1e6)
    meanwhile = gaps(t for t in record.work_times if healed_at <= t <= healed_at + back_s)
    print(
        f"{name}: versions went on every {statistics.mean(meanwhile):.1f} s, at worst "
        f"{max(meanwhile):.1f} s; goodput {run.report['goodput']:.3f}"
    )
    bench.judge(
        f"{name}: back after {back_s:.1f} s, {back_s / link_s:.2f} x its link's {link_s:.1f} s",
        back_s <= MOST_OF_LINK_TIME * link_s,
    )


def soak(bench: Bench) -> None:
    """A hub's memory and disk after 10,000 versions with churn, against a fifth as long a run."""
    runs = bench.run(
        {f"soak-{length}": _soak_scenario(length) for length in SOAK_S}, "--keep-disks"
    )
    short, long = (_footprint_mb(name, run) for name, run in runs.items())
    versions = max(run.report["versions"] for run in runs.values())
    bench.judge(f"{versions} versions, against {SOAK_VERSIONS}", versions >= SOAK_VERSIONS)
    for what, before, after in zip(("memory", "disk"), short, long, strict=True):
        figure = f"{what} without the ledger: {before:.2f} MB, then {after:.2f} MB"
        bench.judge(figure, after <= MOST_GROWTH * before)


def _soak_scenario(duration_s: int) -> Document:
    """The first region's hub is never disturbed, so that a leak in it would add up."""
    draw = random.Random(1)
    events = []
    for at_s in range(5, duration_s - 10, 10):
        region = draw.choice(REGIONS[1:4])
        do = draw.choice(("kill", "wipe", "pause", "partition"))
        target = f"{'region' if do == 'partition' else 'aggregator'}:{region}"
        site = f"site:{draw.choice(REGIONS[:4])}/0"
        events.append({"at_s": at_s, "do": do, "target": [target], "for_s": draw.uniform(0.2, 3)})
        events.append({"at_s": at_s + 5, "do": "kill", "target": [site], "for_s": 1})
    scenario = halvard_shape(duration_s, values=16_384, regions=4, speed=100) | {"event": events}
    scenario["wan"] |= {"mbit_s": 100, "loss_percent": 0}
    scenario["hub"] |= {"wan_bits": 4}
    return scenario


def _footprint_mb(name: str, run: Run) -> tuple[float, float]:
    """The undisturbed hub's peak memory and peak disk, each less its ledger."""
    region = run.record.scenario.regions[0]
    usage = next(line for line in only(run.record.actions, "usage") if line["name"] == region.hub)
    ledger_mb = (run.folder.disk(region.machines[0]) / "ledger.hw").stat().st_size / 1e6
    memory_mb, disk_mb = usage["hub_peak_rss_mb"], usage["hub_peak_disk_mb"]
    print(
        f"{name}: {run.report['versions']} versions, {len(run.record.scenario.events)} faults; "
        f"memory {memory_mb:.1f} MB, disk {disk_mb:.2f} MB, ledger {ledger_mb:.2f} MB"
    )
    return memory_mb - ledger_mb, disk_mb - ledger_mb


if __name__ == "__main__":
    sys.exit(main(__doc__, (kills, wipe, cut_off, soak)))
