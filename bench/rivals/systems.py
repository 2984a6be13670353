"""The systems that are compared, each with the best settings that its sweep found."""

from dataclasses import dataclass
from typing import Any

Settings = dict[str, Any]


@dataclass(frozen=True)
class System:
    kind: str  # Picks with_KIND.py.
    settings: Settings
    conditions: dict[str, Settings]  # Where it runs, and what changes there.


_TORCHFT = {"bits": 8, "timeout_s": 30, "quorum_timeout_s": 60, "join_timeout_s": 20}
_DILOCO = _TORCHFT | {"rate": 0.0014, "alpha": 0, "outer_rate": 1.0, "momentum": 0.6}
_WATCHFUL = {"timeout_s": 12, "quorum_timeout_s": 300, "join_timeout_s": 10}
# Everyone waits while a site fetches the model, so going on without failed sites is faster.
_SHRINKING = _WATCHFUL | {"rejoin": False}
_REGIONS = _DILOCO | {"replica": "region", "rate": 0.002, "momentum": 0.55, "fragments": 4}
_REGION_CONDITIONS: dict[str, Settings] = {"calm": {}, "faults": _WATCHFUL | {"duration_s": 540}}

SYSTEMS = {
    "headwater": System(
        "headwater",
        {"rate": 0.006},
        {"calm": {}, "faults": {}, "fast": {"duration_s": 240}},
    ),
    # torchft, regions as replicas, whitened outer step, 4-bit ring.
    "whitened": System(
        "torchft",
        _REGIONS | {"bits": 4, "whitened_rate": 3.0, "period": 24, "delay": 5},
        _REGION_CONDITIONS,
    ),
    # torchft, regions as replicas, 8-bit ring.
    "regions": System(
        "torchft",
        _REGIONS | {"period": 44, "delay": 10},
        _REGION_CONDITIONS,
    ),
    # torchft Streaming DiLoCo, 8-bit ring.
    "streaming": System(
        "torchft",
        _DILOCO | {"period": 48, "fragments": 4, "delay": 11},
        {"calm": {}, "faults": _SHRINKING},
    ),
    # torchft Streaming DiLoCo, gloo in bf16.
    "streaming-bf16": System(
        "torchft",
        _DILOCO | {"bits": 16, "period": 80, "fragments": 4, "delay": 19},
        {"calm": {}},
    ),
    # torchft DiLoCo, 8-bit ring.
    "diloco": System(
        "torchft",
        _DILOCO | {"period": 60, "fragments": 1, "delay": 0, "outer_rate": 1.1},
        {"calm": {"duration_s": 540}, "faults": _SHRINKING | {"duration_s": 540}},
    ),
    # torchft, gradients every step.
    "ddp": System(
        "torchft",
        _TORCHFT | {"rate": 0.002, "period": 1},
        {"fast": {}},
    ),
    # Hivemind, 8 bits.
    "hivemind": System(
        "hivemind",
        {
            "rate": 0.0014,
            "bits": 8,
            "group": 4,
            "period_s": 45,
            "matchmaking_s": 10,
            "timeout_s": 25,
        },
        {"calm": {"duration_s": 540, "group": 16, "period_s": 90}, "faults": {"duration_s": 540}},
    ),
    # Synchronous, free communication.
    "limit": System(
        "synchronous",
        {"rate": 0.002},
        {"calm": {}, "fast": {}},
    ),
}
