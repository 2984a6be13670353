"""The limit: one model with all sites' tokens in each step, in virtual time."""

from typing import Any

from headwater_lab.scenarios.scenario import Scenario
from model import ROWS, Learner, Transformer, flat, validation_loss

STEPS_A_POINT = 10


def run_synchronous(scenario: Scenario, rate: float, target: float | None) -> dict[str, Any]:
    """No one waits even for slow sites, whose batches shrink instead."""
    step_ms = min(site.step_ms for site in scenario.sites)
    rows = round(sum(ROWS * step_ms / site.step_ms for site in scenario.sites))
    learner, judged = Learner(scenario.seed, (0, 0), rate, rows), Transformer(scenario.seed)
    curve = []
    for step in range(1, int(scenario.duration_s * 1000 / step_ms) + 1):
        learner.find_gradients()
        learner.optimizer.step()
        if step % STEPS_A_POINT == 0:
            loss = validation_loss(judged, flat(learner.model.parameters()))
            curve.append([round(step * step_ms / 1000, 1), round(loss, 4)])
            if target is not None and loss <= target:
                break
    return {"loss": curve, "duration_s": round(curve[-1][0])}
