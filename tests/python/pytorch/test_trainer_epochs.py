"""A Trainer's epochs are those of the whole run."""

from collections import Counter
from pathlib import Path

import pytest
import torch
from command import objects
from headwater import Data, HeadwaterError, RefusedError
from headwater.pytorch.feeding.collators import Checked
from headwater.pytorch.feeding.reseeding import reshuffle
from local_run import headwater_command, output_of, step_until
from loops import Climber
from test_trainer import LENGTH, Job, stop_after
from torch.nn.utils.rnn import pad_sequence
from transformers import DataCollatorWithFlattening, default_data_collator


def job_of(run, rows=160, epochs=1, batch=8, **more):
    return Job(run, rows, num_train_epochs=epochs, per_device_train_batch_size=batch, **more)


def linear(steps, warm=0):
    falling = [0.001 * (steps - step) / (steps - warm) for step in range(warm, steps)]
    return [0.001 * step / warm for step in range(warm)] + falling


@pytest.mark.parametrize(("epochs", "steps"), [(2, 40), (1.5, 30)])
def test_alone_it_has_the_steps_and_rates_of_any_trainer(any_run, epochs, steps):
    job = job_of(any_run, epochs=epochs, warmup_steps=4, save_strategy="steps").train()
    assert job.rates == pytest.approx(linear(steps, warm=4))
    assert sorted(job.model.rows[:160]) == [*range(160)]
    assert (any_run.folder / f"trainer/checkpoint-{steps}").exists()


def test_a_site_with_another_batch_goes_on_with_the_first_ones_pass_and_schedule(plain_run):
    first = stop_after(job_of(plain_run, batch=4, warmup_steps=20), 10).train()
    with Climber(plain_run).site as watcher:
        step_until(lambda: watcher.progress.steps == 10)
    second = job_of(plain_run, batch=8, warmup_steps=20, options={"name": "b"}).train()
    assert sorted(first.model.rows + second.model.rows) == [*range(160)]
    assert first.rates + second.rates == pytest.approx(
        [*linear(40, 20)[:10], *linear(40, 20)[10::2]]
    )


def test_a_resumed_job_finishes_its_epochs(any_run):
    first = stop_after(job_of(any_run, save_strategy="steps", save_steps=7), 7).train()
    second = job_of(any_run).train(resume_from_checkpoint=True)
    assert sorted(first.model.rows + second.model.rows) == [*range(160)]
    assert first.rates + second.rates == pytest.approx(linear(20))


def test_a_second_phase_has_epochs_of_its_own_and_keeps_the_bars(plain_run):
    job_of(plain_run, 80).train()
    with pytest.raises(HeadwaterError, match=r"already made this job's epochs.*start_step=10"):
        job_of(plain_run, 80).train()
    headwater_command("data", "skip", plain_run.folder, "--set=train", "--samples=72-79")
    second = job_of(plain_run, 80, options={"start_step": 10}).train()
    assert sorted(second.model.rows) == [*range(72)]
    assert second.rates[0] == 0.001


def test_epochs_that_the_run_cannot_count_need_a_word(run):
    Job(run, 80, max_steps=5).train()
    with pytest.raises(HeadwaterError, match=r"the same max_steps.*data=False"):
        job_of(run, 80, train_sampling_strategy="group_by_length").train()
    own = job_of(run, 80, options={"data": False}).train()
    assert (sorted(own.model.rows), own.rates) == ([*range(80)], pytest.approx(linear(10)))


def test_a_table_with_one_name_and_two_orders_is_refused(run):
    def train(rows, steps, **options):
        rows = [{"input_ids": torch.full((LENGTH,), row)} for row in rows]
        Job(run, rows, options={"data": Data("table", 80, **options)}, max_steps=steps).train()

    train(range(80), 2)
    with pytest.raises(RefusedError, match=r"another copy.*check=False"):
        train(range(79, -1, -1), 4)
    train(range(79, -1, -1), 4, check=False)


def test_a_later_phase_may_have_another_copy_of_the_data(run):
    Job(run, 80, max_steps=5).train()
    with pytest.raises(RefusedError, match="another copy"):
        Job(run, 79, max_steps=10).train()
    assert len(Job(run, 79, max_steps=5, options={"start_step": 5}).train().rates) == 5


def test_a_loader_of_the_trainers_own_on_two_ranks_is_split_or_refused(plain_run):
    launch = "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"
    script = Path(__file__).with_name("own_loader.py")
    output_of(plain_run.python(*launch, "--nproc-per-node=2", script, plain_run.folder / "out"))
    [data] = objects("data", plain_run.folder)
    assert (data["passes_done"], data["repeats"]) == (1, 0)


def test_a_sampler_with_a_seed_gets_another_seed_and_the_true_epoch():
    class Replaying(torch.utils.data.Sampler):
        seed = 42

        def set_epoch(self, epoch):
            self.epoch = epoch

    samplers = Replaying(), Replaying()
    for seed, sampler in enumerate(samplers):
        reshuffle(torch.utils.data.DataLoader(range(8), sampler=sampler), seed, lambda own: [own])
        sampler.set_epoch(3)
    assert [each.epoch for each in samplers] == [3, 3]
    assert len({42, *(each.seed for each in samplers)}) == 3


@pytest.mark.parametrize("workers", [0, 1])
def test_a_collator_that_drops_a_row_is_stopped_before_the_row_is_done(run, workers):
    def job(**options):
        made = job_of(run, 80, options=options, dataloader_num_workers=workers)
        made.trainer.data_collator = lambda rows: default_data_collator(rows[1:])
        return made

    with pytest.raises(HeadwaterError, match=r"was given 8 rows.*packs=True"):
        (stopped := job()).train()
    stopped.callback.site.close()
    assert not stopped.rates
    assert len(job(packs=True).train().rates) == 10


def test_collators_that_pack_pass_and_those_that_drop_do_not():
    def bins(rows):
        packed = [torch.cat([x["input_ids"] for x in rows[at::2]]) for at in range(2)]
        return {"input_ids": pad_sequence(packed, batch_first=True)}

    def time_first(rows):
        return {"input_ids": pad_sequence([x["input_ids"] for x in rows])}

    def pairs(rows):
        return {"both": torch.zeros(2 * len(rows), 3)}

    def cut(rows):
        return flattening([{"input_ids": x["input_ids"][:10]} for x in rows])

    def pictures(rows):
        return {"pixels": torch.zeros(len(rows), 3)}

    flattening = DataCollatorWithFlattening()
    rows = [{"input_ids": torch.arange(100 * n, 101 * n + 8)} for n in range(1, 6)]
    for collate in flattening, bins, time_first, cut, pictures, pairs:
        Checked(collate)(rows)
        if collate is not pairs:
            with pytest.raises(HeadwaterError, match="doesn't show them all"):
                Checked(lambda rows, collate=collate: collate(rows[:2] + rows[3:]))(rows)


def test_gradients_that_outlast_an_epochs_early_end_are_listed_as_repeats(plain_run):
    job, ends = job_of(plain_run, 240, gradient_accumulation_steps=3), iter([0, 0, 0, 1, 1])
    job.on_substep_end = lambda _, __, control, **___: setattr(
        control, "should_epoch_stop", next(ends, 0)
    )
    rows = job.train().model.rows
    [data] = objects("data", plain_run.folder)
    assert ({*rows}, data["passes_done"]) == ({*range(240)}, 1)
    assert data["repeats"] >= sum(count > 1 for count in Counter(rows).values()) > 0


@pytest.mark.parametrize(("bad", "to_none"), [({1, 5}, True), ({3, 11}, False)])
def test_batches_whose_gradients_a_subclass_clears_come_again(plain_run, bad, to_none):
    job, held, trained = job_of(plain_run, 96, gradient_accumulation_steps=3), [], []
    method, model = job.trainer.training_step, job.model

    def guarded(*given):
        loss = method(*given)
        held.extend(model.rows[-8:])
        if len(model.draws) in bad:
            model.zero_grad(to_none)
            held.clear()
        return loss

    def step():
        trained.extend(held)
        held.clear()

    job.trainer.training_step, job.each_step = guarded, step
    job.train()
    assert {*trained} == {*range(96)}
    assert objects("data", plain_run.folder)[0]["passes_done"] == 1


class Turning(torch.utils.data.Dataset):
    def __init__(self, by):
        self.by, self.epoch = by, 0

    def __len__(self):
        return 40

    def __getitem__(self, index):
        return {"input_ids": torch.full((LENGTH,), (index + self.by * self.epoch) % 40)}

    def set_epoch(self, epoch):
        self.epoch = epoch


@pytest.mark.parametrize("workers", [0, 1])
def test_a_set_that_reorders_itself_is_stopped_before_that_epoch(plain_run, workers):
    def job(by, **options):
        return job_of(plain_run, Turning(by), 3, options=options, dataloader_num_workers=workers)

    with pytest.raises(HeadwaterError, match=r"set_epoch has changed.*check=False"):
        (stopped := job(7)).train()
    stopped.callback.site.leave()
    assert sorted(stopped.model.rows) == [*range(40)]
    assert job(0).train().rates
    assert job(7, data=Data("augmented", 40, check=False)).train().rates
