"""Weight decay acts as it does alone, whatever its formula, or the site is stopped at once."""

from unittest.mock import Mock

import headwater
import pytest
import torch
from headwater.pytorch.model.tensors import Inventory
from headwater.pytorch.steps.optimizers import Optimizers
from local_run import LocalRun, step_until
from loops import RATE, Climber, first_weights, make_model
from torch import nn, optim
from transformers import Adafactor

GAIN = LocalRun.PLAIN.replace("outer_rate = 1.0", "outer_rate = 2.0")  # Work counts twice.
SIZES = {"plain": 300, "decayed": 40_000, "short": 50, "also_plain": 77}


def decay_alone(run, device, dtype, share, kind=torch.optim.AdamW, stated=None, **options):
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
    loop, steps = Climber(run, model, optimizer, **stated or {}), []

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


def test_each_tensor_gets_its_own_decay_once(plain_run, device):
    assert_decayed_alike(*decay_alone(plain_run, device, torch.float32, 1e-4))


def test_an_optimizer_that_scales_its_own_rate_gets_the_decay_it_has_alone(plain_run):
    """With no gradient, a step takes off `trust`, whatever the weight decay is."""
    stated = {"decay": lambda group, _: group["trust"] * bool(group["weight_decay"])}
    assert_decayed_alike(*decay_alone(plain_run, "cpu", torch.float32, 1e-2, Lars, stated))


def assert_decayed_alike(export, alone):
    lost = 1 - alone["decayed"][0].item()
    for name, expected in alone.items():
        assert (export[name] / expected - 1).abs().max() <= 0.05 * lost, name


@pytest.mark.parametrize("fused", [False, True])
def test_decay_that_bf16_rounds_away_leaves_the_weights_as_they_are(any_run, fused):
    stated = {"decay": 0} if fused else {}
    export, alone = decay_alone(any_run, "cpu", torch.bfloat16, 1e-3, stated=stated, fused=fused)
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


class Squared(optim.Optimizer):
    """Its decay has the rate twice. Into bf16 it rounds stochastically."""

    def __init__(self, parameters, lr=0.02, **settings):
        super().__init__(parameters, {"lr": lr, **settings})
        self.dice = torch.Generator().manual_seed(0)

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for each in group["params"]:
                new = each.float() * (1 - squared(group, each)) - group["lr"] * each.grad
                if each.dtype == torch.bfloat16:
                    noise = torch.randint(2**16, new.shape, generator=self.dice, dtype=torch.int32)
                    new = (new.view(torch.int32) + noise & -(2**16)).view(torch.float32)
                each.copy_(new)


def squared(group, _):
    return group["lr"] ** 2 * group["weight_decay"]


def usual(group, _):
    return group["lr"] * group["weight_decay"]


def idle_steps(loop, steps, step=None):
    """With no gradient. The rate is zero until the hub knows the gain, from a first version."""
    loop.model["w"].grad = torch.zeros_like(loop.model["w"])
    [group] = loop.optimizer.param_groups
    rate, group["lr"] = group["lr"], 0
    step = step or loop.optimizer.step
    step_until(lambda: loop.site.version.number >= 2, step)
    group["lr"], end = rate, loop.site._steps + steps
    step_until(lambda: loop.site._steps == end, step)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_stated_decay_is_in_no_update(tmp_path, dtype):
    """So no gain can reach it. In bf16 the updates hold only the rounding's noise."""
    model = nn.ParameterDict({"w": torch.linspace(1, 2, 40_000).to(dtype)})
    stated = {"decay": {Squared: squared}, "rounding": "unbiased"}
    optimizer = Squared(model.parameters(), weight_decay=0.5)
    with LocalRun(tmp_path / "run", GAIN) as run:
        loop = Climber(run, model, optimizer, **stated)
        idle_steps(loop, 300)
        left = loop.finish()["w"].float().mean().item() / 1.5
    assert left == pytest.approx((1 - 2e-4) ** 300, abs=0.01)


def test_a_loop_that_decays_by_hand_is_told_how_to_make_that_act_once(run, tmp_path):
    def start(run, **stated):
        model = nn.ParameterDict({"w": torch.linspace(1, 2, 4000)})
        model["w"].grad = torch.zeros(4000)
        return Climber(run, model, optim.SGD(model.parameters(), 1e-3), **stated)

    def step():
        loop.optimizer.step()
        loop.model["w"].data.mul_(1 - loop.optimizer.param_groups[0]["lr"])

    def step_in_block():
        with loop.site.training():
            step()

    loop = start(run)
    step()
    advice = r"weight decay.* `with site.training\(\):` block, and also .* decay=lambda group"
    with pytest.raises(headwater.HeadwaterError, match=advice):
        step()
    with LocalRun(tmp_path / "amplifying", GAIN) as amplifying:
        loop = start(amplifying, decay=lambda group, parameter: group["lr"])
        idle_steps(loop, 100, step_in_block)
        left = loop.finish()["w"].mean().item() / 1.5
    assert left == pytest.approx((1 - 1e-3) ** 100, abs=0.02)


@pytest.mark.parametrize("settings", [{"weight_decay": 1.2}, {"shrinking": 1.2}, {}])
def test_an_unknown_optimizer_stops_the_first_step_whatever_its_settings(run, settings):
    model = make_model()
    loop = Climber(run, model, Squared(model.parameters(), **settings))
    with pytest.raises(headwater.HeadwaterError, match=r"decay={Squared: lambda"):
        loop.climb(1)
    assert torch.equal(model["w"], first_weights())


def test_a_step_of_its_own_makes_the_formula_of_a_subclass_unknown(run):
    class Renamed(optim.AdamW):
        pass

    class Cautious(optim.AdamW):
        def step(self):
            super().step()

    loop = Climber(run)
    loop.climb(2, Renamed(loop.model.parameters()))
    with pytest.raises(headwater.HeadwaterError, match="the step of Cautious"):
        loop.climb(1, Cautious(loop.model.parameters()))


def test_an_optimizer_does_not_hide_the_decay_of_one_that_it_steps(run):
    class Outer(optim.Optimizer):
        def step(self):
            inner.step()

    model = make_model()
    inner = optim.AdamW(model.parameters())
    loop = Climber(run, model, Outer(model.parameters(), {}))
    with pytest.raises(headwater.HeadwaterError, match="the step of Outer"):
        loop.climb(2)


def test_a_stated_decay_of_narrow_parameters_needs_their_rounding(run):
    model = make_model().bfloat16()
    loop = Climber(run, model, Squared(model.parameters(), weight_decay=1), decay=squared)
    with pytest.raises(headwater.HeadwaterError, match='rounding="unbiased" if'):
        loop.climb(1)


def test_each_optimizer_keeps_its_own_formula_and_rounding(run):
    model = make_model("a", "b", "c")
    optimizers = [
        Squared([model["a"]], 2**-4, weight_decay=0.5),
        optim.AdamW([model["b"]], 2**-4, weight_decay=0.5),
        optim.SGD([model["c"]], 2**-4, weight_decay=0.5),
    ]
    stated = {"decay": {Squared: squared, optim.SGD: 0}, "rounding": "unbiased"}
    loop = Climber(run, model, optimizers, **stated)
    native = loop.site._native = Mock(wraps=loop.site._native)
    loop.climb(1, *optimizers)
    found = [each.args for each in native.report_decay.call_args_list]
    assert found == [([2**-9, 0, 0], True), ([0, 2**-5, 0], False)]


def test_an_overstated_decay_is_stopped_before_the_weights_run_away(tmp_path):
    model = make_model()
    with LocalRun(tmp_path / "run", GAIN) as run:
        loop = Climber(run, model, Squared(model.parameters(), weight_decay=0.2), decay=usual)
        with pytest.raises(headwater.HeadwaterError, match=r"takes 0\.004 of 'w', but whole steps"):
            idle_steps(loop, 10**6)
    assert (model["w"] / first_weights()).max() < 3


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        *((optim.AdamW, {key: True}) for key in ("fused", "foreach")),
        *((kind, {}) for kind in (optim.AdamW, optim.SGD, optim.ASGD, optim.Muon, optim.Adafactor)),
        *((x, {"decoupled_weight_decay": True}) for x in (optim.NAdam, optim.RAdam)),
        (optim.Adam, {"decoupled_weight_decay": True, "fused": True}),
        (Adafactor, {"relative_step": False, "scale_parameter": False}),
    ],
)
def test_a_small_decay_in_bf16_takes_nothing_or_stops_the_first_step(run, kind, options):
    """A step that rounds the decay and the update together keeps the decay where values move."""
    dice = torch.Generator().manual_seed(0)
    first = torch.randn(100, 100, generator=dice).div(50).bfloat16()
    gradients = torch.randn(10, 100, 100, generator=dice).bfloat16()

    def train(decay, joins=False):
        model = nn.ParameterDict({"w": first.clone()})
        optimizer = kind(model.parameters(), lr=1e-3, weight_decay=decay, **options)
        if joins:
            Climber(run, model, optimizer)
        for gradient in gradients:
            model["w"].grad = gradient.clone()
            optimizer.step()
        return model["w"].float().flatten()

    values = first.float().flatten()
    taken = ((train(0) - train(1)) @ values / (values @ values)).item()
    if taken == 0:
        train(1, joins=True)
    else:
        assert taken == pytest.approx(1e-2, rel=0.3)
        with pytest.raises(headwater.HeadwaterError, match=f"'w'.* decay={{{kind.__name__}: 0}}"):
            train(1, joins=True)


def test_a_fused_decay_in_bf16_is_stopped_before_a_warm_up_has_moved_anything(run):
    model = make_model().bfloat16()
    loop = Climber(run, model, optim.AdamW(model.parameters(), 0, fused=True))
    with pytest.raises(headwater.HeadwaterError, match=r'fused=False.*optim="adamw_torch"'):
        loop.climb(1)
    assert not loop.optimizer.state


def test_a_fused_step_may_have_bf16_parameters_with_no_decay_or_that_are_not_shared(run):
    model = make_model("wide", "undecayed", "own", "frozen")
    for name in ("undecayed", "own", "frozen"):
        model[name] = nn.Parameter(model[name].bfloat16(), requires_grad=name != "frozen")
    undecayed = {"params": [model["undecayed"]], "weight_decay": 0}
    others = {"params": [model[name] for name in ("wide", "own", "frozen")]}
    loop = Climber(run, model, optim.AdamW([undecayed, others], fused=True), local=["own"])
    loop.climb(3)
    assert (loop.finish()["wide"] > first_weights()).all()


def test_a_stated_decay_may_cancel_the_gradient(plain_run):
    """The weights rise from near zero to where the two are equal, and steps then move nothing."""
    model = nn.ParameterDict({"w": first_weights() / 100})
    loop = Climber(
        plain_run, model, Squared(model.parameters(), 0.1, weight_decay=5), decay=squared
    )
    loop.climb(200)
    assert loop.finish()["w"].tolist() == pytest.approx([2] * 256, rel=0.05)


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ({"decay": 0.1}, "decay= has 0.1; give a function"),
        ({"decay": {"SGD": usual}}, "decay= has 'SGD'"),
        ({"decay": usual, "rounding": "up"}, "rounding is 'up'"),
        ({"rounding": "unbiased"}, "give that too"),
        ({"decay": lambda *_: 1.5}, "decay= gave 1.5"),
        ({"decay": lambda *_: torch.tensor(-1.0)}, "decay= gave -1.0"),
        ({"decay": lambda _, each: each}, "give one share"),
    ],
)
def test_a_bad_statement_of_decay_is_named(run, options, complaint):
    with pytest.raises(headwater.HeadwaterError, match=complaint):
        Climber(run, **options).climb(1)


@pytest.mark.parametrize(
    ("kind", "options", "is_share"),
    [
        *((kind, {}, True) for kind in (optim.AdamW, optim.Muon, optim.SGD)),
        *((kind, {}, False) for kind in (optim.Adam, optim.NAdam, optim.RAdam, optim.RMSprop)),
        *((kind, {}, False) for kind in (optim.Adadelta, optim.Adagrad, optim.Adamax)),
        *((x, {"decoupled_weight_decay": True}, True) for x in (optim.NAdam, optim.RAdam)),
        (optim.Adam, {"decoupled_weight_decay": True}, True),
        (optim.Adafactor, {"d": 3}, True),
        (optim.ASGD, {"lambd": 0}, True),
        (optim.SGD, {"momentum": 0.9}, True),
        (optim.SGD, {"momentum": 0.9, "nesterov": True}, True),
        (optim.SGD, {"momentum": 0.9, "dampening": 0.5}, True),
        (Adafactor, {"relative_step": False, "scale_parameter": False}, True),
        (Adafactor, {"relative_step": False}, True),
        (Adafactor, {"lr": None}, True),
    ],
)
def test_a_known_formula_is_what_a_step_with_no_gradient_takes(kind, options, is_share):
    model = nn.ParameterList(torch.ones(4, 4) for _ in range(3))
    groups = [{"params": [model[0]], "weight_decay": 0}, {"params": [model[1], model[2]]}]
    optimizer = kind(groups, **{"lr": 0.001, "weight_decay": 0.2} | options)
    (0 * model[0] + 0 * model[1]).sum().backward()
    for _ in range(60):  # A momentum has then settled.
        before = model[1][0, 0].item()
        optimizer.step()
    optimizers = Optimizers(Inventory(model, (), (), {}, {}), [optimizer])
    optimizers.formulas.check(optimizer)
    found = optimizers.stepped(optimizer, optimizers.take_gradients(optimizer))
    taken = (1 - model[1][0, 0].item() / before) * is_share
    assert {at: each.share for at, each in found.items()} == {0: 0, 1: pytest.approx(taken, 0.03)}


def test_a_rate_that_is_a_tensor_is_read_with_the_steps_other_values(run, device):
    """On a device those come a step late, so no step waits for them."""
    model = make_model().to(device)
    rate = torch.tensor(RATE, device=device)
    optimizer = optim.AdamW(model.parameters(), rate, weight_decay=0.5, fused=True)
    loop = Climber(run, model, optimizer)
    native = loop.site._native = Mock(wraps=loop.site._native)
    loop.climb(20)
    is_late = loop.site._edits.readings.is_late
    assert is_late == bool(loop.site._memory.on_device)
    shares = [each.args[0][0] for each in native.report_decay.call_args_list]
    assert sum(shares) == (20 - is_late) * RATE / 2
