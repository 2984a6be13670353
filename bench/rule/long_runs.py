"""Trains a narrow transformer for several lengths at once. The rate is constant, and a copy of the
run lets it fall to zero over the last fifth of each length."""

import json
import math
import os
import traceback
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import subwords
import torch
from hubs import LIBRARY, Hubs
from jobs import random_weights, seeded
from rounds import Rounds
from torch import Tensor
from trial import orthogonal

import models
from models import Shape

STEP_ROWS = 64  # Of all sites together.
BETA1, BETA2 = 0.9, 0.995


@dataclass(frozen=True)
class Model:
    text: subwords.Text
    width: int
    layers: int

    def shapes(self) -> list[Shape]:
        table = Shape(self.text.words, self.width, 0.02, edge=True)
        return [table, *models.transformer_shapes(self.width, self.layers, 2)[1:-1], table]


MODELS = {
    "T": Model(subwords.Text(512, 36_000_000, 1024), width=96, layers=2),
    "D": Model(subwords.Text(subwords.LETTERS, 36_000_000, 2048), width=64, layers=4),
}


@dataclass(frozen=True)
class Recipe:
    """What a user tunes. The three rates are in thousandths."""

    rate: float  # Of the inner matrices.
    embedding: float
    head: float
    decay: float = 0.1  # A step takes this times `rate` off every weight, whatever its own rate.
    warm_up: int = 16


@dataclass(frozen=True)
class Run:
    model: str
    way: str  # "headwater" has AdamW at the sites. "adamw" and "muon" are synchronous.
    recipe: Recipe
    lengths: tuple[int, ...]
    seed: int
    regions: int = 8
    sites: int = 2  # Of each region.
    rule: dict[str, Any] = field(default_factory=dict)  # Keys of hubs.cc's HubsNew.
    library: Path = LIBRARY


class Trainer:
    """Each site is a row of `values`. A synchronous run has one row, and no hubs."""

    def __init__(self, run: Run) -> None:
        self.run, self.text, self.shapes = run, MODELS[run.model].text, MODELS[run.model].shapes()
        first = torch.cat([w.flatten() for w in random_weights(self.shapes, seeded(run.seed))])
        copies = run.regions * run.sites if run.way == "headwater" else 1
        self.values = first.repeat(copies, 1)
        self.batches = self.text.batches(max(run.lengths), copies, STEP_ROWS // copies, run.seed)
        self.rates = torch.full((1, len(first)), run.recipe.rate / 1000)
        self.split(self.rates)[0].fill_(run.recipe.embedding / 1000)
        self.split(self.rates)[-1].fill_(run.recipe.head / 1000)
        # A decay of 1 wipes it before each step, so it then holds Adam's step at a rate of 1.
        self.move = torch.zeros_like(self.values)
        self.adam = torch.optim.AdamW([self.move], 1, (BETA1, BETA2), weight_decay=1, fused=True)
        self.rounds = None
        if run.way == "headwater":
            settings = {"regions": run.regions, "sites": run.sites, **run.rule}
            self.rounds = Rounds(self.values, Hubs(first, self.shapes, settings, run.library), 2)

    def split(self, values: Tensor) -> list[Tensor]:
        parts = values.split([shape.rows * shape.columns for shape in self.shapes], 1)  # type: ignore[no-untyped-call]
        return [p.unflatten(1, (s.rows, -1)) for p, s in zip(parts, self.shapes, strict=True)]

    def step(self, now: int, share_of_rate: float) -> None:
        recipe = self.run.recipe
        weights = [weight.requires_grad_() for weight in self.split(self.values.detach())]
        loss = len(self.values) * models.transformer(weights, self.batches[now - 1])
        self.move.grad = torch.cat([g.flatten(1) for g in torch.autograd.grad(loss, weights)], 1)
        self.adam.step()
        if self.run.way == "muon":
            ahead = self.move.grad.lerp(self.adam.state[self.move]["exp_avg"], BETA1)
            for move, slope in list(zip(*map(self.split, (self.move, ahead)), strict=True))[1:-1]:
                move.copy_(-orthogonal(slope[0]))
        share_of_rate *= min(1, now / recipe.warm_up)
        decay = share_of_rate * recipe.decay * recipe.rate / 1000
        self.values.mul_(1 - decay).addcmul_(self.move, self.rates, value=share_of_rate)
        if self.rounds:
            self.rounds.after_step(now, decay)

    def end(self, steps_made: int, length: int) -> float:
        """Lets the rate fall to zero. Returns the held-out loss of the export."""
        for now in range(steps_made + 1, length + 1):
            self.step(now, (length - now + 1) / (length - steps_made))
        export = self.rounds.hubs.version(closing=True)[None] if self.rounds else self.values
        parts = self.text.held_out().split(STEP_ROWS)  # type: ignore[no-untyped-call]
        losses = [models.transformer(self.split(export), part[None]).item() for part in parts]
        return sum(losses) / len(losses)


def end_a_copy(trainer: Trainer, steps_made: int, length: int) -> float:
    """In a forked process, which also has its own copy of the hubs."""
    reading, writing = os.pipe()
    child = os.fork()
    if child == 0:
        try:
            os.write(writing, json.dumps(trainer.end(steps_made, length)).encode())
        except BaseException:
            traceback.print_exc()
        os._exit(0)
    os.close(writing)
    os.waitpid(child, 0)
    with os.fdopen(reading) as answer:
        return float(json.load(answer))


def final_losses(run: Run) -> dict[int, float]:
    """For each length. A run that diverges has an infinite loss."""
    torch.set_flush_denormal(True)
    trainer, losses, steps_made = Trainer(run), {}, 0
    for length in sorted(run.lengths):
        while steps_made < length * 4 // 5:
            steps_made += 1
            trainer.step(steps_made, 1)
        loss = end_a_copy(trainer, steps_made, length)
        losses[length] = loss if math.isfinite(loss) else math.inf
    return losses
