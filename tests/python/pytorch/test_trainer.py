"""The Hugging Face Trainer as a site."""

import itertools
import json
import time

import headwater
import pytest
import torch
from headwater.huggingface import HeadwaterCallback
from local_run import PATIENCE_S, headwater_command, step_until
from loops import Climber, first_weights
from torch import nn
from transformers import Trainer, TrainerCallback, TrainingArguments

LENGTH = 16


class Model(nn.Module):
    """It notes its rows, and has room for 8 at once."""

    def __init__(self):
        super().__init__()
        self.w = nn.Parameter(first_weights())
        self.rows = []

    def forward(self, input_ids):
        if len(input_ids) > 8:
            raise torch.OutOfMemoryError("CUDA out of memory.")
        self.rows += input_ids[:, 0].tolist()
        return {"loss": 3 + self.w.sum() - self.w.sum().detach()}


class Job(TrainerCallback):
    def __init__(self, run, rows=50_000, each_step=lambda: None, options=(), **arguments):
        self.callback = HeadwaterCallback(**{"name": "a", **run.options(), **dict(options)})
        self.model, self.rates, self.each_step = Model(), [], each_step
        usual = {"learning_rate": 0.001, "use_cpu": True, "report_to": [], "save_strategy": "no"}
        given = TrainingArguments(run.folder / "trainer", disable_tqdm=True, **usual | arguments)
        data = torch.utils.data.StackDataset(
            input_ids=torch.arange(rows)[:, None].expand(-1, LENGTH)
        )
        self.trainer = Trainer(self.model, given, None, data, callbacks=[self.callback, self])

    def on_optimizer_step(self, *_, optimizer, **__):
        self.rates.append(optimizer.param_groups[0]["lr"])
        self.each_step()

    def train(self, **options):
        self.trainer.train(**options)
        return self


def test_alone_it_makes_its_own_steps_and_reports_its_tokens_and_loss(any_run):
    job = Job(any_run, max_steps=40, gradient_accumulation_steps=2).train()
    assert job.rates == pytest.approx([0.001 * (1 - step / 40) for step in range(40)])
    lines = headwater_command("ledger", any_run.folder, "--json").splitlines()
    deltas = [each for line in lines for each in json.loads(line)["judgements"] if each["tokens"]]
    assert sum(each["tokens"] for each in deltas) == 40 * 2 * 8 * LENGTH
    assert {each["loss"] for each in deltas} == {3}


@pytest.mark.parametrize("strategy", ["random", "group_by_length", "sequential"])
def test_members_of_one_name_and_seed_train_different_rows(run, strategy):
    jobs = [
        Job(run, 5000, options=run.options(region), max_steps=end, train_sampling_strategy=strategy)
        for region, end in [("north", 10), ("south", 20), ("north", 30)]
    ]
    rows = [row for job in jobs for row in job.train().model.rows]
    assert len(set(rows)) > 0.9 * len(rows) > 200


@pytest.mark.parametrize(
    ("options", "each"), [({}, 1), ({"tokens_per_step": 8, "unit": "samples"}, 8)]
)
def test_it_counts_in_the_runs_unit(any_run, options, each):
    plain = Climber(any_run, **options)
    plain.climb(10)
    plain.site.leave(PATIENCE_S)
    job = Job(any_run, max_steps=30).train()
    watcher = Climber(any_run)
    step_until(lambda: watcher.site.progress.tokens == each * (10 + len(job.rates)))


def test_a_second_job_raises_and_then_trains_as_the_error_says(any_run):
    Job(any_run, max_steps=30).train()
    with pytest.raises(headwater.HeadwaterError, match=r"start_step=30\)"):
        Job(any_run, max_steps=30).train()
    job = Job(any_run, options={"start_step": 30}, max_steps=20).train()
    assert job.rates == pytest.approx([0.001 * (1 - step / 20) for step in range(20)])


def test_a_fast_trainer_takes_more_epochs_and_a_slow_one_fewer_steps(any_run):
    other = Climber(any_run, tokens_per_step=8000)

    def train_beside(steps, **arguments):
        """In turn, the other site makes each number of `steps` for one of the job."""
        step_until(lambda: other.site.version.number > 2, lambda: other.climb(1))
        turns, start = itertools.cycle(steps), {"start_step": other.site.catch_up()}

        def each_step():
            other.climb(next(turns))
            time.sleep(0.005)

        return Job(any_run, 80, each_step, start, **arguments).train().rates

    fast = train_beside([1, 0, 0, 0], num_train_epochs=30)
    assert len(fast) > 450
    assert fast[-1] == pytest.approx(0, abs=0.00002)
    assert len(train_beside([4], max_steps=600)) < 400


def test_it_may_begin_again_with_a_smaller_batch(any_run):
    job = Job(any_run, max_steps=20, per_device_train_batch_size=10, auto_find_batch_size=True)
    assert len(job.train().rates) == 20


def test_a_resumed_job_goes_on_in_its_own_order(any_run):
    first = Job(any_run, 240, max_steps=10, save_strategy="steps").train()
    second = Job(any_run, 240, max_steps=30).train(resume_from_checkpoint=True)
    assert sorted(first.model.rows + second.model.rows) == list(range(240))
