"""The Hugging Face Trainer as a site."""

import itertools
import json
import random
import sys
import time
import types
from contextlib import nullcontext
from pathlib import Path

import headwater
import pytest
import torch
from command import BIN
from headwater import RefusedError
from headwater.huggingface import HeadwaterCallback
from local_run import PATIENCE_S, LocalRun, as_site, headwater_command, output_of, step_until
from loops import Climber, first_weights
from torch import nn
from transformers import Trainer, TrainerCallback, TrainingArguments

LENGTH = 16


class Model(nn.Module):
    """It notes its rows, and has room for 8 at once."""

    def __init__(self):
        super().__init__()
        self.w = nn.Parameter(first_weights())
        self.rows, self.draws = [], []

    def forward(self, input_ids):
        if len(input_ids) > 8:
            raise torch.OutOfMemoryError("CUDA out of memory.")
        self.rows += input_ids[:, 0].tolist()
        self.draws.append(torch.rand(1).item())  # As dropout does.
        return {"loss": 3 + self.w.sum() - self.w.sum().detach()}


class Stream(torch.utils.data.IterableDataset):
    def __init__(self, rows):
        self.rows = rows

    def __iter__(self):
        return ({"input_ids": torch.full((LENGTH,), row)} for row in range(self.rows))


class Job(TrainerCallback):
    def __init__(self, run, rows=5000, each_step=lambda: None, options=(), **arguments):
        options = dict(options)
        self.callback = HeadwaterCallback(
            **as_site(options.pop("name", "a"), run.options() | options)
        )
        self.model, self.rates, self.each_step = Model(), [], each_step
        usual = {"learning_rate": 0.001, "use_cpu": True, "report_to": [], "save_strategy": "no"}
        given = TrainingArguments(run.folder / "trainer", disable_tqdm=True, **usual | arguments)
        data = rows
        if isinstance(rows, int):
            ids = torch.arange(rows)[:, None].expand(-1, LENGTH)
            data = torch.utils.data.StackDataset(input_ids=ids)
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


@pytest.mark.parametrize("saved", [10, 30])
def test_a_second_phase_makes_all_its_steps_from_a_checkpoint_of_the_first(any_run, saved):
    Job(any_run, max_steps=30, save_strategy="steps", save_steps=10).train()
    job = Job(any_run, options={"start_step": 30}, max_steps=20)
    job.train(resume_from_checkpoint=str(any_run.folder / "trainer" / f"checkpoint-{saved}"))
    assert job.rates == pytest.approx([0.001 * (1 - step / 20) for step in range(20)])


def test_only_a_new_phase_takes_a_new_learning_rate(any_run):
    def anneal(rate, saved):
        with Climber(any_run).site as watcher:
            step_until(lambda: watcher.progress.steps == saved)
        job = Job(any_run, options={"start_step": 30}, max_steps=20, learning_rate=rate, **saving)
        return job, str(any_run.folder / "trainer" / f"checkpoint-{saved}")

    saving = {"save_strategy": "steps", "save_steps": 10}
    Job(any_run, max_steps=30, learning_rate=0.01, **saving).train()
    first, checkpoint = anneal(0.001, 30)
    first.on_save = lambda _, __, control, **___: setattr(control, "should_training_stop", True)
    first.train(resume_from_checkpoint=checkpoint)
    second, checkpoint = anneal(0.005, 40)
    second.train(resume_from_checkpoint=checkpoint)
    expected = [0.001 * (1 - step / 20) for step in range(20)]
    assert first.rates + second.rates == pytest.approx(expected)


SCHEDULES = ["linear", "cosine", "constant_with_warmup", "reduce_lr_on_plateau", "greedy"]


def drawn_job(run, dice, start):
    """Ten steps. The scheduler and the rate come from the arguments, or the rate from the user."""
    arguments = {"warmup_steps": dice.choice([0, 3]), "save_only_model": dice.random() < 0.4}
    arguments |= {"learning_rate": dice.choice([1e-4, 2e-3]), "save_strategy": "steps"}
    job = Job(run, options={"start_step": start}, max_steps=10, **arguments)
    # As an argument, some would demand an evaluation.
    job.trainer.args.lr_scheduler_type = dice.choice(SCHEDULES if start else SCHEDULES[:3])
    if dice.random() < 0.4:
        groups = [{"params": job.model.parameters()}, {"params": []}]  # As the Trainer has them.
        job.trainer.optimizer = torch.optim.AdamW(groups, dice.uniform(1e-4, 1e-3))
    if dice.random() < 0.3:
        job.trainer.remove_callback(job.callback)
        job.callback = HeadwaterCallback(start_step=start, **run.options())
        job.trainer.add_callback(job.callback)
    return job


@pytest.mark.parametrize("seed", range(12))
def test_a_drawn_second_phase_has_the_rates_of_the_same_job_alone(run, seed):
    dice = random.Random(seed)
    drawn_job(run, dice, 0).train()
    checkpoint = (run.folder / "trainer/checkpoint-10").rename(run.folder / "checkpoint-10")
    if dice.random() < 0.3:  # As release 0.2 saved it.
        state = json.loads((file := checkpoint / "trainer_state.json").read_text())
        del state["stateful_callbacks"]["headwater"]["start_step"]
        file.write_text(json.dumps(state))
    with Climber(run).site as watcher:
        step_until(lambda: watcher.progress.steps == 10)
    alone, resumed = (drawn_job(run, random.Random(f"second {seed}"), 10) for _ in range(2))
    alone.trainer.remove_callback(alone.callback)
    headwater_command("recipe", run.folder, "--rate=2e-3")  # A phase may have 20 times the last's.
    resumed.train(resume_from_checkpoint=str(checkpoint))
    assert resumed.rates == pytest.approx(alone.train().rates)


def test_a_job_makes_no_step_once_others_have_ended_the_run_but_saves(any_run):
    job = Job(any_run, max_steps=30, save_strategy="steps")

    def let_another_end_it(*_, **__):
        with (other := Climber(any_run, tokens_per_step=8 * LENGTH)).site:
            step_until(lambda: job.callback.site.progress.steps >= 30, lambda: other.climb(1))

    job.on_step_end = let_another_end_it
    job.callback.on_train_end = lambda *_, **__: job.callback.site.close()
    assert len(job.train().rates) == 1
    assert (any_run.folder / "trainer/checkpoint-1").exists()


@pytest.mark.parametrize("is_finished", [True, False])
def test_a_stale_last_update_fails_a_job_only_if_the_run_is_unfinished(tmp_path, is_finished):
    def let_another_go_on(*_, **__):
        with (other := Climber(run, tokens_per_step=8 * LENGTH)).site:
            step_until(lambda: other.site.version.number > 45, lambda: other.climb(1))
        made = other.site.progress.steps
        job.callback._last_step = made + 1 if is_finished else 2 * made
        job.trainer.control.should_training_stop = True

    with LocalRun(tmp_path / "run", LocalRun.QUICK, regions=["north"]) as run:
        job = Job(run, max_steps=100)
        job.on_step_end = let_another_go_on
        with nullcontext() if is_finished else pytest.raises(RefusedError, match="stale"):
            job.train()
    assert job.callback.site.receipts[-1].is_stale


def test_a_run_that_it_begins_counts_in_the_unit_that_it_was_given(any_run):
    Job(any_run, options={"unit": "samples"}, max_steps=5).train()
    watcher = Climber(any_run).site
    step_until(lambda: watcher.progress.steps == 5)
    assert (watcher.progress.unit, watcher.progress.tokens) == ("samples", 5 * 8)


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

    fast = train_beside([1, 0, 0, 0], max_steps=300)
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


def outrun(job, own_steps):
    """The job's schedule moves once in so many of its steps, as that of a fast member does."""
    job.callback._follow_run = lambda *_: job.trainer.state.global_step // own_steps
    return job


def stop_after(job, steps):
    job.each_step = lambda: setattr(
        job.trainer.control, "should_training_stop", len(job.rates) == steps
    )
    return job


def test_a_fast_trainer_that_resumes_after_its_planned_epochs_trains_to_the_runs_end(run):
    saving = {"max_steps": 20, "save_strategy": "steps", "save_steps": 25}
    stop_after(outrun(Job(run, 80, **saving), 2), 25).train()
    resumed = outrun(Job(run, 80, **saving), 2).train(resume_from_checkpoint=True)
    assert resumed.trainer.state.global_step == 39


def test_a_fast_trainer_reads_on_in_its_stream_also_after_resuming(run):
    saving = {"max_steps": 20, "save_strategy": "steps", "save_steps": 25}
    first = stop_after(outrun(Job(run, Stream(1000), **saving), 3), 25).train()
    second = outrun(Job(run, Stream(1000), **saving), 3).train(resume_from_checkpoint=True)
    assert first.model.rows + second.model.rows == list(range(58 * 8))


def test_a_stream_that_ends_begins_again(run):
    assert Job(run, Stream(40), max_steps=12).train().model.rows == (list(range(40)) * 3)[:96]


def test_members_that_resume_from_one_checkpoint_draw_other_numbers(run):
    Job(run, max_steps=5, save_strategy="steps").train()
    jobs = [stop_after(Job(run, options={"name": name}, max_steps=1000), 5) for name in ("b", "c")]
    b, c = (job.train(resume_from_checkpoint=True).model.draws for job in jobs)
    assert len({*b, *c}) == 10


def test_a_resumed_job_goes_on_with_its_own_random_numbers(run):
    first = Job(run, max_steps=5, save_strategy="steps").train()
    following = torch.rand(1).item()
    second = Job(run, max_steps=10).train(resume_from_checkpoint=True)
    assert second.model.draws[0] == following not in first.model.draws


def test_a_resumed_job_keeps_its_options_when_the_trainer_restores_callbacks(run):
    def job(**arguments):
        made = Job(run, options={"local": ["own"]}, **arguments)
        made.model.own = nn.Parameter(torch.ones(3))
        return made

    job(max_steps=10, save_strategy="steps").train()
    resumed = job(max_steps=30, restore_callback_states_from_checkpoint=True)
    assert len(resumed.train(resume_from_checkpoint=True).rates) == 20


def test_a_job_that_began_alone_may_join_and_save(run):
    alone = Job(run, max_steps=10, save_strategy="steps")
    alone.trainer.remove_callback(alone.callback)
    alone.train()
    with pytest.raises(headwater.HeadwaterError, match="start=-10, which is start_step="):
        Job(run, max_steps=30).train(resume_from_checkpoint=True)
    moved = {"start_step": -10}
    joined = Job(run, options=moved, max_steps=30, save_strategy="steps", save_steps=5)
    assert len(joined.train(resume_from_checkpoint=True).rates) == 20


def test_a_checkpoint_of_the_last_release_still_gives_the_newest_version_seen(run):
    first = Job(run, max_steps=10, save_strategy="steps").train()
    file = run.folder / "trainer/checkpoint-10/trainer_state.json"
    state = json.loads(file.read_text())
    site = {"version": first.callback.site.version.number, "digest": "0" * 31}
    state["stateful_callbacks"] = {"HeadwaterCallback": {"site": site, "first_step": 0}}
    file.write_text(json.dumps(state))
    with pytest.raises(headwater.HeadwaterError, match="state= must be"):
        Job(run, max_steps=30).train(resume_from_checkpoint=True)


def test_the_runs_unit_may_be_set_in_the_middle_of_a_step(run):
    job = Job(run, max_steps=30)

    def let_another_site_be_first(*_):
        if not job.rates:
            plain = Climber(run)
            step_until(lambda: job.callback.site.progress.unit, lambda: plain.climb(1))
            plain.site.close()

    job.trainer.create_optimizer().register_step_pre_hook(let_another_site_be_first)
    assert job.train().callback.site.progress.unit == "steps"


def test_a_stream_keeps_its_split_and_is_shuffled_where_that_is_safe(run):
    python = Path(sys.prefix, "titan/bin/python")  # It has the package `datasets`.
    output_of(run.python(Path(__file__).with_name("streams.py"), python=python))


def test_copies_of_a_named_stream_are_refused_only_if_they_may_be_numbered_apart(run):
    script, python = Path(__file__).with_name("named_streams.py"), "titan/bin/python"
    output_of(run.python(script, python=Path(sys.prefix, python)))


def test_copies_of_a_stream_are_one_set_or_are_refused(run):
    script, python = Path(__file__).with_name("copied_streams.py"), "titan/bin/python"
    output_of(run.python(script, run.folder, BIN / "headwater", python=Path(sys.prefix, python)))


def test_members_split_the_files_of_a_stream(run):
    script, python = Path(__file__).with_name("streaming_trainer.py"), "titan/bin/python"
    output_of(run.python(script, run.folder / "out", python=Path(sys.prefix, python)))


@pytest.mark.parametrize("strategy", ["random", "sequential"])
def test_members_train_each_row_once_in_each_epoch_of_the_run(run, strategy):
    more = {"gradient_accumulation_steps": 2, "dataloader_num_workers": 1}
    jobs = [
        Job(
            run,
            168,
            options={"name": name},
            max_steps=end,
            train_sampling_strategy=strategy,
            **more,
        )
        for name, end in [("a", 4), ("b", 9), ("c", 25)]
    ]
    rows = [row for job in jobs for row in job.train().model.rows]
    assert sorted(rows[:168]) == sorted(rows[168:336]) == [*range(168)]
    assert (rows[:168] == [*range(168)]) == (strategy == "sequential")


def test_a_callback_may_look_at_the_loader_and_a_skipped_step_is_trained_later(run):
    def look():
        next(iter(job.trainer.callback_handler.train_dataloader))

    job = Job(run, 80, look, max_steps=10)
    step = (optimizer := job.trainer.create_optimizer()).step
    optimizer.step = types.MethodType(lambda *_: len(job.rates) != 3 and step(), optimizer)
    rows = job.train().model.rows
    assert sorted(rows[:24] + rows[32:]) == [*range(80)]


def test_rows_are_read_only_by_workers_and_no_second_reader_takes_those_over(run):
    class OpensFiles(list):
        def __getitem__(self, index):
            assert torch.utils.data.get_worker_info()
            return {"input_ids": torch.full((LENGTH,), index)}

    def look():
        iter(job.trainer.callback_handler.train_dataloader.base_dataloader)

    workers = {"dataloader_num_workers": 1, "dataloader_persistent_workers": True}
    job = Job(run, OpensFiles(range(80)), look, max_steps=5, **workers)
    with pytest.raises(headwater.HeadwaterError, match="a second reader"):
        job.train()


def test_data_that_the_run_does_not_hand_out_is_named(run, caplog):
    Job(run, 80, options={"data": False}, max_steps=2).train()
    assert "can't hand out" not in caplog.text
    grouped = {"max_steps": 40, "train_sampling_strategy": "group_by_length"}
    with pytest.raises(headwater.HeadwaterError, match="can't hand out 'mine'"):
        Job(run, 80, options={"data": headwater.Data("mine", 80)}, **grouped).train()
    Job(run, 80, **grouped).train()
    assert "LengthGroupedSampler picks the rows" in caplog.text
    assert "no site has asked" in headwater_command("data", run.folder)


def test_the_tokens_of_all_ranks_are_counted(run):
    launch = "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"
    script = Path(__file__).with_name("padded_trainer.py")
    output_of(run.python(*launch, "--nproc-per-node=2", script, run.folder / "out"))


def test_a_release_of_transformers_that_could_not_follow_the_run_is_named(monkeypatch):
    monkeypatch.delattr(Trainer, "_run_epoch")
    with pytest.raises(headwater.HeadwaterError, match=r"has no _run_epoch.*transformers 5\.3"):
        HeadwaterCallback()


@pytest.mark.parametrize(
    "change", [{"optim": "adamw_torch"}, {"weight_decay": 0}, {"options": {"decay": 0}}], ids=str
)
def test_a_bf16_model_with_decay_is_stopped_until_it_makes_a_change_that_is_named(run, change):
    def train(**given):
        job = Job(run, **{"max_steps": 5, "weight_decay": 0.1} | given)
        job.model.bfloat16()
        return job.train()

    with pytest.raises(headwater.HeadwaterError, match=r'weight_decay=0.*optim="adamw_torch"'):
        train()
    assert len(train(**change).rates) == 5


def test_a_plain_loader_with_workers_gets_the_runs_samples(plain_run):
    rows = []
    for start in 0, 5:
        job = Job(plain_run, 80, options={"start_step": start}, max_steps=5)
        loader = torch.utils.data.DataLoader(job.trainer.train_dataset, 8, num_workers=1)
        job.trainer.get_train_dataloader = lambda loader=loader: loader
        rows += job.train().model.rows
    assert sorted(rows) == [*range(80)]


def test_a_trainer_whose_batches_are_not_its_loaders_is_told_so(plain_run):
    job = Job(plain_run, 80, max_steps=5)
    job.trainer.get_batch_samples = lambda *_: ([job.trainer.train_dataset[:8]], None)
    with pytest.raises(headwater.HeadwaterError, match="don't come from its loader"):
        job.train()
