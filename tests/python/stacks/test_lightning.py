"""Lightning trains on two of the run's sets, with a loader for each."""

from collections import Counter

import headwater
import lightning
import pytest
import torch
from command import objects
from known_bug import known_bug
from lightning.pytorch.utilities import CombinedLoader
from torch.utils.data import DataLoader

QUIET = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}


class Noting(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.w = torch.nn.Parameter(torch.ones(256))
        self.sgd, self.trained = torch.optim.SGD([self.w], 2**-10), [Counter(), Counter()]

    def training_step(self, batch):
        for counts, rows in zip(self.trained, batch, strict=True):
            counts.update([] if rows is None else rows.tolist())
        return self.w.sum()

    def configure_optimizers(self):
        return self.sgd


def listed(run, number, kind):
    lines = objects("data", run.folder, "--from=0", "--samples", "--set", number)
    return Counter(index for line in lines for each in line[kind] for index in each["indices"])


@pytest.mark.parametrize(
    ("mode", "accumulated", "workers", "passes", "distinct"),
    [
        ("max_size_cycle", 1, 0, 1, [40, 40]),
        ("max_size_cycle", 3, 1, 1, [40, 40]),
        ("max_size_cycle", 1, 0, None, [56, 40]),
        ("min_size", 3, 0, 1, [40, 40]),
        ("max_size", 3, 1, 1, [56, 40]),
    ],
)
def test_the_ledger_has_just_what_was_trained(
    plain_run, mode, accumulated, workers, passes, distinct
):
    site = plain_run.join(headwater.join, model := Noting(), model.sgd)
    sets = headwater.Data("long", 56), headwater.Data("short", 40, passes=passes)
    samplers = [site.batches(each, 4, per_step=accumulated) for each in sets]
    loaders = [DataLoader(range(56), batch_sampler=x, num_workers=workers) for x in samplers]
    trainer = lightning.Trainer(
        accelerator="cpu", max_epochs=1, accumulate_grad_batches=accumulated, **QUIET
    )
    trainer.fit(model, CombinedLoader(loaders, mode))
    site.leave()
    assert [*map(len, model.trained)] == distinct
    for number, trained in enumerate(model.trained):
        assert listed(plain_run, number, "samples") == trained


def test_a_pass_ends_though_its_last_epoch_is_shorter_than_a_step(plain_run):
    site = plain_run.join(headwater.join, model := Noting(), model.sgd)
    sets = [site.batches(headwater.Data(name, 40), 4, per_step=2) for name in "ab"]
    loaders = [DataLoader(range(40), batch_sampler=each) for each in sets]
    limits = {"max_epochs": 3, "accumulate_grad_batches": 2, "limit_train_batches": 9}
    lightning.Trainer(accelerator="cpu", **limits, **QUIET).fit(model, loaders)
    site.leave()
    assert listed(plain_run, 0, "samples").total() >= 36
    with known_bug("Lightning makes no step on such an epoch's batches"):
        assert [each["passes_done"] for each in objects("data", plain_run.folder)] == [1, 1]


class Accumulating(Noting):
    """It steps after every second batch, and so drops the last of an epoch of five."""

    automatic_optimization = property(lambda _: False, lambda *_: None)
    got = ()

    def training_step(self, rows, number):
        self.got = (*self.got, rows.tolist())
        self.manual_backward(self.w.sum())
        if number % 2:
            self.optimizers().step()
            self.trained[0].update(self.got[-2] + self.got[-1])


def test_a_new_epoch_with_workers_takes_back_what_the_last_one_dropped(plain_run):
    site = plain_run.join(headwater.join, model := Accumulating(), model.sgd)
    batches = site.batches(headwater.Data("rows", 20), 4, per_step=2)
    batches_of = DataLoader(range(20), batch_sampler=batches, num_workers=1)
    lightning.Trainer(accelerator="cpu", max_epochs=2, **QUIET).fit(model, batches_of)
    assert (model.trained[0].total(), len(model.got)) == (16, 6)
    assert model.got[5] == model.got[4]
