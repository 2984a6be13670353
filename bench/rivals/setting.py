"""The main job's scenarios, cut down to what one machine holds in PyTorch."""

from pathlib import Path
from typing import Any

from headwater_lab.scenarios.scenario_file import read_toml

ROOT = Path(__file__).resolve().parents[2]
VALUES = 940_992
SITES_PER_REGION = 2
CONDITIONS = {"calm": 400, "faults": 400, "fast": 150}  # With their seconds.
# What torchft with each site as a replica reaches at 80% of a calm run, and of a fast one.
TARGETS = {"calm": 2.324, "faults": 2.324, "fast": 2.374}
FAST_WAN = {"mbit_s": 1000, "rtt_ms": [2, 10], "loss_percent": 0}


def scenario_source(condition: str, seed: int) -> dict[str, Any]:
    source = read_toml(ROOT / "scenarios/halvard-faults.toml")
    link_scale = VALUES / source["model"]["values"]
    events = _events(source["event"], CONDITIONS[condition] / source["duration_s"], link_scale)
    source["wan"]["mbit_s"] *= link_scale
    if condition == "fast":
        source["wan"] = dict(FAST_WAN)
    for region in source["region"]:
        region["sites"] = SITES_PER_REGION
    return source | {
        "seed": seed,
        "duration_s": CONDITIONS[condition],
        "model": {"kind": "synthetic", "values": VALUES},
        "event": events if condition == "faults" else [],
    }


def _events(events: list[dict[str, Any]], pace: float, link_scale: float) -> list[dict[str, Any]]:
    """Fewer sites fail less often, so one kill in three is kept. Others have no hubs to pause."""
    kills = [event for event in events if event["target"][0].startswith("site:")]
    kept = kills[::3] + [e for e in events if e not in kills and e["do"] != "pause"]
    for event in kept:
        for key, scale in (("at_s", pace), ("for_s", pace), ("mbit_s", link_scale)):
            if key in event:
                event[key] *= scale
        place, slash, _ = event["target"][0].partition("/")
        event["target"] = [f"{place}/1" if slash else place]
    return kept
