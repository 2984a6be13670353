"""P8: the bytes of all of a region's machines together, in every 5 s."""

from collections import defaultdict

from probes import BEAT_S

SPAN_S = 5
# A hub reads its file within a second, and the new budget holds a round trip later.
TAKES_S = 1.5


def budget_during(record, region, first_s, last_s):
    """In bytes a second: the highest that any of the region's machines may have had."""
    rates = [record.plan["regions"][region]["budget_mbit_s"]]
    for line in record.commands["budget"]:
        if line["region"] == region and line["began"] < last_s:
            rates = [*(rates if line["t"] + TAKES_S > first_s else []), float(line["value"])]
    return max(rates) * 1e6 / 8


def left_behind(record, region, second):
    """Its budget is so low that its hub need not follow the run."""
    usual = record.plan["regions"][region]["budget_mbit_s"] * 1e6 / 8
    return budget_during(record, region, second, second + 1) < usual / 6


def within_budget(record, count):
    for region in record.world.regions:
        beats = defaultdict(dict)
        for life in record.machines:
            for beat in life.events["wire"] if life.region == region else ():
                beats[int((beat["t"] - beat["took"]) / BEAT_S)][life] = beat
        for at, first in beats.items():
            last = beats.get(at + int(SPAN_S / BEAT_S), {})
            if pairs := [(first[life], last[life]) for life in first if life in last]:
                yield from judge_span(record, count, region, pairs)


def judge_span(record, count, region, pairs):
    began = min(first["t"] - first["took"] for first, _ in pairs)
    ended = max(last["t"] for _, last in pairs)
    budget = budget_during(record, region, began, ended)
    lowered = budget < record.plan["regions"][region]["budget_mbit_s"] * 1e6 / 8
    count["spans under a lowered budget" if lowered else "spans"] += 1
    for way in ("sent", "received"):
        moved = sum(last[way] - first[way] for first, last in pairs)
        used = moved / (budget * max(SPAN_S, ended - began))
        key = f"most of a budget {way}"
        count[key] = max(count[key], round(used, 3))
        if used > 1:
            yield f"r{region} {way} {used:.3f} of its budget from {record.when(began)}"
