"""Measures what a weak region keeps of its work, and what it costs the others."""

import statistics
import sys

from headwater_lab.records.record import delta_parts
from measuring import Bench, Document, Run, gaps, halvard_shape, main

RAMP_S = 15
MOST_SLOWER = 1.25
LEAST_KEPT_ON_A_THIN_LINK = 0.8
LEAST_KEPT_ON_A_THIN_LAN = 0.9
CUT_FROM_S, CUT_FOR_S = 15, 90
MOST_OF_LINK_TIME = 1.3


def _regions(count: int, duration_s: float, values: int = 2_000_000) -> Document:
    regions = [{"name": f"r{index}", "sites": 1, "step_ms": 400} for index in range(count)]
    return halvard_shape(duration_s, values) | {"region": regions}


def _worst(run: Run) -> str:
    goodput, discount = (run.report[f"worst_region_{key}"] for key in ("goodput", "discount"))
    return f"the worst region keeps {goodput:.3f} of its work, at a mean discount of {discount:.2f}"


def _judge_period(bench: Bench, name: str, usual_s: float, period_s: float) -> None:
    figure = f"{name}: period {period_s:.2f} s, against {usual_s:.2f} s"
    bench.judge(figure, period_s <= MOST_SLOWER * usual_s)


def _thin_links(bench: Bench, count: int, thin: int) -> None:
    """The run outlasts the 8 S + 7 versions for which a lagging region's work is still taken."""
    name, length_s = f"fifth-{thin}-of-{count}", 240
    scenario = _regions(count, length_s)
    targets = [f"region:{region['name']}" for region in scenario["region"][-thin:]]
    event = {"at_s": RAMP_S, "do": "link", "mbit_s": scenario["wan"]["mbit_s"] / 5}
    scenario["event"] = [event | {"target": targets}]
    equal = bench.run({f"equal-{count}": _regions(count, 60)})[f"equal-{count}"]
    run = bench.run({name: scenario})[name]
    _judge_period(bench, name, equal.period_s(RAMP_S, 60), run.period_s(RAMP_S, length_s))
    kept = run.report["worst_region_goodput"]
    bench.judge(f"{name}: {_worst(run)}", kept >= LEAST_KEPT_ON_A_THIN_LINK)


def one_of_5(bench: Bench) -> None:
    """One region of five has a fifth of a link."""
    _thin_links(bench, 5, 1)


def three_of_28(bench: Bench) -> None:
    """Three regions of 28 have."""
    _thin_links(bench, 28, 3)


def thin_lan(bench: Bench) -> None:
    """One region has a LAN on which a round lasts several versions."""
    scenarios = {}
    for round_s in (6, 9):
        scenario = scenarios[f"lan-{round_s}"] = _regions(5, 240)
        scenario["lan"] = {"mbit_s": 1000, "mtu": 1500}
        scenario["promises"] = {"silence_s": 20}  # A chunk of a first model takes over 5 s here.
        update_mbit = 5 * scenario["model"]["values"] / 1e6
        scenario["region"][-1]["lan_mbit_s"] = update_mbit / round_s
    for name, run in bench.run(scenarios).items():
        rounds = run.record.rounds[run.record.scenario.regions[-1]]
        took_s = statistics.median(gaps(line["t"] for line in rounds))
        print(f"{name}: a round takes {took_s:.1f} s, a version {run.period_s(RAMP_S, 240):.1f} s")
        kept = run.report["worst_region_goodput"]
        bench.judge(f"{name}: {_worst(run)}", kept >= LEAST_KEPT_ON_A_THIN_LAN)


def cut(bench: Bench) -> None:
    """How soon a region's work counts in full again, after it was cut off for 90 s."""
    event = {"at_s": CUT_FROM_S, "do": "partition", "target": ["region:r7"], "for_s": CUT_FOR_S}
    run = bench.run({"cut": _regions(8, 240) | {"event": [event]}})["cut"]
    record, healed_s = run.record, CUT_FROM_S + CUT_FOR_S
    times = {version: t - record.begin for version, t in record.acknowledged.items()}
    missed = [version for version, t in times.items() if CUT_FROM_S < t <= healed_s]
    missed_bits = 8 * sum(record.versions[version]["step_bytes"] for version in missed)
    link_s = missed_bits / (record.scenario.regions[-1].link.mbit_s * 1e6)
    usual_s = run.period_s(CUT_FROM_S + 10, healed_s)
    applied = [
        (times[each.parent + 1] - healed_s, each.line.get("discount", 1))
        for each in record.each_judgement()
        if each.applied and delta_parts(each.line["delta"])[0] == 7 and each.parent >= missed[-1]
    ]
    if not (in_full := [t for t, discount in applied if discount == 1]):
        return bench.judge("its work never counted in full again", False)
    print(f"its work was applied after {applied[0][0]:.0f} s; {_worst(run)}")
    _judge_period(bench, "meanwhile", usual_s, run.period_s(healed_s, healed_s + in_full[0]))
    limit_s = MOST_OF_LINK_TIME * link_s + 2 * usual_s
    figure = f"in full after {in_full[0]:.0f} s, against {limit_s:.0f} s"
    bench.judge(f"{figure}; its missed bytes need {link_s:.0f} s", in_full[0] <= limit_s)


if __name__ == "__main__":
    sys.exit(main(__doc__, (one_of_5, three_of_28, thin_lan, cut)))
