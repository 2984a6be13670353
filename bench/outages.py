"""Measures how far the loss jumps after cuts and crashes, in versions and at sites apart."""

import itertools
import sys
from collections.abc import Iterable, Sequence

from headwater_lab.checks.progress import SPIKE
from measuring import ROOT, Bench, Document, Run, main

JOB = [
    "env",
    f"PYTHONPATH={ROOT}/python",
    f"{ROOT}/.venv/bin/python",
    str(ROOT / "bench/client/falling_loss.py"),
]
REGIONS = ("north", "south", "east")
# From here on the loss halves every 45 steps.
FAULT_AT_S = 6.8
CALM_AFTER_S = 4
ALL_HUBS = [f"aggregator:{name}" for name in REGIONS]
ALL_REGIONS = [f"region:{name}" for name in REGIONS]


def calm(bench: Bench) -> None:
    """No fault, to compare with."""
    _measure(bench, "calm")


def kills(bench: Bench) -> None:
    """One hub is killed for 1.2, 2.2 or 4 s, or all hubs for 1.2 or 4 s."""
    for for_s in (1.2, 2.2, 4):
        _measure(bench, f"one-hub-{for_s}", _event("kill", ALL_HUBS[2:], for_s))
    for for_s in (1.2, 4):
        _measure(bench, f"all-hubs-{for_s}", _event("kill", ALL_HUBS, for_s))


def cuts(bench: Bench) -> None:
    """All links or one region's are cut. Then two cuts, with a heal that one region misses."""
    for for_s in (0.6, 1.5, 2.5):
        _measure(bench, f"all-cut-{for_s}", _event("cut", ALL_REGIONS, for_s))
    _measure(bench, "one-cut-2.5", _event("partition", ALL_REGIONS[2:], 2.5))
    twice = [_event("cut", ALL_REGIONS, 3, after_s) for after_s in (-3, 1.5)]
    _measure(bench, "missed-heal", *twice, _event("partition", ALL_REGIONS[2:], 7.5, -3))


def long_versions(bench: Bench) -> None:
    """All links are cut for a few versions, of 20 steps each."""
    for for_s in (1, 1.5):
        _measure(bench, f"long-versions-{for_s}", _event("cut", ALL_REGIONS, for_s), beat_s=0.3)


def _event(do: str, target: Sequence[str], for_s: float, after_s: float = 0) -> Document:
    return {"at_s": FAULT_AT_S + after_s, "do": do, "target": list(target), "for_s": for_s}


def _scenario(events: Sequence[Document], beat_s: float) -> Document:
    healed_s = max((event["at_s"] + event["for_s"] for event in events), default=FAULT_AT_S)
    return {
        "seed": 1,
        "duration_s": healed_s + CALM_AFTER_S,
        "model": {"kind": "script", "command": JOB, "evaluate": JOB, "snapshots": 1000},
        "wan": {"mbit_s": 20, "rtt_ms": [10, 20]},
        "hub": {"beat": beat_s},
        "region": [{"name": name, "sites": 2, "step_ms": 15} for name in REGIONS],
        "event": list(events),
    }


def _measure(bench: Bench, name: str, *events: Document, beat_s: float = 0.1) -> None:
    """One run at a time, so that the fault comes at about the same step in each."""
    run = bench.run({name: _scenario(events, beat_s)})[name]
    since = run.record.begin + min((event["at_s"] for event in events), default=FAULT_AT_S)
    curve = [(t, loss) for _, t, loss in run.record.losses if loss is not None]
    at_sites = [_largest_rise(losses, since) for losses in _sites_losses(run)]
    rise = _largest_rise(curve, since)
    bench.judge(
        f"{name}: versions rose {rise:.2f} times ({len(curve)} of {len(run.record.versions)} "
        f"seen), and ended at {curve[-1][1]:.5f}. Sites rose "
        + ", ".join(f"{each:.1f}" for each in at_sites),
        rise <= SPIKE,
    )


def _sites_losses(run: Run) -> Iterable[list[tuple[float, float]]]:
    for file in sorted(run.folder.root.rglob("*.losses")):
        yield [(float(t), float(loss)) for t, loss in map(str.split, file.read_text().splitlines())]


def _largest_rise(curve: Sequence[tuple[float, float]], since: float) -> float:
    """Of a loss over the least before it."""
    least = itertools.accumulate((loss for _, loss in curve), min)
    return max(loss / before for (t, loss), before in zip(curve, least, strict=True) if t >= since)


if __name__ == "__main__":
    sys.exit(main(__doc__, (calm, kills, cuts, long_versions)))
