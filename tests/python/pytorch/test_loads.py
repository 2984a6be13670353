"""Loads never move the run."""

import copy
import pickle
from contextlib import nullcontext

import headwater
import pytest
import torch
from headwater.pytorch.model.sampled import spread_over
from local_run import LocalRun
from loops import RATE, Climber, assert_climbed, exported, first_weights, make_model
from torch import nn


def announce(model, weights):
    model.load_state_dict({"w": weights})


def copy_in(model, weights):
    model["w"].data.copy_(weights)


def point_at(model, weights):
    model["w"].data = weights.clone()


@pytest.mark.parametrize("load", [announce, copy_in, point_at])
def test_no_load_moves_the_run_and_none_loses_work(any_run, load):
    first = Climber(any_run)
    first.climb(40)
    announce(first.model, first_weights())  # A rollback, which costs the step after it.
    first.climb(21)
    load(first.model, first_weights() - 1)  # The best model, at the end.
    assert_climbed(any_run, first.finish()["w"], 60)
    assert torch.equal(first.model["w"], first_weights() - 1)

    restarted = Climber(any_run)
    load(restarted.model, first_weights() - 1)
    restarted.climb(41)
    assert_climbed(any_run, restarted.finish()["w"], 100)


def test_a_loop_that_rolls_back_again_and_again_is_no_habit(any_run):
    loop = Climber(any_run)
    loop.climb(40)
    loop.climb(9, after=lambda: announce(loop.model, first_weights() - 1))
    with pytest.raises(headwater.RefusedError, match="the last step is in no version"):
        loop.finish()
    assert_climbed(any_run, exported(any_run)["w"], 41)


def test_leaving_fails_if_the_last_step_was_dropped_with_a_load(plain_run, device):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    announce(loop.model, first_weights() - 1)
    loop.climb(1)
    for _ in range(2):
        with pytest.raises(headwater.RefusedError, match="the last step is in no version"):
            loop.finish()
    assert_climbed(plain_run, exported(plain_run)["w"], 20)


def test_a_restart_may_assign_its_checkpoint_and_then_make_its_optimizer(any_run):
    first = Climber(any_run)
    first.climb(30)
    first.finish()
    loop = Climber(any_run)
    loop.model.load_state_dict({"w": first_weights() - 1}, assign=True)
    loop.climb(31, torch.optim.SGD(loop.model.parameters(), RATE))
    assert_climbed(any_run, loop.finish()["w"], 60)


@pytest.mark.parametrize("load", [announce, copy_in])
def test_a_new_run_never_trains_from_noise_in_place_of_what_was_loaded(any_run, load):
    loop = Climber(any_run)
    load(loop.model, -first_weights())
    for _ in range(2):  # A loop that swallows the error can't go on unseen.
        with pytest.raises(headwater.HeadwaterError, match="'w' was loaded after"):
            loop.climb(2)
    assert torch.equal(loop.finish()["w"], first_weights())


@pytest.mark.parametrize("swap", [announce, copy_in, point_at])
def test_weights_may_be_swapped_out_and_back_after_every_step(any_run, swap):
    loop = Climber(any_run)

    def evaluate():
        own = loop.model["w"].clone()
        swap(loop.model, -own)
        sum(range(100_000))  # A seal has time to run.
        swap(loop.model, own)

    loop.climb(60, after=evaluate)
    assert_climbed(any_run, loop.finish()["w"], 60)


@pytest.mark.parametrize("width", [64, 768, 1000, 4096])
def test_a_sample_meets_every_part_of_a_matrix(width):
    places = spread_over(torch.arange(width * width, dtype=torch.int32).view(width, width))
    for parts in (places // width * 8 // width, places % width * 8 // width, places % 8):
        assert len(parts.unique()) == 8
    assert len((places % 5).unique()) == 5


def test_a_clamp_does_not_hide_a_load_in_a_new_run(run):
    loop = Climber(run, make_model("w", "v"))
    for each in loop.model.values():
        each.data.neg_()
    with pytest.raises(headwater.HeadwaterError, match="was loaded after"):
        loop.climb(3, after=lambda: loop.model["w"].clamp_(max=1.5))


def test_leaving_fails_if_the_model_only_ever_got_loads(run):
    loop = Climber(run)
    for step in range(20):
        announce(loop.model, first_weights() + step * RATE)
    with pytest.raises(headwater.HeadwaterError, match="so nothing was sent"):
        loop.finish()


@pytest.mark.parametrize("steps_before", [0, 5])
def test_another_layout_of_the_same_weights_is_no_edit(plain_run, steps_before):
    model = nn.Sequential(nn.Conv2d(8, 16, 3), nn.Conv2d(16, 16, 1))
    first = copy.deepcopy(model.state_dict())
    loop = Climber(plain_run, model)
    loop.climb(steps_before)
    for layout in (torch.channels_last, torch.contiguous_format, torch.channels_last):
        model.to(memory_format=layout)
        loop.climb(10)
    model.load_state_dict(first)
    loop.climb(2)
    moved = (loop.finish()["0.weight"] - first["0.weight"]) / RATE
    assert moved.min() > 0.8 * (steps_before + 31)
    assert moved.max() < 1.2 * (steps_before + 31)


def test_a_joined_model_can_be_copied_and_pickled(run):
    loop = Climber(run)
    loop.climb(1)
    assert b"headwater" not in pickle.dumps(loop.model)
    announce(copy.deepcopy(loop.model), -first_weights())
    loop.climb(1)
    assert loop.site._steps == 2


def test_the_trainers_best_model_is_not_sent(tmp_path):
    from headwater.huggingface import HeadwaterCallback
    from transformers import Trainer, TrainingArguments

    class Model(nn.Module):
        def __init__(self):
            super().__init__()
            self.w = nn.Parameter(first_weights())

        def forward(self, labels):
            return {"loss": self.w.sum() * labels.mean()}

    arguments = TrainingArguments(
        tmp_path / "trainer",
        max_steps=40,
        optim="sgd",
        learning_rate=RATE,
        lr_scheduler_type="constant",
        max_grad_norm=0,
        eval_strategy="steps",
        eval_steps=10,
        save_steps=10,
        load_best_model_at_end=True,
        use_cpu=True,
        report_to=[],
    )
    # At fewer bits, the rounding of one update of 32 steps is over the tolerance.
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE + "\nround_steps = 32") as run:
        model = Model()
        callback = HeadwaterCallback(durable_within_s=120, **run.options())
        up, down = ([{"labels": torch.tensor(sign)}] * 8 for sign in (-1.0, 1.0))
        Trainer(model, arguments, None, up, down, callbacks=[callback]).train()
        assert_climbed(run, model.w.detach(), 10)
        assert_climbed(run, exported(run)["w"], 40)


def test_memory_that_a_parameter_has_left_stays_as_it_is(plain_run):
    loop = Climber(plain_run)
    loop.climb(5)
    replaced, before = loop.model["w"].data, loop.model["w"].data.clone()
    point_at(loop.model, before)
    loop.climb(12)
    assert torch.equal(replaced, before)
    assert_climbed(plain_run, loop.finish()["w"], 17)


def test_an_optimizer_may_give_a_parameter_new_memory_at_every_step(any_run):
    class Replacing(torch.optim.Optimizer):
        def step(self):
            for each in self.param_groups[0]["params"]:
                each.data = each.data - RATE * each.grad

    model = make_model()
    loop = Climber(any_run, model, Replacing(model.parameters(), {}), decay=0)
    loop.climb(40)
    assert_climbed(any_run, loop.finish()["w"], 40)


def test_a_load_that_is_no_larger_than_a_step_is_undone_too(any_run, caplog):
    loop = Climber(any_run)
    loop.climb(19)
    earlier = loop.model["w"].data.clone()
    loop.climb(1)
    announce(loop.model, (earlier + loop.model["w"].data) / 2)
    loop.climb(21)
    assert "was replaced" in caplog.text
    assert_climbed(any_run, loop.finish()["w"], 40)


def test_a_loop_may_go_on_from_a_checkpoint_at_a_higher_rate(run):
    loop = Climber(run, peak_rate=10 * RATE)
    loop.climb(20)
    announce(loop.model, first_weights())
    loop.optimizer.param_groups[0]["lr"] = 10 * RATE
    loop.climb(10)
    assert loop.site._steps == 29


@pytest.mark.parametrize("load", [announce, copy_in])
def test_an_edit_that_is_work_does_not_hide_the_load_before_it(plain_run, device, load):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    load(loop.model, first_weights() - 1)
    with loop.site.editing():
        loop.model["w"].data.sub_(8 * RATE)
    with nullcontext() if load is announce else pytest.raises(headwater.HeadwaterError):
        loop.climb(11)
    assert_climbed(plain_run, loop.finish()["w"], 30 if load is announce else 20)


@pytest.mark.parametrize("spoil", [announce, copy_in, lambda model, _: model.bfloat16()])
def test_the_last_edit_is_sent_whatever_follows_it(plain_run, device, spoil):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    with loop.site.editing(), torch.no_grad():
        loop.model["w"].sub_(8 * RATE)
    spoil(loop.model, first_weights() - 1)
    assert_climbed(plain_run, loop.finish()["w"], 12)


def test_leave_says_that_the_last_edit_was_of_loaded_weights(plain_run, device):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    announce(loop.model, first_weights() - 1)
    with loop.site.editing(), torch.no_grad():
        loop.model["w"].sub_(8 * RATE)
    with pytest.raises(headwater.RefusedError, match=r"edit in site.editing\(\) is in no version"):
        loop.finish()
    assert_climbed(plain_run, exported(plain_run)["w"], 20)


def test_a_pointer_to_a_parameter_stays_good(run):
    loop = Climber(run)
    address = loop.model["w"].data_ptr()
    for _ in range(5):
        loop.climb(1)
        assert loop.model["w"].data_ptr() == address


@pytest.mark.parametrize("loads", [False, True])
def test_a_load_after_an_interrupted_step_is_never_sent(plain_run, loads):
    loop = Climber(plain_run)
    loop.climb(20)
    with loop.optimizer.register_step_pre_hook(lambda *_: 1 / 0), pytest.raises(ZeroDivisionError):
        loop.climb(1)
    if not loads:
        loop.climb(5)
        return assert_climbed(plain_run, loop.finish()["w"], 25)
    copy_in(loop.model, first_weights() - 1)
    assert_climbed(plain_run, loop.finish()["w"], 20)


def test_leaving_while_the_site_takes_in_a_step_sends_none_of_that_step(plain_run, device):
    """As a signal's handler may."""
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(1)
    loop.site._count_step = lambda _: loop.site.leave()
    with pytest.raises(headwater.UnavailableError, match="interrupted while it took in a step"):
        loop.climb(1)
    assert_climbed(plain_run, exported(plain_run)["w"], 0)


def test_a_restart_may_load_a_few_rows_through_data(plain_run):
    state = None
    for loads in (False, True):
        loop = Climber(plain_run, nn.ParameterDict({"w": torch.zeros(5000, 8)}), state=state)
        if loads:
            loop.model["w"].data[1] = 0
        for _ in range(20 + loads):
            loop.model["w"].grad = torch.zeros(5000, 8).index_fill(0, torch.tensor(1), -1)
            loop.optimizer.step()
        row, state = loop.finish()["w"][1], loop.site.state_dict()
    assert (row / RATE).tolist() == pytest.approx([40] * 8, abs=0.5)


def test_a_distributed_checkpoint_may_be_loaded_any_number_of_times(plain_run):
    """It is written into the model's own tensors, before load_state_dict is called on those."""
    loop = Climber(plain_run)
    for _ in range(5):
        loop.climb(10)
        state = loop.model.state_dict()
        state["w"].copy_(first_weights() - 1)
        loop.model.load_state_dict(state)
    assert_climbed(plain_run, loop.finish()["w"], 46)


def test_a_restart_without_state_may_load_right_after_the_runs_first_version(run):
    first = Climber(run)
    first.climb(2)
    first.site.leave(120)
    loop = Climber(run)
    announce(loop.model, first_weights() - 1)
    loop.climb(2)


@pytest.mark.parametrize("in_closure", [False, True])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_buffers_may_be_loaded_while_sam_has_moved_the_weights_away(run, in_closure, dtype):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(16, 32), nn.BatchNorm1d(32), nn.Linear(32, 4)).to(dtype)
    loop = Climber(run, model)

    def passes():
        loop.optimizer.zero_grad()
        model(torch.randn(32, 16, dtype=dtype)).square().mean().backward()
        ways = [(each.data, torch.randn_like(each) / 100) for each in model.parameters()]
        for weights, way in ways:
            weights += way
        model[1].load_state_dict(dict(model[1].named_buffers()), strict=False)
        for weights, way in ways:
            weights -= way

    for _ in range(20):
        loop.optimizer.step(passes if in_closure else passes())
    assert loop.site._steps == 20
