"""The main job's scenarios, cut down to what one machine holds in PyTorch."""

from pathlib import Path
from typing import Any

from headwater_lab.scenario_file import read_toml

ROOT = Path(__file__).resolve().parents[2]
VALUES = 940_992
SITES_PER_REGION = 2
DURATION_S = 400
FAST_FACTOR = 100
CONDITIONS = ("calm", "faults", "fast")


def scenario_source(condition: str, seed: int) -> dict[str, Any]:
    source = read_toml(ROOT / "scenarios/halvard-faults.toml")
    link_scale = VALUES / source["model"]["values"] * (FAST_FACTOR if condition == "fast" else 1)
    events = _events(source["event"], DURATION_S / source["duration_s"], link_scale)
    source["wan"]["mbit_s"] *= link_scale
    for region in source["region"]:
        region["sites"] = SITES_PER_REGION
    return source | {
        "seed": seed,
        "duration_s": DURATION_S,
        "model": {"kind": "synthetic", "values": VALUES},
        "event": events if condition == "faults" else [],
    }


def _events(events: list[dict[str, Any]], pace: float, link_scale: float) -> list[dict[str, Any]]:
    """Fewer sites fail less often, so one kill in three is kept. Only Headwater has hubs to pause."""
    kills = [event for event in events if event["target"][0].startswith("site:")]
    kept = kills[::3] + [e for e in events if e not in kills and e["do"] != "pause"]
    for event in kept:
        for key, scale in (("at_s", pace), ("for_s", pace), ("mbit_s", link_scale)):
            if key in event:
                event[key] *= scale
        place, slash, _ = event["target"][0].partition("/")
        event["target"] = [f"{place}/1" if slash else place]
    return kept
