"""A linear network of two layers under Adam, whose loss falls fast for the whole of a short run.

As a site of the lab, it writes the held-out loss of its own weights after every step. Given
snapshots, it prints their loss.
"""

import json
import os
import sys
import time
from pathlib import Path

import headwater
import numpy as np

SHAPES = {"hidden": (64, 32), "out": (16, 64)}
BATCH = 32
RATE = 2.5e-4
NOISE = 0.01

Weights = dict[str, np.ndarray]


def draw_weights(seed: int) -> Weights:
    random = np.random.default_rng(seed)
    return {
        name: random.standard_normal(shape, np.float32) / np.float32(shape[1] ** 0.5)
        for name, shape in SHAPES.items()
    }


def forward(weights: Weights, inputs: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    hidden = inputs @ weights["hidden"].T
    return hidden, hidden @ weights["out"].T


TEACHER = draw_weights(1)
HELD_OUT = np.random.default_rng(2).standard_normal((128, 32), np.float32)
TRUTH = forward(TEACHER, HELD_OUT)[1]


def loss_of(weights: Weights) -> float:
    return float(np.mean((forward(weights, HELD_OUT)[1] - TRUTH) ** 2)) + NOISE**2


def gradients(weights: Weights, random: np.random.Generator) -> Weights:
    inputs = random.standard_normal((BATCH, 32), np.float32)
    hidden, outputs = forward(weights, inputs)
    error = outputs - forward(TEACHER, inputs)[1]
    error += NOISE * random.standard_normal(error.shape, np.float32)
    back = error @ weights["out"]
    return {"hidden": back.T @ inputs / BATCH, "out": error.T @ hidden / BATCH}


def train() -> None:
    index = int(os.environ["HEADWATER_LAB_INDEX"])
    random = np.random.default_rng([int(os.environ["HEADWATER_LAB_SEED"]), index])
    step_s = float(os.environ["HEADWATER_LAB_STEP_MS"]) / 1000
    weights = draw_weights(3)
    means = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    squares = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    file = Path(os.environ["HEADWATER_RECORD"]).with_suffix(".losses")
    with (
        headwater.ArraySite(weights, largest_step=1) as site,
        file.open("w", buffering=1) as losses,
    ):
        for step in range(1, sys.maxsize):
            began = time.monotonic()
            site.before_update()
            for name, gradient in gradients(weights, random).items():
                means[name] += 0.1 * (gradient - means[name])
                squares[name] += 0.01 * (gradient**2 - squares[name])
                scale = np.sqrt(squares[name] / (1 - 0.99**step)) + 1e-8
                weights[name] -= RATE * min(1, step / 50) * means[name] / scale
            site.step(BATCH, arrays=weights, decay=0)
            print(began, loss_of(weights), file=losses)
            time.sleep(max(0, began + step_s - time.monotonic()))


def evaluate(file: str) -> None:
    parts = np.split(np.fromfile(file, np.float32), [np.prod(SHAPES["hidden"])])
    weights = {name: part.reshape(SHAPES[name]) for name, part in zip(SHAPES, parts, strict=True)}
    print(json.dumps({"loss": loss_of(weights)}))


if __name__ == "__main__":
    for snapshot in sys.argv[1:]:
        evaluate(snapshot)
    if not sys.argv[1:]:
        train()
