"""Open bugs in which a sound loop makes the same calls and writes. journal/contracts.md has why."""

import pytest
import torch
from known_bug import known_bug
from local_run import step_until
from loops import RATE, Climber, first_weights, make_model
from torch import optim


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
