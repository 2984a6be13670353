"""Trains one job on many sites in virtual time. All sites are rows of one tensor."""

import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import torch
from hubs import LIBRARY, Hubs
from jobs import JOBS, Job, Weights, random_weights, seeded
from rounds import Rounds
from torch import Tensor


@dataclass(frozen=True)
class Trial:
    job: str
    regions: int = 4
    sites: int = 2  # Of each region.
    seed: int = 1
    steps: int = 0  # Zero for the job's own.
    rate_factor: float = 1
    decay: bool = True  # The rate falls to zero. If not, it stays at its peak.
    idle_steps: int = 0  # At a rate of zero, after the others.
    momentum: float = 0.9
    round_steps: int = 2
    version_steps: int = 8
    rule: dict[str, Any] = field(default_factory=dict)  # More keys of hubs.cc's SettingsOf.
    losses: int = 1  # How many are taken, at even distances.


def split(job: Job, values: Tensor) -> Weights:
    parts = values.split([shape.rows * shape.columns for shape in job.shapes], 1)  # type: ignore[no-untyped-call]
    return [
        part.unflatten(1, (s.rows, s.columns)) for part, s in zip(parts, job.shapes, strict=True)
    ]


def first_values(trial: Trial) -> Tensor:
    job = JOBS[trial.job]()
    weights = job.start() if job.start else random_weights(job.shapes, seeded(trial.seed))
    return torch.cat([weight.flatten() for weight in weights])


def orthogonal(matrix: Tensor) -> Tensor:
    """Muon's direction, at the size of AdamW's."""
    if matrix.shape[-2] > matrix.shape[-1]:
        return orthogonal(matrix.mT).mT
    matrix = matrix / (matrix.norm(dim=(-2, -1), keepdim=True) + 1e-20)
    for _ in range(5):
        gram = matrix @ matrix.mT
        matrix = 3.4445 * matrix + (2.0315 * gram @ gram - 4.775 * gram) @ matrix
    return 0.2 * math.sqrt(matrix.shape[-1]) * matrix


class Learners:
    """Some copies of a model, each with its own optimizer's state."""

    def __init__(self, trial: Trial, copies: int) -> None:
        self.trial, self.job = trial, JOBS[trial.job]()
        self.steps = trial.steps or self.job.steps
        self.values = first_values(trial).repeat(copies, 1).requires_grad_()
        self.regions = torch.arange(trial.regions).repeat_interleave(trial.sites)
        self.random = seeded(1000 + trial.seed)
        self.optimizer = (
            torch.optim.SGD([self.values], momentum=trial.momentum, fused=True)
            if self.job.optimizer == "sgd"
            else torch.optim.AdamW([self.values], betas=(trial.momentum, 0.95), fused=True)
        )
        self.optimizer.param_groups[0]["weight_decay"] = self.job.weight_decay

    def rate_at(self, now: int) -> float:
        left = 1 - (now - 1) / self.steps
        warm_up = now / min(50, self.steps / 10)
        factor = min(warm_up, left if self.trial.decay else 1) if left > 0 else 0
        return self.trial.rate_factor * self.job.rate * factor

    def step(self, now: int) -> float:
        """Returns the share of each weight that decoupled weight decay took."""
        rate = self.optimizer.param_groups[0]["lr"] = self.rate_at(now)
        weights = split(self.job, self.values.expand(len(self.regions), -1))
        loss = len(self.values) * self.job.loss(weights, self.regions, self.random)
        (self.values.grad,) = torch.autograd.grad(loss, self.values)
        before = self.values.detach().clone() if self.job.optimizer == "muon" else None
        self.optimizer.step()
        if before is not None:
            self.step_by_muon(before, rate)
        return 0 if self.job.optimizer == "sgd" else rate * self.job.weight_decay

    def step_by_muon(self, before: Tensor, rate: float) -> None:
        """Replaces AdamW's step on the inner matrices."""
        assert self.values.grad is not None
        ahead = self.values.grad.lerp(self.optimizer.state[self.values]["exp_avg"], 0.9)
        parts = (split(self.job, values) for values in (self.values.detach(), before, ahead))
        for shape, new, old, direction in zip(self.job.shapes, *parts, strict=True):
            if not shape.edge:
                new.copy_(old * (1 - rate * self.job.weight_decay) - rate * orthogonal(direction))

    def judge(self, values: Tensor) -> dict[str, float]:
        return self.job.judge(split(self.job, values.detach().view(1, -1)))

    def loss_is_due(self, now: int) -> bool:
        return now <= self.steps and now % (self.steps // self.trial.losses) == 0


def train_synchronously(trial: Trial) -> list[dict[str, float]]:
    """One optimizer on all the sites' batches. With one site, that is a site alone."""
    learner, losses = Learners(trial, 1), []
    for now in range(1, learner.steps + 1):
        learner.step(now)
        if learner.loss_is_due(now):
            losses.append(learner.judge(learner.values))
    return losses


def train(trial: Trial, library: Path = LIBRARY) -> list[dict[str, float]]:
    """The losses of the versions along the way, and last that of the closing version."""
    sites, losses = Learners(trial, trial.regions * trial.sites), []
    values = sites.values.detach()
    links = {"version_steps": trial.version_steps, "delay_steps": trial.version_steps + 2.7}
    settings = {"regions": trial.regions, "sites": trial.sites, **links, **trial.rule}
    hubs = Hubs(values[0], sites.job.shapes, settings, library)
    rounds = Rounds(values, hubs, trial.round_steps)
    for now in range(1, sites.steps + trial.idle_steps + 1):
        rounds.after_step(now, sites.step(now))
        if not values[0].abs().max() < 1e6:
            return [{"loss": math.inf}]
        if sites.loss_is_due(now):
            losses.append(sites.judge(hubs.version()))
    return [*losses, sites.judge(hubs.version(closing=True)) | {"bits": hubs.bits}]
