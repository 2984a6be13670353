"""A schedule that follows the run's samples, for a Trainer whose length is given in epochs.

Each site derives another count of steps from its own batch, so no such count is the run's.
"""

import math
from typing import Any

from headwater.clock import Reading
from headwater.pytorch.feeding.loaders import LeasedLoader
from headwater.pytorch.site import TorchSite


class Epochs:
    """`steps` is the schedule's length. Every rank must make the same calls."""

    def __init__(
        self, site: TorchSite, leased: LeasedLoader, trainer: Any, epochs: float, start: int
    ) -> None:
        self._site, self._leased, self._samples = site, leased, epochs * leased.size
        self._start, self.are_whole = start, epochs == int(epochs) and start >= 0
        self._done, self._falls = 0.0, 0
        self._least = math.inf  # The count of done samples, less this site's own.
        scheduler = getattr(trainer.lr_scheduler, "scheduler", trainer.lr_scheduler)
        if trainer._created_lr_scheduler and hasattr(scheduler, "lr_lambdas"):
            # All sites take the first one's steps, so that a warm-up means the same to each.
            self._per_step: float = leased.first_batch or leased.batch
            self.steps = math.ceil(self._samples / self._per_step)
            scheduler.lr_lambdas = _lambdas_for(trainer, self.steps)
        else:
            self.steps = trainer.state.max_steps
            self._per_step = self._samples / self.steps

    @property
    def are_over(self) -> bool:
        return self._samples_done() >= self._samples

    def _samples_done(self) -> float:
        """With those of a job that began before the run did."""
        return self._leased.samples_over + max(0, -self._start) * self._per_step

    def follow(self, scheduler: object) -> int:
        """Moves the scheduler to the run's step, and returns that."""
        done, site = self._samples_done(), self._site
        self._falls += (fell := done < self._done)  # A restore has freed samples.
        self._done = done
        steps, _ = site._reading(1, None, 0)
        own = self._leased.batch / self._per_step
        rewinds = steps.rewinds + self._falls
        # A verdict may come before the count that has its samples.
        self._least = min(self._least, done - steps.judged * self._leased.batch * bool(fell))
        judged = min(steps.judged * own, (done - self._least) / self._per_step)
        now = Reading(done / self._per_step, steps.own * own, judged, rewinds)
        if scheduler is None:
            return site._ranks.most(math.floor(now.likely))
        with site._timed():
            return site._following.move(scheduler, now, 1, self._start, self.steps - 1)


def _lambdas_for(trainer: Any, steps: int) -> object:
    groups, own = trainer.optimizer.param_groups, trainer.lr_scheduler
    rates = [group["lr"] for group in groups]
    trainer.lr_scheduler = None
    trainer.create_scheduler(steps)
    made, trainer.lr_scheduler = trainer.lr_scheduler, own
    for group, rate in zip(groups, rates, strict=True):
        group["lr"] = rate
    return made.lr_lambdas
