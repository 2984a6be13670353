"""AdamW's weight decay acts as it does alone, in each type and on each kind of device."""

from unittest.mock import Mock

import pytest
import torch
from local_run import step_until
from loops import Climber
from torch import nn

SIZES = {"plain": 300, "decayed": 40_000, "short": 50, "also_plain": 77}


def decay_alone(run, device, dtype, share, kind=torch.optim.AdamW, **options):
    """Returns the export, and the weights of the same steps made alone."""

    def make():
        model = nn.ParameterDict(
            [(name, torch.linspace(1, 2, size).to(device, dtype)) for name, size in SIZES.items()]
        )
        groups = [
            {"params": [each], "weight_decay": 0 if "plain" in name else share}
            for name, each in model.items()
        ]
        return model, kind(groups, lr=1, **options)

    (model, optimizer), (alone, own_optimizer) = make(), make()
    loop, steps = Climber(run, model, optimizer), []

    def step():
        for each in (*model.values(), *alone.values()):
            each.grad = torch.zeros_like(each)
        optimizer.step()
        own_optimizer.step()
        steps.append(None)

    step_until(lambda: len(steps) >= 100 and loop.site.version.number >= 5, step)
    return loop.finish(), alone.cpu().state_dict()


class Lars(torch.optim.Optimizer):
    """Scales each tensor's step, decay and all, to a share `trust` of that tensor's length."""

    def __init__(self, groups, lr):
        super().__init__(groups, {"lr": lr, "trust": 1e-4})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for each in group["params"]:
                change = each.grad + group["weight_decay"] * each
                if change.any():
                    each -= group["lr"] * group["trust"] * each.norm() / change.norm() * change


SCALED = pytest.mark.xfail(
    reason="its decay is taken to be lr * weight_decay", raises=AssertionError, strict=True
)


def test_each_tensor_gets_its_own_decay_once(run, device):
    assert_decayed_alike(*decay_alone(run, device, torch.float32, 1e-4))


@pytest.mark.parametrize("weight_decay", [1e-4, pytest.param(1e-2, marks=SCALED)])
def test_an_optimizer_that_scales_its_own_rate_gets_the_decay_it_has_alone(run, weight_decay):
    """With no gradient, a step takes off `trust`, whatever the weight decay is."""
    assert_decayed_alike(*decay_alone(run, "cpu", torch.float32, weight_decay, Lars))


def assert_decayed_alike(export, alone):
    lost = 1 - alone["decayed"][0].item()
    for name, expected in alone.items():
        assert (export[name] / expected - 1).abs().max() <= 0.05 * lost, name


@pytest.mark.parametrize("fused", [False, True])
def test_decay_that_bf16_rounds_away_leaves_the_weights_as_they_are(any_run, fused):
    export, alone = decay_alone(any_run, "cpu", torch.bfloat16, 1e-3, fused=fused)
    for name, expected in alone.items():
        assert torch.equal(export[name], expected), name


@pytest.mark.parametrize("options", [{}, {"foreach": True}, {"fused": True}], ids=str)
@pytest.mark.parametrize("clears", ["post", "pre"])
def test_a_hook_that_clears_gradients_hides_only_a_step_that_it_prevents(run, clears, options):
    model = nn.ParameterDict({"w": torch.ones(300)})
    optimizer = torch.optim.AdamW(model.parameters(), 2**-10, weight_decay=0.5, **options)
    getattr(optimizer, f"register_step_{clears}_hook")(lambda *_: optimizer.zero_grad())
    site = Climber(run, model, optimizer).site
    site._native, site._noise._report = Mock(wraps=site._native), Mock()
    for _ in range(4):
        model["w"].grad = torch.randn(300)
        optimizer.step()
    decays = [each.args[0] for each in site._native.report_decay.call_args_list]
    assert decays == [[2**-11]] * 4 * (clears == "post")
    assert site._noise._report.called == (clears == "post")
