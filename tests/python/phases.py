"""A first phase, and then an anneal from its checkpoint, with any stack's scheduler."""

import headwater
import pytest
import torch
import torch.distributed.checkpoint as dcp
from local_run import PATIENCE_S, step_until

ANNEAL = 20


class LikeDeepSpeed:
    """Its state is only its count."""

    def __init__(self, optimizer, factor):
        self.optimizer, self.factor = optimizer, factor
        self.step(-1)

    def step(self, last=None):
        self.last_batch_iteration = self.last_batch_iteration + 1 if last is None else last
        self.optimizer.param_groups[0]["lr"] = 0.001 * self.factor(self.last_batch_iteration + 1)

    def state_dict(self):
        return {"last_batch_iteration": self.last_batch_iteration}

    def load_state_dict(self, state):
        vars(self).update(state)


class Phase:
    """`make` gives a scheduler, which `follow` turns into what `catch_up` takes."""

    def __init__(self, make, follow=lambda scheduler: scheduler, step_by=()):
        self.model = torch.nn.Linear(4, 4)
        self.optimizer = torch.optim.SGD(self.model.parameters(), 0.001)
        self.scheduler = make(self.optimizer)
        self.followed, self.step_by, self.rates = follow(self.scheduler), step_by, []

    def join(self, run, state=None):
        self.site = run.join(headwater.join, self.model, self.optimizer, state=state)
        return self

    def resume(self, run, earlier, how):
        self.optimizer.load_state_dict(earlier.optimizer.state_dict())
        if how == "distributed":
            dcp.save(earlier.saved, checkpoint_id=run.folder / "checkpoint")
            parts = {"site": self.join(run).site, "scheduler": self.scheduler}
            dcp.load(parts, checkpoint_id=run.folder / "checkpoint")
            return self
        self.scheduler.load_state_dict(earlier.saved["scheduler"])
        return self.join(run, earlier.saved["site"] if how == "with state" else None)

    def wait_for(self, steps):
        """A site may join before its hub has the version that the last site left with."""
        step_until(lambda: self.site.progress.steps == steps)
        return self

    def step(self):
        self.model(torch.ones(4)).sum().backward()
        self.rates.append(self.optimizer.param_groups[0]["lr"])
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.scheduler.step(*self.step_by)

    def train(self, start, steps):
        while self.site.catch_up(self.followed, start=start) < steps:
            self.step()
        return self

    def leave(self):
        self.saved = {"site": self.site.state_dict(), "scheduler": self.scheduler.state_dict()}
        self.site.leave(PATIENCE_S)
        return self

    def rates_without_a_run(self, steps):
        for _ in range(steps):
            self.step()
        return self.rates


def check_anneal(run, first, make_anneal, how, saved, late=0):
    """The checkpoint has `saved` steps, and another site has made `late` steps of the anneal."""
    first.join(run).train(0, saved).leave()
    if late:
        make_anneal().join(run).wait_for(saved).train(saved, late).leave()
    second = make_anneal().resume(run, first, how).wait_for(saved + late)
    rates = second.train(saved, ANNEAL).leave().rates
    assert rates == pytest.approx(make_anneal().rates_without_a_run(ANNEAL)[late:]), rates
