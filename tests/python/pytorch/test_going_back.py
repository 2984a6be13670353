"""A loop's own checkpoint from after a backup goes on in the run that starts from that backup."""

import copy

import headwater
import pytest
import torch
from backups import ShapedRun, back_up
from local_run import LocalRun, step_until


class Loop:
    def __init__(self, run):
        self.model = torch.nn.Linear(8, 8)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 1e-3)
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.9999)
        self.site = run.join(headwater.join, self.model, self.optimizer)

    def step(self):
        self.site.catch_up(self.scheduler)
        self.model(torch.randn(4, 8)).square().mean().backward()
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.scheduler.step()

    def train(self, steps):
        last = self.site.catch_up(self.scheduler) + steps
        step_until(lambda: self.site.progress.steps > last, self.step)


def test_a_later_checkpoint_gets_the_backups_weights_and_rate(tmp_path):
    with ShapedRun(tmp_path / "first", LocalRun.QUICK) as first:
        loop = Loop(first)
        loop.train(20)
        back_up(first.folder, tmp_path / "backups")
        loop.train(200)
        checkpoint = copy.deepcopy({name: part.state_dict() for name, part in vars(loop).items()})

    options = ("--from-backup", tmp_path / "backups")
    with ShapedRun(tmp_path / "second", LocalRun.QUICK, *options) as second:
        loop = Loop(second)
        for name, state in checkpoint.items():
            getattr(loop, name).load_state_dict(state)
        assert not loop.model.weight.equal(checkpoint["model"]["weight"])
        step = loop.site.catch_up(loop.scheduler)
        assert 20 < step == loop.site.progress.steps < checkpoint["scheduler"]["last_epoch"] - 100
        assert loop.optimizer.param_groups[0]["lr"] == pytest.approx(1e-3 * 0.9999**step)
        loop.train(20)
        loop.site.leave()
