"""Measures how the hubs use their links, with real processes behind the WAN emulator."""

import statistics
import sys

from measuring import Bench, Document, Run, halvard_shape, main

HALVED_S = (45, 135)
MOST_SLOWER = 1.25

GIGABIT_VALUES = 60_000_000
GIGABIT_S = 70
RAMP_S = 20
LEAST_LINK_SHARE = 0.8

SEEDS = (1, 2)
LEAST_SAVED = 0.25
MOST_LOSS = 1.005


def half(bench: Bench) -> None:
    """The period at full pace while one region's link, unannounced, runs at half its rate."""
    start_s, end_s = HALVED_S
    scenarios = {}
    for region in ("tokyo", "virginia"):
        scenario = scenarios[f"half-{region}"] = halvard_shape(end_s)
        event = {"do": "link", "target": [f"region:{region}"], "at_s": start_s}
        scenario["event"] = [event | {"mbit_s": scenario["wan"]["mbit_s"] / 2}]
    for name, run in bench.run(scenarios).items():
        before_s, after_s = run.period_s(10, start_s), run.period_s(start_s, end_s)
        print(f"{name}: goodput of the worst region {run.report['worst_region_goodput']:.3f}")
        bench.judge(
            f"{name}: period {before_s:.2f} s, then {after_s:.2f} ({after_s / before_s - 1:+.0%})",
            after_s <= MOST_SLOWER * before_s,
        )


def wide(bench: Bench) -> None:
    """Whether the hubs alone hold the budget on links 10x as large, through a catch-up too."""
    scenario = halvard_shape(70)
    budget_mbit_s = scenario["wan"]["mbit_s"]
    scenario["wan"] |= {"budget_mbit_s": budget_mbit_s, "mbit_s": 10 * budget_mbit_s}
    scenario["event"] = [{"at_s": 25, "do": "kill", "target": ["leader"], "for_s": 15}]
    run = bench.run({"wide": scenario})["wide"]
    peak = max(link["peak_budget_share"] for link in run.report["wan"].values())
    bench.judge(f"the busiest 5 s of any link took {peak:.1%} of the budget", peak <= 1)


def gigabit(bench: Bench) -> None:
    """The share of 1 Gbit/s links that a large vector's versions fill, at 200 and 400 ms."""
    for rtt_ms in (200, 400):
        scenario = halvard_shape(GIGABIT_S, GIGABIT_VALUES, regions=3)
        scenario["wan"] |= {"mbit_s": 1000, "rtt_ms": [rtt_ms, rtt_ms], "mtu": 9000}
        scenario["hub"] |= {"wan_bits": 32}
        name = f"gigabit-{rtt_ms}"
        run = bench.run({name: scenario})[name]
        period_s = run.period_s(RAMP_S, GIGABIT_S)
        regions = run.record.scenario.regions
        step_bytes = run.record.versions[1]["step_bytes"]
        # A hub sends its delta less its own shards, and those shards' slices to every other hub.
        sent_bytes = 2 * step_bytes * (len(regions) - 1) / len(regions)
        share = sent_bytes * 8 / period_s / (regions[0].link.mbit_s * 1e6)
        cores = run.report["hub_cpu_s"] / GIGABIT_S
        bench.judge(
            f"{name}: a version every {period_s:.2f} s, so payload is {share:.1%} of the link; "
            f"a hub uses {cores:.1f} cores",
            share >= LEAST_LINK_SHARE,
        )


def beat(bench: Bench) -> None:
    """Bytes and final loss of the adaptive beat, against full pace and a fixed beat."""
    arms = {kind: _train(bench, kind, kind) for kind in ("fastest", "adaptive")}
    equal_s = statistics.mean(
        run.record.scenario.duration_s / run.report["versions"] for run in arms["adaptive"]
    )
    arms["fixed"] = _train(bench, "fixed", round(equal_s, 3))
    sent = {kind: statistics.mean(map(_sent_mb, runs)) for kind, runs in arms.items()}
    losses = {kind: [run.report["final_loss"] for run in runs] for kind, runs in arms.items()}
    loss = {kind: statistics.mean(values) for kind, values in losses.items()}
    for kind in arms:
        each = ", ".join(f"{value:.4f}" for value in losses[kind])
        tokens = statistics.mean(run.report["tokens"] for run in arms[kind])
        print(f"{kind}: {sent[kind]:.1f} MB, {tokens:,.0f} tokens, loss {loss[kind]:.4f} ({each})")
    saved = 1 - sent["adaptive"] / sent["fastest"]
    bench.judge(f"{saved:.1%} fewer bytes than at full pace", saved >= LEAST_SAVED)
    for kind, most in (("fastest", MOST_LOSS), ("fixed", 1)):
        ratio = loss["adaptive"] / loss[kind]
        bench.judge(f"loss {ratio - 1:+.2%} against the {kind} beat", ratio <= most)


def steady(bench: Bench) -> None:
    """That the adaptive beat keeps full pace at a constant learning rate."""
    scenario = _training_scenario("adaptive", seed=1)
    scenario["model"]["lr_decay"] = False
    run, length_s = bench.run({"steady": scenario})["steady"], scenario["duration_s"]
    early_s, late_s = run.period_s(5, length_s / 5), run.period_s(0.8 * length_s, length_s)
    bench.judge(f"period {early_s:.2f} s at first, {late_s:.2f} s at last", late_s < 1.05 * early_s)


def _training_scenario(kind: str | float, seed: int) -> Document:
    """1,200 steps."""
    scenario = halvard_shape(240, values=1_000_000, sites=2, speed=2) | {"seed": seed}
    scenario["model"] |= {"kind": "lm", "lr_decay": True, "snapshots": 8}
    scenario["hub"] = {"beat": kind, "wan_bits": 1.2}
    return scenario


def _train(bench: Bench, name: str, kind: str | float) -> list[Run]:
    scenarios = {f"beat-{name}-{seed}": _training_scenario(kind, seed) for seed in SEEDS}
    return list(bench.run(scenarios).values())


def _sent_mb(run: Run) -> float:
    return float(sum(link["bytes_out"] for link in run.report["wan"].values()) / 1e6)


if __name__ == "__main__":
    sys.exit(main(__doc__, (half, wide, gigabit, beat, steady)))
