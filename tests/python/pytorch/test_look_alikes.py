"""Loops that look like sound ones, and are refused until they say what they mean."""

import contextlib

import headwater
import pytest
import torch
from loops import RATE, Climber, first_weights, make_model
from torch import nn, optim


def test_an_optimizer_that_computes_the_weights_is_stopped_before_its_first_step(plain_run):
    class DualAveraging(optim.SGD):
        def step(self):
            [weights] = self.param_groups[0]["params"]
            total = self.state[weights].setdefault("sum", -weights.detach() / RATE)
            weights.data.copy_(-RATE * total.add_(weights.grad))

    model = make_model()
    loop = Climber(plain_run, model, DualAveraging(model.parameters(), RATE))
    with pytest.raises(headwater.HeadwaterError, match=r"own sums.*decay={DualAveraging: 0}"):
        loop.climb(1)
    assert torch.equal(model["w"], first_weights())


@pytest.mark.parametrize("has_blocks", [False, True])
@pytest.mark.parametrize("turns", ["a b", "b a a b b", "a c b c", "a ab c", "abc"])
def test_iterations_with_a_pass_for_each_optimizer_are_counted_by_their_blocks(
    run, turns, has_blocks
):
    model = make_model(*"abc")
    optimizers = {name: optim.SGD([model[name]], RATE) for name in "abc"}
    loop = Climber(run, model, list(optimizers.values()))
    iterations = turns.split() * 12
    refusal = pytest.raises(headwater.HeadwaterError, match=r"with site.training\(\):")
    with contextlib.nullcontext() if has_blocks else refusal:
        for names in iterations:
            with loop.site.training() if has_blocks else contextlib.nullcontext():
                for name in names:
                    loop.climb(1, optimizers[name])
    assert not has_blocks or loop.site._steps == len(iterations)


def test_optimizers_that_share_a_pass_need_no_block_though_a_scaler_skips_each_in_turn(run):
    model = make_model("a", "b")
    optimizers = [optim.SGD([each], RATE) for each in model.values()]
    site, scaler = Climber(run, model, optimizers).site, torch.amp.GradScaler("cpu")
    for spoiled in "", "b", "a", "", "":
        model.zero_grad()
        scaler.scale(sum(each.sum() for each in model.values())).backward()
        for name in spoiled:
            model[name].grad.fill_(torch.inf)
        for each in optimizers:
            scaler.step(each)
            nn.utils.clip_grad_norm_([model["a"]], 1)
        scaler.update()
    assert site._steps >= 4


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.int32, torch.bool])
@pytest.mark.parametrize("steps", [0, 3])
def test_a_site_that_fills_a_mask_is_stopped_before_the_run_gets_it(run, dtype, steps):
    def masked():
        model = make_model()
        model.register_buffer("mask", torch.zeros(100, dtype=dtype))
        return model

    loop = Climber(run, masked())
    loop.climb(steps)
    loop.model.mask.data[7] = 1
    with pytest.raises(headwater.HeadwaterError, match=r"buffers=\['mask'\]"):
        loop.climb(1)
    assert not loop.finish()["mask"].any()
    stated = Climber(run, masked(), buffers=["mask"])
    stated.model.mask[7] = 1
    stated.climb(1)
    assert stated.finish()["mask"].sum() == 1
