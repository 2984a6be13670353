"""The systems that are compared, each with the best settings that its sweep found."""

from dataclasses import dataclass, field
from typing import Any

Settings = dict[str, Any]


@dataclass(frozen=True)
class System:
    label: str
    kind: str  # Picks with_KIND.py.
    settings: Settings
    conditions: dict[str, Settings] = field(
        default_factory=dict
    )  # Where it runs, and what changes.

    @property
    def is_rival(self) -> bool:
        return self.kind in ("torchft", "hivemind")


_TORCHFT = {"bits": 8, "timeout_s": 30, "quorum_timeout_s": 60, "join_timeout_s": 20}
_DILOCO = _TORCHFT | {"rate": 0.0014, "alpha": 0, "outer_rate": 1.0, "momentum": 0.6}
# Everyone waits while a site fetches the model, so going on without failed sites is faster.
_SHRINKING = {"timeout_s": 12, "quorum_timeout_s": 300, "join_timeout_s": 10, "rejoin": False}

SYSTEMS = {
    "headwater": System(
        "Headwater",
        "headwater",
        {"rate": 0.0014},
        {"calm": {}, "faults": {}, "fast": {"duration_s": 240}},
    ),
    "streaming": System(
        "torchft Streaming DiLoCo, 8-bit ring",
        "torchft",
        _DILOCO | {"period": 48, "fragments": 4, "delay": 11},
        {"calm": {}, "faults": _SHRINKING},
    ),
    "streaming-bf16": System(
        "torchft Streaming DiLoCo, gloo in bf16",
        "torchft",
        _DILOCO | {"bits": 16, "period": 80, "fragments": 4, "delay": 19},
        {"calm": {}},
    ),
    "diloco": System(
        "torchft DiLoCo, 8-bit ring",
        "torchft",
        _DILOCO | {"period": 60, "fragments": 1, "delay": 0, "outer_rate": 1.1},
        {"calm": {"duration_s": 540}, "faults": _SHRINKING | {"duration_s": 540}},
    ),
    "ddp": System(
        "torchft, gradients every step",
        "torchft",
        _TORCHFT | {"rate": 0.002, "period": 1},
        {"fast": {}},
    ),
    "hivemind": System(
        "Hivemind, 8 bits",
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
    "geomx": System(
        "Our stand-in: GeoMX-style",
        "tiers",
        {"rate": 0.002, "bits": 16, "round": 2, "period": 320, "outer_rate": 1.0, "momentum": 0.3},
        {"calm": {"duration_s": 1200}, "faults": {}},
    ),
    "central": System(
        "Our stand-in: central tier, our codec",
        "tiers",
        {"rate": 0.0014, "bits": 1.9, "round": 1, "period": 72, "outer_rate": 1.0, "momentum": 0.6},
        {"calm": {"duration_s": 540}, "faults": {}},
    ),
    "limit": System(
        "Synchronous, free communication",
        "synchronous",
        {"rate": 0.002, "points": 50},
        {"calm": {}, "fast": {}},
    ),
}
