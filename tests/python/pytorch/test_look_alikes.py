"""Open bugs in which a sound loop makes the same calls and writes. journal/contracts.md has why."""

import contextlib

import headwater
import pytest
import torch
from known_bug import known_bug
from local_run import step_until
from loops import RATE, Climber, assert_climbed, first_weights, make_model
from torch import nn, optim


def test_a_linear_search_for_the_learning_rate_never_moves_the_run(plain_run):
    loop = Climber(plain_run)
    with contextlib.suppress(headwater.HeadwaterError):
        for step in range(100):
            loop.optimizer.param_groups[0]["lr"] = 0.001 * (step + 1)
            loop.climb(1)
        loop.model.load_state_dict({"w": first_weights()})
        loop.climb(2)
    found = loop.finish()["w"]
    with known_bug("a linear search for the rate looks like a warm-up"):
        assert (found - first_weights()).abs().max() < 0.4


@pytest.mark.parametrize("value", [0, 1])
@pytest.mark.parametrize("place", [199, (slice(None), 1)], ids=["row", "column"])
def test_new_values_for_one_row_are_named_and_not_sent(plain_run, place, value):
    torch.manual_seed(0)
    loop = Climber(plain_run, nn.Embedding(200, 320))
    first = loop.model.weight.data.clone()
    loop.climb(20)
    loop.model.weight.data[place] = value
    with (
        known_bug("the samples miss a row", pytest.fail.Exception),
        pytest.raises(headwater.HeadwaterError, match="'weight' was changed outside"),
    ):
        loop.climb(2)
    assert torch.allclose(loop.finish()["weight"], first + 20 * RATE, atol=RATE)


def test_a_large_clip_that_the_loop_does_not_announce_is_work(plain_run):
    loop = Climber(plain_run, make_model("w", "v"))
    loop.climb(20)
    loop.model["w"].data.mul_(0.5)
    with known_bug("QK-clip writes as pruning does", headwater.HeadwaterError):
        loop.climb(2)


def test_a_load_of_a_few_rows_through_data_never_moves_the_run(plain_run):
    loop = Climber(plain_run, nn.ParameterDict({"w": torch.zeros(5000, 8)}))
    for step in range(61):
        if step == 40:
            loop.model["w"].data.zero_()
        loop.model["w"].grad = torch.zeros(5000, 8).index_fill(0, torch.tensor(1), -1)
        loop.optimizer.step()
    found = loop.finish()["w"][1] / RATE
    with known_bug("the samples miss a row"):
        assert found.tolist() == pytest.approx([60] * 8, abs=1.5)


def test_a_dropped_step_with_no_new_gradient_is_no_loss(plain_run):
    """Lightning makes one after it has loaded the average of the weights."""
    loop = Climber(plain_run)
    loop.climb(20)
    loop.model["w"].data.copy_(first_weights() - 1)
    loop.optimizer.step()
    with known_bug("that step moves the weights like any other", headwater.RefusedError):
        assert_climbed(plain_run, loop.finish()["w"], 20)


def test_an_optimizer_that_computes_the_weights_is_stopped_or_keeps_merges(plain_run):
    class DualAveraging(optim.SGD):
        def step(self):
            [weights] = self.param_groups[0]["params"]
            total = self.state[weights].setdefault("sum", -weights.detach() / RATE)
            weights.data.copy_(-RATE * total.add_(weights.grad))

    model = make_model()
    loop = Climber(plain_run, model, DualAveraging(model.parameters(), RATE))
    other = Climber(plain_run, region="south")
    other.climb(100)
    other.finish()

    def merged_steps():
        return ((model["w"] - first_weights()) / RATE).min().item() - loop.site._steps

    step_until(lambda: merged_steps() > 50, lambda: loop.climb(1))
    loop.climb(1)
    with known_bug("only its name gives FTRL away"):
        assert merged_steps() > 25


@pytest.mark.parametrize("catches_up", [False, True])
@pytest.mark.parametrize("turns", ["a b", "b a a b b", "a c b c", "a ab c"])
def test_iterations_that_each_step_one_tasks_optimizer_are_all_counted(run, turns, catches_up):
    model = make_model(*"abc")
    optimizers = {name: optim.SGD([model[name]], RATE) for name in "abc"}
    loop = Climber(run, model, list(optimizers.values()))
    iterations = turns.split() * 12
    for names in iterations:
        if catches_up:
            loop.site.catch_up()
        for name in names:
            loop.climb(1, optimizers[name])
    loop.finish()
    with known_bug("tasks in turn look like one iteration of a GAN"):
        assert loop.site._steps == len(iterations)


def test_an_export_has_the_mask_that_each_site_trained_with(run):
    models = [make_model(), make_model()]
    for model in models:
        model.register_buffer("mask", torch.zeros(100))
    loops = [Climber(run, model) for model in models]
    for first, loop in enumerate(loops):
        loop.model.mask[first::2] = 1
        loop.climb(5)
    found = [loop.finish() for loop in loops][-1]["mask"]
    with known_bug("sites' masks may differ unnoticed, since counts make the same writes"):
        assert all(torch.equal(found, model.mask) for model in models)
