"""The systems that move in lockstep, in one process and in virtual time, for sweeps.

Their communication times are fitted to real runs through the emulator.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from central import Center, Coder, chunks, padded
from headwater_lab.scenario import Scenario
from headwater_lab.scenario_file import parse_scenario
from model import ROWS, Learner, Transformer, assign, flat, fragments_of, validation_loss
from setting import SITES_PER_REGION, VALUES, scenario_source

Settings = dict[str, Any]
Versions = Iterator[tuple[float, torch.Tensor]]

WIRE_FACTOR = 1.08  # Headers and acknowledgements.
RING_FACTOR = 1.2  # A ring leaves its links idle at times.
QUORUM_S = 0.3
HOP_S = 0.035
POINTS = 16


def run_virtual(system: str, settings: Settings, condition: str, seed: int) -> dict[str, Any]:
    scenario = parse_scenario(scenario_source(condition, seed))
    duration_s = settings.get("duration_s", scenario.duration_s)
    train = {"torchft": _diloco, "tiers": _tiers, "synchronous": _synchronous}[system]
    model, loss, due_s = Transformer(seed), [], 0.0
    for time_s, weights in train(scenario, settings):
        if time_s >= min(due_s, duration_s):
            loss.append([round(time_s, 1), round(validation_loss(model, weights), 4)])
            due_s = time_s + duration_s / settings.get("points", POINTS)
        if time_s >= duration_s:
            break
    return {"loss": loss, "duration_s": duration_s}


def _learners(scenario: Scenario, settings: Settings) -> list[Learner]:
    return [Learner(scenario.seed, (site.slot, 0), settings["rate"]) for site in scenario.sites]


def _advance(learners: list[Learner], steps: int) -> None:
    for learner in learners:
        for _ in range(steps):
            learner.find_gradients()
            learner.optimizer.step()


def _slowest_step_s(scenario: Scenario) -> float:
    return max(site.step_ms for site in scenario.sites) / 1000


def _transfer_s(scenario: Scenario, bits: float) -> float:
    return WIRE_FACTOR * VALUES * bits / (scenario.regions[0].link.mbit_s * 1e6)


def _synchronous(scenario: Scenario, settings: Settings) -> Versions:
    """No one waits even for slow sites, whose batches shrink instead."""
    step_ms = min(site.step_ms for site in scenario.sites)
    rows = round(sum(ROWS * step_ms / site.step_ms for site in scenario.sites))
    learner, time_s = Learner(scenario.seed, (0, 0), settings["rate"], rows), 0.0
    while True:
        _advance([learner], 1)
        time_s += step_ms / 1000
        yield time_s, flat(learner.model.parameters())


def _diloco(scenario: Scenario, settings: Settings) -> Versions:
    """torchft's rule. The all-reduce's rounding is left out."""
    learners, shared = _learners(scenario, settings), Transformer(scenario.seed)
    count, delay, momentum = settings["fragments"], settings["delay"], settings["momentum"]
    steps, step_s = settings["period"] // count, _slowest_step_s(scenario)
    hops = 2 * (len(learners) - 1)
    transfer_s = _transfer_s(scenario, settings["bits"]) / count * hops / len(learners)
    reduce_s = max(RING_FACTOR * transfer_s, hops * HOP_S)
    local = [fragments_of(learner.model, count) for learner in learners]
    velocities, time_s = [torch.zeros(()) for _ in range(count)], 0.0
    while True:
        for index, tensors in enumerate(fragments_of(shared, count)):
            _advance(learners, steps - delay)
            delta = torch.stack([flat(site[index]) for site in local]).mean(0) - flat(tensors)
            _advance(learners, delay)
            velocities[index] = momentum * velocities[index] + delta
            step = settings["outer_rate"] * (delta + momentum * velocities[index])
            assign(tensors, flat(tensors) + step)
            for site in local:
                assign(site[index], flat(tensors).lerp(flat(site[index]), settings["alpha"]))
            time_s += (steps - delay) * step_s + QUORUM_S + max(delay * step_s, reduce_s)
            yield time_s, flat(shared.parameters())


def _tiers(scenario: Scenario, settings: Settings) -> Versions:
    learners, bits = _learners(scenario, settings), settings["bits"]
    regions = [
        learners[i : i + SITES_PER_REGION] for i in range(0, len(learners), SITES_PER_REGION)
    ]
    first = padded(flat(learners[0].model.parameters()).numpy())
    center = Center(first, bits, settings["outer_rate"], settings["momentum"])
    coders, time_s = [Coder(bits, len(first)) for _ in regions], 0.0
    while True:
        runs = []
        for sites, coder in zip(regions, coders, strict=True):
            weights = torch.from_numpy(center.weights[:VALUES])
            for _ in range(settings["period"] // settings["round"]):
                for site in sites:
                    assign(site.model.parameters(), weights)
                _advance(sites, settings["round"])
                weights = torch.stack([flat(site.model.parameters()) for site in sites]).mean(0)
            delta = padded(np.asarray(weights)) - center.weights
            runs.append([coder.encode(chunk, delta[chunk]) for chunk in chunks(len(first))])
        for chunk, *column in zip(chunks(len(first)), *runs, strict=True):
            center.step(chunk, column)
        sent_bits = 8 * sum(len(run) for region in runs[1:] for run in region) / VALUES
        time_s += settings["period"] * _slowest_step_s(scenario) + _transfer_s(scenario, sent_bits)
        yield time_s, torch.from_numpy(center.weights[:VALUES])
