"""Trains a wide transformer on subwords until its averaged weights reach a loss."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import subwords
import torch
from hubs import LIBRARY, Hubs
from jobs import Weights, random_weights, seeded
from rounds import Rounds
from torch import Tensor

import models
from models import Shape

TEXT = subwords.Text(2048, 24_000_000, 256)
WEIGHT_DECAY = 0.1
# The average spans a fixed share of the run so far, so that it lags quick and slow runs alike.
AVERAGED_SHARE = 1 / 12
JUDGE_EVERY = 16


@dataclass(frozen=True)
class Recipe:
    """What a user tunes. Rates are in thousandths, and stay at their peak after the warm-up."""

    optimizer: str  # Of the inner matrices: "adamw" or "muon". The others always have AdamW.
    rate: float
    embedding: float
    head: float | None  # None ties the head to the embedding.
    warm_up: float  # Steps.
    beta2: float


@dataclass(frozen=True)
class Run:
    recipe: Recipe
    synchronous: bool = False
    seed: int = 1
    target: float = 3.75
    most_steps: int = 1000
    width: int = 256
    layers: int = 2
    regions: int = 4
    sites: int = 2  # Of each region.
    site_rows: int = 8
    round_steps: int = 2
    late_reply: bool = True
    rule: dict[str, Any] = field(default_factory=dict)  # Keys of hubs.cc's HubsNew.
    library: Path = LIBRARY

    @property
    def tied(self) -> bool:
        return self.recipe.head is None

    def shapes(self) -> list[Shape]:
        table = Shape(TEXT.words, self.width, 0.02, edge=True)
        inner = models.transformer_shapes(self.width, self.layers, expansion=2)[1:-1]
        return [table, *inner] if self.tied else [table, *inner, table]


def split(run: Run, values: Tensor) -> Weights:
    shapes = run.shapes()
    parts = values.split([shape.rows * shape.columns for shape in shapes])  # type: ignore[no-untyped-call]
    return [part.view(s.rows, s.columns) for part, s in zip(parts, shapes, strict=True)]


def loss_on(run: Run, weights: Weights, rows: Tensor) -> Tensor:
    """Products are in bf16, as on a GPU."""
    head = weights[:1] if run.tied else []
    with torch.autocast("cpu", cache_enabled=False):
        return models.transformer([weights[0][None], *weights[1:], *head], rows[None])


class Learner:
    """An ordinary training loop, whose weights are views of `values`."""

    def __init__(self, run: Run, values: Tensor) -> None:
        self.run, recipe = run, run.recipe
        self.weights = [weight.detach().requires_grad_() for weight in split(run, values)]

        # All weights decay at one pace, whatever their rate.
        def group(weights: Weights, rate: float) -> dict[str, Any]:
            decay = WEIGHT_DECAY * recipe.rate / rate
            return {"params": weights, "peak": rate / 1000, "weight_decay": decay}

        inner = [group(self.weights[1 : None if run.tied else -1], recipe.rate)]
        edges = [group(self.weights[:1], recipe.embedding)]
        edges += [] if recipe.head is None else [group(self.weights[-1:], recipe.head)]
        self.optimizers: list[torch.optim.Optimizer] = [
            torch.optim.AdamW(edges, betas=(0.9, recipe.beta2), fused=True),
            torch.optim.Muon(inner, momentum=0.9, adjust_lr_fn="match_rms_adamw")
            if recipe.optimizer == "muon"
            else torch.optim.AdamW(inner, betas=(0.9, recipe.beta2), fused=True),
        ]

    def step(self, now: int, rows: Tensor) -> float:
        """Returns the share of each weight that weight decay took."""
        warmth = min(1, now / self.run.recipe.warm_up)
        loss_on(self.run, self.weights, rows).backward()  # type: ignore[no-untyped-call]
        for optimizer in self.optimizers:
            for group in optimizer.param_groups:
                group["lr"] = warmth * group["peak"]
            optimizer.step()
            optimizer.zero_grad()
        return WEIGHT_DECAY * warmth * self.run.recipe.rate / 1000


def train(run: Run) -> Iterator[Tensor]:
    """Yields the weights after each step. Headwater's are the mean of the regions' models."""
    first = torch.cat([w.flatten() for w in random_weights(run.shapes(), seeded(run.seed))])
    sites = run.regions * run.sites
    batches = enumerate(TEXT.batches(run.most_steps, sites, run.site_rows, run.seed), 1)
    if run.synchronous:
        learner = Learner(run, first)
        for now, batch in batches:
            learner.step(now, batch.flatten(0, 1))
            yield first
        return
    settings = {"regions": run.regions, "sites": run.sites, **run.rule}
    hubs = Hubs(first, run.shapes(), settings, run.library)
    rounds = Rounds(first.repeat(sites, 1), hubs, run.round_steps, run.late_reply)
    learners = [Learner(run, values) for values in rounds.values]
    for now, batch in batches:
        decays = [each.step(now, rows) for each, rows in zip(learners, batch, strict=True)]
        rounds.after_step(now, decays[0])
        yield rounds.models.mean(0)


def losses(run: Run) -> Iterator[tuple[int, float]]:
    """Steps, each with the held-out loss of the averaged weights."""
    average = torch.zeros(sum(shape.rows * shape.columns for shape in run.shapes()))
    for now, values in enumerate(train(run), 1):
        average.lerp_(values, min(1, 1 / (AVERAGED_SHARE * now)))
        if now % JUDGE_EVERY == 0:
            parts = TEXT.held_out().view(16, -1, subwords.CONTEXT + 1)
            yield now, sum(loss_on(run, split(run, average), p).item() for p in parts) / len(parts)


def steps_to_target(run: Run) -> float:
    before = math.log(TEXT.words)
    for now, loss in losses(run):
        if loss <= run.target:
            return now - JUDGE_EVERY * (run.target - loss) / (before - loss)
        before = loss
    return math.inf
