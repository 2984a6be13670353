"""Only training is work: loads never move the run, and edits that are a part of training do."""

import copy
import pickle
from contextlib import nullcontext
from unittest.mock import Mock

import headwater
import pytest
import torch
from backups import ShapedRun
from headwater.pytorch.model.sampled import spread_over
from known_bug import known_bug
from local_run import LocalRun, step_until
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
    load(first.model, first_weights())  # A rollback, which costs the step after it.
    first.climb(21)
    load(first.model, first_weights() - 1)  # The best model, at the end.
    assert_climbed(any_run, first.finish()["w"], 60)
    assert torch.equal(first.model["w"], first_weights() - 1)

    restarted = Climber(any_run)
    load(restarted.model, first_weights() - 1)
    restarted.climb(41)
    assert_climbed(any_run, restarted.finish()["w"], 100)


def test_a_load_and_an_edit_are_told_apart_beside_an_exchange(plain_run, device):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(1)
    for _ in range(2):
        loop.climb(20, after=lambda: loop.model["w"].add_(RATE))
        copy_in(loop.model, first_weights() - 1)
    # Each load takes the edit before it along, and the first also the step after it. The edit is
    # of the whole model, so it is a habit only after two steps.
    assert_climbed(plain_run, loop.finish()["w"], 1 + 18 + 17 + 19 + 19)


def test_a_loop_that_rolls_back_again_and_again_is_no_habit(any_run):
    loop = Climber(any_run)
    loop.climb(40)
    loop.climb(9, after=lambda: announce(loop.model, first_weights() - 1))
    with pytest.raises(headwater.RefusedError, match="the last step is in no version"):
        loop.finish()
    assert_climbed(any_run, exported(any_run)["w"], 41)


@pytest.mark.parametrize("load", [announce, copy_in])
def test_leaving_fails_if_the_last_step_was_dropped_with_a_load(plain_run, device, load):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    load(loop.model, first_weights() - 1)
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


def test_a_clamp_after_each_step_is_work_however_large_the_first_is(any_run):
    loop = Climber(any_run)
    step_until(lambda: loop.site._native.plan()[1])  # The hub already calls for the first step.
    loop.climb(150, after=lambda: loop.model["w"].clamp_(max=1.25))
    weights = loop.finish()["w"]
    assert weights.max() < 1.25 + (2 * RATE if any_run.is_plain else 0.25)
    assert weights[0] > 1 + 50 * RATE


def test_a_clamp_after_the_last_of_two_optimizers_is_work(plain_run):
    model = make_model("critic", "w")
    both = [torch.optim.SGD([model[name]], RATE) for name in model]
    loop = Climber(plain_run, model, both)
    for _ in range(20):
        loop.climb(1, both[0])
        loop.climb(1, both[1], after=lambda: model["critic"].clamp_(max=1))
    assert loop.finish()["critic"].max() < 1.1  # It was 2.


def with_target(run, **options):
    model = nn.ModuleDict({"online": make_model(), "target": make_model()})
    loop = Climber(run, model, torch.optim.SGD(model.online.parameters(), RATE), **options)
    return loop, lambda: model.target.load_state_dict(model.online.state_dict())


@pytest.mark.parametrize(("period", "buffers"), [(20, ["target"]), (1, [])])
def test_a_target_network_may_be_loaded_from_the_trained_one(any_run, period, buffers):
    loop, update = with_target(any_run, buffers=buffers)
    for _ in range(60 // period):
        loop.climb(period)
        update()
    loop.climb(20)
    weights, dropped = loop.finish(), 0 if buffers else 2
    assert_climbed(any_run, weights["online.w"], 80 - dropped)
    assert_climbed(any_run, weights["target.w"], 60 - dropped)


def test_a_target_network_that_jumps_must_be_called_a_buffer(any_run):
    loop, update = with_target(any_run)
    loop.climb(20)
    update()
    with pytest.raises(headwater.HeadwaterError, match=r"buffers=\['target.w'\]"):
        loop.climb(2)
    assert torch.equal(loop.finish()["target.w"], first_weights())


@pytest.mark.parametrize(
    "edit",
    [
        lambda model: model["w"].data.normal_(),
        lambda model: model["w"].data.mul_(torch.arange(256) % 5 > 0),
        lambda model: [each.data.mul_(torch.arange(256) % 5 == 0) for each in model.values()],
    ],
    ids=["reset", "pruned a little", "all pruned"],
)
def test_one_large_edit_that_is_no_load_is_named_and_not_sent(any_run, edit):
    loop = Climber(any_run, make_model("w", "v"))
    loop.climb(30)
    edit(loop.model)
    with pytest.raises(headwater.HeadwaterError, match="was changed outside an optimizer step"):
        loop.climb(2)
    assert_climbed(any_run, loop.finish()["w"], 30)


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


@pytest.mark.parametrize("critic_steps", [2, 3])
def test_a_critic_may_be_clamped_before_each_of_its_steps(plain_run, critic_steps):
    model = make_model("critic", "w")
    critic, other = (torch.optim.SGD([model[name]], RATE) for name in ("critic", "w"))
    loop = Climber(plain_run, model, [critic, other])
    for _ in range(20):
        for _ in range(critic_steps):
            model["critic"].data.clamp_(max=1)
            loop.climb(1, critic)
        loop.climb(1, other)
    assert loop.finish()["critic"].max() < 1.1


def test_an_edit_at_every_step_may_vary_in_size(plain_run):
    loop = Climber(plain_run, make_model("w", "u", "v"))
    loop.climb(1)
    for size in ([1] * 30 + [10]) * 4:
        loop.model["w"].data += size * RATE
        loop.climb(1)
    assert_climbed(plain_run, loop.finish()["w"], 1 + 4 * (31 + 40))


def test_leaving_fails_if_the_model_only_ever_got_loads(run):
    loop = Climber(run)
    for step in range(20):
        announce(loop.model, first_weights() + step * RATE)
    with pytest.raises(headwater.HeadwaterError, match="so nothing was sent"):
        loop.finish()


def test_a_large_edit_that_keeps_being_undone_is_named(run):
    loop = Climber(run)
    with pytest.raises(headwater.HeadwaterError, match="keeps replacing 'w'"):
        for _ in range(4):
            loop.climb(5)
            loop.model["w"].data *= 0.5


def test_rows_that_a_forward_pass_rescales_are_no_load(run, caplog):
    torch.manual_seed(0)
    table = nn.Embedding(2000, 16, max_norm=1)
    optimizer = torch.optim.SGD(table.parameters(), 0.01)
    run.join(headwater.join, table, optimizer)
    for _ in range(100):
        table(torch.randint(2000, (32,))).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    assert "replaced" not in caplog.text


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
    point_at(loop.model, first_weights())
    loop.climb(12)
    assert torch.equal(replaced, before)
    assert_climbed(plain_run, loop.finish()["w"], 16)


def test_an_optimizer_may_give_a_parameter_new_memory_at_every_step(any_run):
    class Replacing(torch.optim.Optimizer):
        def step(self):
            for each in self.param_groups[0]["params"]:
                each.data = each.data - RATE * each.grad

    model = make_model()
    loop = Climber(any_run, model, Replacing(model.parameters(), {}))
    loop.climb(40)
    assert_climbed(any_run, loop.finish()["w"], 40)


def test_a_load_that_is_no_larger_than_a_step_is_undone_too(any_run, caplog):
    loop = Climber(any_run)
    loop.climb(19)
    earlier = loop.model["w"].data.clone()
    loop.climb(1)
    copy_in(loop.model, (earlier + loop.model["w"].data) / 2)
    loop.climb(21)
    assert "was replaced" in caplog.text
    assert_climbed(any_run, loop.finish()["w"], 40)


def test_lookahead_by_hand_is_named_however_small_its_pulls_are(run):
    loop = Climber(run)
    slow = loop.model["w"].data.clone()
    with pytest.raises(headwater.HeadwaterError, match="keeps replacing 'w'"):
        for _ in range(5):
            loop.climb(3)
            copy_in(loop.model, slow.lerp_(loop.model["w"].data, 0.9))


def test_a_loop_may_go_on_from_a_checkpoint_at_a_higher_rate(run):
    loop = Climber(run)
    loop.climb(20)
    announce(loop.model, first_weights())
    loop.optimizer.param_groups[0]["lr"] = 10 * RATE
    loop.climb(10)
    assert loop.site._steps == 29


@pytest.mark.parametrize("names", ["w", "wv"])
def test_a_large_edit_now_and_then_is_work_if_the_loop_says_so(plain_run, device, names):
    """As QK-clip scales some heads. On a device, the edits come while the loop is trusted."""
    loop = Climber(plain_run, make_model("w", "v").to(device))
    for _ in range(4):
        loop.climb(12)
        with loop.site.editing(), torch.no_grad():
            for name in names:
                loop.model[name].sub_(8 * RATE)
    loop.climb(1)
    weights = loop.finish()
    for name in "wv":
        assert_climbed(plain_run, weights[name], 49 - 32 * (name in names))


@pytest.mark.parametrize("load", [announce, copy_in])
def test_an_edit_that_is_work_does_not_hide_the_load_before_it(plain_run, device, load):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    load(loop.model, first_weights() - 1)
    with loop.site.editing():
        loop.model["w"].data.sub_(8 * RATE)
    loop.climb(11)
    assert_climbed(plain_run, loop.finish()["w"], 30)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_an_edit_after_the_last_step_is_sent(plain_run, device, is_sealed):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    if is_sealed:
        step_until(lambda: loop.site._sealed_tokens, lambda: loop.climb(1))
    else:
        loop.site._native = Mock(wraps=loop.site._native)
        loop.site._native.plan.return_value = False, False, 0
        loop.climb(1)
    with loop.site.editing(), torch.no_grad():
        loop.model["w"].sub_(8 * RATE)
    assert_climbed(plain_run, loop.finish()["w"], loop.site._steps - 8)


def test_an_edit_after_the_last_step_counts_as_no_step(plain_run):
    loop = Climber(plain_run)
    step_until(lambda: loop.site._sealed_tokens, lambda: loop.climb(1))
    with loop.site.editing(), torch.no_grad():
        loop.model["w"].sub_(RATE)
    loop.finish()
    counted = Climber(plain_run).site.progress.tokens
    with known_bug("the library sends only work that has a step"):
        assert counted == loop.site._steps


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


def test_leave_says_that_an_edit_with_no_step_is_not_sent(run):
    loop = Climber(run)
    with loop.site.editing(), torch.no_grad():
        loop.model["w"].sub_(8 * RATE)
    with pytest.raises(headwater.RefusedError, match=r"edit in site.editing\(\) is in no version"):
        loop.finish()


def test_a_slight_edit_of_all_weights_now_and_then_is_work(plain_run):
    loop = Climber(plain_run)
    for _ in range(16):
        loop.climb(3)
        loop.model["w"].data.add_(RATE / 16)
    loop.climb(1)
    assert_climbed(plain_run, loop.finish()["w"], 50)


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


def test_a_clamp_may_take_a_few_rows_back_to_their_first_values_after_every_step(run):
    loop = Climber(run, nn.ParameterDict({"w": torch.zeros(5000, 8)}))
    for _ in range(20):
        loop.model["w"].grad = torch.zeros(5000, 8).index_fill(0, torch.tensor(1), -1)
        loop.optimizer.step()
        loop.model["w"].data.clamp_(max=0)
        loop.model.state_dict()
    assert loop.site._steps == 20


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


@pytest.mark.parametrize("period", [1, 10])
def test_a_few_rows_may_be_normalized(plain_run, period):
    torch.manual_seed(0)
    loop = Climber(plain_run, nn.Embedding(5000, 8))
    rows, table = torch.tensor([1, 2]), loop.model.weight
    for step in range(40):
        loop.optimizer.zero_grad()
        loop.model(rows).sum().backward()
        loop.optimizer.step()
        if step % period == 0:
            table.data[rows] = nn.functional.normalize(table.data[rows])
    assert loop.site._steps == 40
    assert loop.finish()["weight"][rows].norm(dim=1).tolist() == pytest.approx([1, 1], abs=0.05)


def test_rows_may_get_new_values_in_a_table_that_is_edited_after_every_step(plain_run):
    loop = Climber(plain_run, nn.ParameterDict({"w": torch.ones(5000, 8)}))
    for step in range(30):
        loop.climb(1)
        loop.model["w"].data[1 + step] += RATE if step % 5 else -2
    assert loop.site._steps == 30
    assert loop.finish()["w"][26].tolist() == pytest.approx([-1] * 8, abs=0.1)


def test_a_clamp_after_every_step_may_bite_only_now_and_then(run):
    loop = Climber(run, nn.ParameterDict({"w": torch.full([5000, 1], RATE)}))
    for step in range(30):
        loop.model["w"].grad = torch.full([5000, 1], -1 / 64)
        if step % 10 == 5:
            loop.model["w"].grad[step] = 4
        loop.optimizer.step()
        loop.model["w"].data.clamp_(min=0)
    assert loop.site._steps == 30


def test_a_clamp_may_bring_a_tiny_model_back_to_its_bound(run):
    loop = Climber(run, nn.ParameterDict({"w": torch.zeros(1)}))
    for slope in [-1, 1, 1, 1, -1, -1, 1, 1, 1] * 3:
        loop.model["w"].grad = torch.full([1], float(slope))
        loop.optimizer.step()
        loop.model["w"].data.clamp_(min=0)
    assert loop.site._steps == 27


def test_a_distributed_checkpoint_may_be_loaded_any_number_of_times(plain_run):
    """It is written into the model's own tensors, before load_state_dict is called on those."""
    loop = Climber(plain_run)
    for _ in range(5):
        loop.climb(10)
        state = loop.model.state_dict()
        state["w"].copy_(first_weights() - 1)
        loop.model.load_state_dict(state)
    assert_climbed(plain_run, loop.finish()["w"], 46)


def test_a_model_that_was_pruned_before_joining_is_exported_with_exact_zeros(tmp_path, device):
    mask = (torch.arange(256) % 5 == 0).to(device)
    with LocalRun(tmp_path / "run", "") as run:
        models = [nn.ParameterDict({"w": first_weights().to(device) * mask}) for _ in range(2)]
        loops = [Climber(run, x, region=at) for x, at in zip(models, run.addresses, strict=True)]

        def step():
            for loop in loops:
                loop.climb(1)
                assert loop.model["w"].data[~mask].eq(RATE).all()  # The loop sees its whole step.
                loop.model["w"].data.mul_(mask)

        step_until(lambda: loops[0].site.version.number > 4 and loops[0].site._steps > 40, step)
        weights = [loop.finish()["w"] for loop in loops][-1]
    assert not weights[~mask.cpu()].any()
    assert (weights - first_weights())[mask.cpu()].min() > 10 * RATE


@pytest.mark.parametrize("edit", ["other", "revive", "scale", "grow"])
def test_a_last_edit_lets_no_step_through_a_mask(plain_run, device, edit):
    mask, model = (torch.arange(256) % 5 == 0).to(device), make_model("w", "v").to(device)
    model["w"].data.mul_(mask)
    loop = Climber(plain_run, model)

    def edit_and_mask():
        for _ in range(2):
            with loop.site.editing():
                model["v"].add_(RATE)
                model["w"].mul_({"scale": 0.999, "grow": 1.001}.get(edit, 1))
                if edit == "revive" and loop.site._steps == 20:
                    model["w"][1], mask[1] = 0.5, True
        model["w"].mul_(mask)

    loop.climb(20, after=edit_and_mask)
    weights = loop.finish()
    assert_climbed(plain_run, weights["v"], 60)
    assert weights["w"][1] == pytest.approx(0.5 * (edit == "revive"), abs=0.01)
    with known_bug("it looks like a revival") if edit == "grow" else nullcontext():
        assert not weights["w"][~mask.cpu()].any()


def test_a_mask_in_an_editing_block_lets_no_step_through(plain_run, device):
    mask, model = (torch.arange(256) % 5 == 0).to(device), make_model().to(device)
    model["w"].data.mul_(mask)
    loop = Climber(plain_run, model)

    def apply_mask():
        with loop.site.editing():
            model["w"].mul_(mask)

    step_until(lambda: loop.site.version.number > 5, lambda: loop.climb(1, after=apply_mask))
    assert not exported(plain_run)["w"][~mask.cpu()].any()


def test_an_editing_block_may_lie_in_another(plain_run):
    loop = Climber(plain_run)
    loop.climb(10)
    with loop.site.editing():
        loop.model["w"].data.add_(100 * RATE)
        with loop.site.editing():
            loop.model["w"].data.add_(100 * RATE)
    loop.climb(10)
    assert_climbed(plain_run, loop.finish()["w"], 220)


def test_a_mask_is_seen_though_an_edit_always_follows_it(run, device):
    mask, model = (torch.arange(256) % 5 == 0).to(device), make_model("w", "v").to(device)
    model["w"].data.mul_(mask)
    loop = Climber(run, model)

    def mask_and_edit():
        model["w"].mul_(mask)
        with loop.site.editing():
            model["v"].add_(RATE)

    step_until(lambda: loop.site.version.number > 4, lambda: loop.climb(5, after=mask_and_edit))
    assert not loop.finish()["w"][~mask.cpu()].any()


def test_steps_that_move_nothing_let_none_through_a_mask(run):
    mask = torch.arange(256) % 5 == 0
    loop = Climber(run, nn.ParameterDict({"w": first_weights() * mask}))
    for step in range(90):
        loop.optimizer.param_groups[0]["lr"] = RATE * (step > 20 and step % 3 != 0)
        loop.climb(1, after=lambda: loop.model["w"].mul_(mask))
    assert not loop.finish()["w"][~mask].any()


@pytest.mark.parametrize("idle_steps", [0, 3])
def test_a_mask_that_no_sample_meets_leaves_exact_zeros_too(plain_run, device, idle_steps):
    mask = torch.ones(64, 64, device=device)
    mask[0, 1:4] = 0
    assert spread_over(mask).all()
    loop = Climber(plain_run, nn.ParameterDict({"w": mask.clone()}))
    for step in range(40):
        loop.optimizer.param_groups[0]["lr"] = RATE * (step >= idle_steps)
        loop.climb(1, after=lambda: loop.model["w"].mul_(mask))
    weights = loop.finish()["w"]
    assert not weights[0, 1:4].any()
    assert weights[1].min() > 1 + 30 * RATE


def test_a_few_zeros_that_no_mask_keeps_are_trained(plain_run, device):
    first = torch.ones(64, 64, device=device)
    first[0, 1:4] = 0
    loop = Climber(plain_run, nn.ParameterDict({"w": first}))
    loop.climb(20)
    assert (loop.finish()["w"][0, 1:4] / RATE).tolist() == pytest.approx([20] * 3, abs=0.2)


def test_a_value_that_a_clamp_has_held_at_zero_may_rise(plain_run):
    loop = Climber(plain_run, nn.ParameterDict({"w": torch.zeros(2, 256)}))
    for step in range(60):
        loop.model["w"].grad = torch.ones(2, 256)
        loop.model["w"].grad[1] = 1 if step < 20 else -1
        loop.optimizer.step()
        loop.model["w"].data.clamp_(min=0)
    assert (loop.finish()["w"][1] / RATE).tolist() == pytest.approx([40] * 256, abs=0.1)


def test_a_mask_that_begins_after_joining_comes_near_zero_in_the_export(tmp_path):
    mask = torch.arange(256) % 5 == 0
    with LocalRun(tmp_path / "run", "", regions=["north"]) as run:
        loop = Climber(run)
        step_until(
            lambda: loop.site.version.number >= 80,  # Versions, not steps, settle the jump to zero.
            lambda: loop.climb(1, after=lambda: loop.model["w"].mul_(mask)),
        )
        weights = abs(loop.finish()["w"])
        assert weights[~mask].max() < 0.01 * weights[mask].min()


def test_a_mask_that_begins_after_joining_is_exact_in_a_short_lossless_run(tmp_path):
    mask = torch.arange(256) % 5 == 0
    with ShapedRun(tmp_path / "run", "wan_bits = 32\nlan_bits = 32\nbeat = 0.1") as run:
        loop = Climber(run)
        step_until(
            lambda: loop.site.version.number >= 4,
            lambda: loop.climb(10, after=lambda: loop.model["w"].mul_(mask)),
        )
        weights = abs(loop.finish()["w"])
        assert weights[~mask].max() < 0.01 * weights[mask].min()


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

    rounding = known_bug("no step has shown yet what size is usual", headwater.HeadwaterError)
    with rounding if dtype == torch.bfloat16 and not in_closure else nullcontext():
        for _ in range(20):
            loop.optimizer.step(passes if in_closure else passes())
    assert loop.site._steps == 20
