"""All of every optimizer's work arrives, and a merge stays merged."""

import contextlib
from copy import deepcopy
from types import SimpleNamespace
from unittest.mock import MagicMock

import headwater
import pytest
import torch
from headwater.pytorch.model.tensors import Inventory
from headwater.pytorch.steps.optimizers import Optimizers
from headwater.pytorch.steps.skips import follow_skips
from local_run import PATIENCE_S, step_until
from loops import RATE, Climber, assert_climbed, first_weights, make_model
from torch import nn, optim
from torch.nn.utils import prune


def test_an_optimizer_that_is_made_after_joining_is_followed(any_run):
    loop = Climber(any_run)
    loop.climb(5)
    loop.climb(55, optim.SGD(loop.model.parameters(), RATE))
    assert_climbed(any_run, loop.finish()["w"], 60)
    assert loop.site._steps == 60


def test_any_optimizer_may_sit_out(any_run):
    model = make_model("a", "b")
    a, b = (optim.SGD([model[name]], RATE) for name in "ab")
    loop = Climber(any_run, model, [a, b])
    for turns, steps in ([a], 20), ([a, b], 20), ([b], 20), ([a], 1):
        for _ in range(steps):
            loop.climb(1, *turns)
    weights = loop.finish()
    assert_climbed(any_run, weights["a"], 41)
    assert_climbed(any_run, weights["b"], 40)
    assert loop.site._steps == pytest.approx(61, abs=1)


def test_an_optimizer_may_sit_out_a_sites_only_step(plain_run, device):
    model = make_model("a", "b").to(device)
    a, b = (optim.SGD([model[name]], RATE) for name in "ab")
    loop = Climber(plain_run, model, [a, b])
    loop.climb(1, a)
    assert_climbed(plain_run, loop.finish()["a"], 1)


def test_a_merge_spoils_no_graph_that_the_next_optimizer_needs(run, device):
    model = nn.ModuleDict({name: nn.Linear(8, 8) for name in "dg"}).to(device)
    d, g = (optim.Adam(model[name].parameters()) for name in "dg")
    site = run.join(headwater.join, model, [d, g])

    def step():
        made = model.g(torch.randn(4, 8, device=device, requires_grad=True))
        d.step(lambda: model.d(made.detach()).square().mean().backward())
        g.step(lambda: model.d(made).square().mean().backward())

    step_until(lambda: site.version.number >= 3, step)


@pytest.mark.parametrize("steps_before", [0, 3])
def test_leaving_names_weights_that_were_trained_with_no_optimizer(run, steps_before, caplog):
    loop = Climber(run)
    loop.climb(steps_before)
    for _ in range(20):
        loop.model["w"].sum().backward()
        loop.model["w"].data += RATE
    if steps_before:
        loop.finish()
    else:
        with pytest.raises(headwater.HeadwaterError, match="so nothing was sent"):
            loop.finish()
    assert "changed in 20 backward passes" in caplog.text


def test_a_loop_that_never_steps_is_told_once_and_long_before_it_leaves(run, caplog):
    weights = Climber(run).model["w"]
    for _ in range(1000):
        weights.data += RATE * torch.autograd.grad(weights.sum(), weights)[0]
    assert "changed in 256 backward passes" in caplog.text
    assert caplog.text.count("backward passes") == 1


def test_gradients_may_be_probed_at_other_weights(any_run, caplog):
    loop = Climber(any_run)
    for _ in range(2):
        loop.climb(20)
        own = loop.model["w"].detach().clone()
        for _ in range(20):
            loop.model["w"].data.normal_()
            loop.model["w"].sum().backward()
        loop.model["w"].data.copy_(own)
    assert "backward passes" not in caplog.text
    assert_climbed(any_run, loop.finish()["w"], 40)


def probe_and_climb(loop):
    """As SAM does for each part of a batch."""
    dice = torch.Generator().manual_seed(0)
    for _ in range(20):
        for move in torch.randn(12, 256, generator=dice) / 16:
            loop.model["w"].data += move
            loop.model["w"].sum().backward()
            loop.model["w"].data -= move
        loop.climb(1)


def test_probes_that_are_subtracted_again_may_leave_their_rounding(any_run):
    loop = Climber(any_run)
    probe_and_climb(loop)
    assert_climbed(any_run, loop.finish()["w"], 20)


@pytest.mark.parametrize("steps_before", [0, 3])
def test_a_step_names_weights_that_were_trained_with_no_optimizer(run, steps_before):
    loop = Climber(run)
    loop.climb(steps_before)
    for _ in range(20):
        loop.model["w"].sum().backward()
        loop.model["w"].data += RATE
    with pytest.raises(headwater.HeadwaterError, match=r"'w' was (changed outside|loaded after)"):
        loop.climb(1)


def test_a_scripted_model_trains(any_run):
    layer = nn.Linear(256, 1, bias=False)
    layer.weight.data[0] = first_weights()
    loop = Climber(any_run, torch.jit.script(nn.Sequential(layer)))
    loop.climb(40)
    assert_climbed(any_run, loop.finish()["0.weight"][0], 40)


def test_a_wrapper_may_pass_assignments_on_to_its_model(run):
    class Wrapper(nn.Module):
        """As the one that Lightning Fabric's `setup` returns."""

        def __init__(self, model):
            super().__init__()
            self._forward_module = self._original_module = model

        def __setattr__(self, name, value):
            if "_original_module" in self._modules:
                setattr(self._original_module, name, value)
            super().__setattr__(name, value)

        def forward(self, inputs):
            return self._forward_module(inputs)

    plain = nn.Linear(8, 8)
    loop = Climber(run, Wrapper(plain))
    loop.climb(3, after=lambda: loop.model(torch.ones(8)))
    assert loop.finish().keys() == plain.state_dict().keys()
    assert plain._compiled_call_impl is loop.model._compiled_call_impl is None


def test_pruning_after_joining_is_named_at_the_next_step(run):
    loop = Climber(run, nn.Linear(8, 8))
    loop.climb(9)
    prune.l1_unstructured(loop.model, "weight", 0.5)
    with pytest.raises(headwater.HeadwaterError, match="'weight_orig' was added"):
        loop.climb(1)


def test_a_parameter_outside_the_model_must_be_called_local(run):
    model, temperature = make_model(), nn.Parameter(torch.ones(3))
    optimizer = optim.SGD([model["w"], temperature], RATE)
    with pytest.raises(headwater.HeadwaterError, match=r"shape \[3\] that isn't in the model"):
        Climber(run, model, optimizer).climb(1)
    Climber(run, model, optimizer, local=[temperature]).climb(1)


def test_a_layer_that_is_added_after_joining_is_named(run):
    loop = Climber(run)
    loop.model["new"] = nn.Parameter(torch.ones(3))
    with pytest.raises(headwater.HeadwaterError, match="'new' was added"):
        loop.climb(1, optim.SGD([loop.model["new"]], RATE))


def test_a_parameter_may_be_resized_only_after_the_last_step(plain_run):
    for steps_after in (0, 1):
        loop = Climber(plain_run)
        loop.climb(10)
        loop.model["w"].data = torch.ones(100)
        if steps_after:
            with pytest.raises(headwater.HeadwaterError, match="'w' was resized"):
                loop.climb(1)
        weights = loop.finish()["w"]
    assert weights.tolist() == pytest.approx((first_weights() + 20 * RATE).tolist(), abs=RATE / 10)


class Masters(optim.Optimizer):
    """SGD on copies, which are outside `state`. The weights go a `pull` of the way to them."""

    def __init__(self, parameters, pull):
        super().__init__(parameters, {})
        self.pull = pull
        self.copies = [each.detach().double() for each in self.param_groups[0]["params"]]

    @torch.no_grad()
    def step(self):
        for parameter, copy in zip(self.param_groups[0]["params"], self.copies, strict=True):
            copy -= 8 * RATE * parameter.grad
            parameter.lerp_(copy.to(parameter.dtype), self.pull)


@pytest.mark.parametrize(("dtype", "pull"), [(torch.bfloat16, 1), (torch.float32, 0.1)])
def test_an_optimizer_with_its_own_weights_is_stopped_before_it_sends(any_run, dtype, pull):
    model = make_model().to(dtype)
    loop = Climber(any_run, model, Masters(model.parameters(), pull), decay=0)
    with pytest.raises(headwater.HeadwaterError, match="Masters keeps its own copy of 'w'"):
        loop.climb(1)
    assert torch.equal(loop.finish()["w"], first_weights().to(dtype))


def test_masters_of_weights_that_begin_at_zero_are_stopped_too(run):
    model = nn.ParameterDict({"w": torch.zeros(256)})
    loop = Climber(run, model, Masters(model.parameters(), 1), decay=0)
    with pytest.raises(headwater.HeadwaterError, match="Masters keeps its own copy of 'w'"):
        loop.climb(2)


@pytest.mark.parametrize("first_rate", [0, RATE / 100, RATE])
def test_a_velocity_is_no_copy_of_weights_that_began_at_zero(run, first_rate):
    class Momentum(optim.Optimizer):
        def step(self):
            [group] = self.param_groups
            [weights] = group["params"]
            velocity = self.state[weights].setdefault("velocity", torch.zeros(256))
            weights.data += velocity.mul_(0.9).add_(group["lr"] * first_weights())

    model = nn.ParameterDict({"w": torch.zeros(256)})
    loop = Climber(run, model, Momentum(model.parameters(), {"lr": first_rate}), decay=0)
    loop.climb(1)
    loop.optimizer.param_groups[0]["lr"] = RATE
    loop.climb(9)
    assert loop.site._steps == 10


def test_an_optimizer_may_keep_its_first_weights_to_measure_from(run):
    class Measuring(optim.SGD):
        """As Prodigy does, to pick its rate."""

        def step(self):
            [weights] = self.param_groups[0]["params"]
            self.state[weights].setdefault("first", weights.detach().clone())
            super().step()

    model = make_model()
    Climber(run, model, Measuring(model.parameters(), RATE), decay=0).climb(10)


@pytest.mark.parametrize("period", [1, 6, 20, 100])
def test_an_optimizer_that_goes_back_to_its_copy_is_stopped(run, period):
    class Returning(optim.SGD):
        """With a period of 1 the copy never changes, as in MADGRAD. Otherwise it is Lookahead."""

        def step(self):
            [weights] = self.param_groups[0]["params"]
            state = self.state[weights]
            first = state.setdefault("first", weights.detach().clone())
            state["steps"] = state.get("steps", 0) + 1
            super().step()
            if state["steps"] % period == 0:
                weights.data.lerp_(first, 0.5)
                if period > 1:
                    first.copy_(weights.data)

    model = make_model()
    loop = Climber(run, model, Returning(model.parameters(), RATE), decay=0)
    with pytest.raises(headwater.HeadwaterError, match="Returning keeps its own copy of 'w'"):
        loop.climb(40)
    assert loop.site._steps == 1


def test_lookahead_is_stopped_though_it_has_no_slow_weights_yet(run):
    class Lookahead(optim.SGD):
        """As timm's, which keeps them in the state of the optimizer that it wraps."""

    model = make_model()
    loop = Climber(run, model, Lookahead(model.parameters(), RATE))
    with pytest.raises(headwater.HeadwaterError, match="Lookahead pulls the weights"):
        loop.climb(1)


def test_slow_weights_from_before_the_join_are_named_before_anything_is_sent(run):
    Climber(run)
    model = nn.ParameterDict({"w": first_weights().flip(0)})
    loop = Climber(run, model, Masters(model.parameters(), 0.01), decay=0)
    with pytest.raises(headwater.HeadwaterError, match="Masters keeps its own copy of 'w'"):
        loop.climb(1)


def test_an_optimizer_may_keep_the_weights_for_the_length_of_a_step(run):
    class Careful(optim.SGD):
        def step(self):
            self.before = [each.detach().clone() for each in self.param_groups[0]["params"]]
            super().step()

    model = make_model()
    Climber(run, model, Careful(model.parameters(), RATE), decay=0).climb(10)


def test_two_parameters_on_the_same_memory_are_one(any_run):
    model = make_model("v", "w")
    model["w"].data = model["v"].data
    loop = Climber(any_run, model)
    loop.climb(30)
    (weights,) = loop.finish().values()
    assert_climbed(any_run, weights, 60)
    assert model["w"].data_ptr() == model["v"].data_ptr()


@pytest.mark.parametrize("by_data", [False, True])
def test_a_parameter_that_is_untied_after_joining_is_named_at_the_next_step(run, by_data):
    model = make_model("v", "w")
    model["w"] = nn.Parameter(model["v"].data) if by_data else model["v"]
    loop = Climber(run, model)
    loop.climb(3)
    if by_data:
        model["w"].data = model["v"].data.clone()
    else:
        model["w"] = nn.Parameter(model["v"].data.clone())
        loop.optimizer.add_param_group({"params": [model["w"]]})
    with pytest.raises(headwater.HeadwaterError, match="'w' was one tensor with 'v'"):
        loop.climb(1)


def test_buffers_that_began_as_one_may_be_apart_only_while_they_are_equal(run):
    model, zeros = make_model(), torch.zeros(4)
    model.register_buffer("low", zeros)
    model.register_buffer("high", zeros)
    loop = Climber(run, model)
    model.high = zeros.clone()
    loop.climb(3)
    model.high = model.high + 1
    with pytest.raises(headwater.HeadwaterError, match="'high' was one tensor with 'low'"):
        loop.climb(1)


def test_a_tied_model_may_assign_a_checkpoint_and_replace_a_module(run):
    model = nn.Sequential(nn.Linear(8, 8, bias=False), nn.Linear(8, 8, bias=False))
    model[1].weight = model[0].weight
    loop = Climber(run, model)
    loop.climb(3)
    model.load_state_dict(deepcopy(model.state_dict()), assign=True)
    model[1] = nn.Linear(8, 8, bias=False)
    model[1].weight = model[0].weight
    loop.climb(3, optim.SGD(model.parameters(), RATE))
    assert loop.site._steps == 6


def test_parameters_that_overlap_are_named():
    model = nn.Sequential(nn.Linear(8, 4), nn.Linear(4, 8))
    model[1].weight.data = model[0].weight.data.T
    with pytest.raises(headwater.HeadwaterError, match=r"'0.weight' and '1.weight' share memory"):
        headwater.join(model)


class Packed(torch.Tensor):
    """Like an 8-bit optimizer's moment, it supports next to no operations."""

    def __new__(cls, codes):
        packed = torch.Tensor._make_wrapper_subclass(cls, codes.shape, dtype=torch.float32)
        packed.codes = codes
        return packed

    def __tensor_flatten__(self):
        return ["codes"], None

    @classmethod
    def __torch_dispatch__(cls, operation, types, arguments, options=None):
        assert operation is torch.ops.aten.detach.default, operation
        return cls(arguments[0].codes)


@pytest.mark.parametrize("is_packed", [False, True])
def test_a_site_trains_on_after_a_refusal_whatever_its_optimizer_keeps(any_run, is_packed):
    model = make_model("v", "w")
    optimizer = optim.SGD([model["w"]], RATE) if is_packed else optim.Adagrad([model["w"]], RATE)
    if is_packed:
        optimizer.state[model["w"]]["moment"] = Packed(torch.zeros(256, dtype=torch.uint8))
    loop = Climber(any_run, model, optimizer)
    model["w"].grad = torch.full((256,), torch.nan)
    optimizer.step()
    step_until(lambda: any(each.delta for each in loop.site.receipts), lambda: loop.climb(1))
    assert 'tensor "w" isn\'t finite' in loop.site.receipts[0].refusal
    assert (loop.finish()["w"] > first_weights()).all()


def test_joining_again_takes_the_place_of_the_earlier_site(any_run):
    first = Climber(any_run, name="same")
    first.climb(30)
    second = Climber(any_run, first.model, name="same")
    second.climb(30)
    assert_climbed(any_run, second.finish()["w"], 60)


def test_weight_decay_reaches_the_library_in_the_order_of_its_tensors(run):
    model = nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 4), nn.Linear(4, 4).requires_grad_(False))
    loop = Climber(run, model, optim.AdamW([model[1].weight], 0.5, weight_decay=0.25))
    loop.site._native = MagicMock(wraps=loop.site._native)
    loop.climb(1)
    loop.site._native.report_decay.assert_called_once_with([0, 0, 0, 0, 0, 0.125, 0], False)
    loop.finish()  # The hub takes it, although the run's model also lists the frozen layer.


def test_a_module_says_which_matrices_its_weights_are():
    model = nn.ModuleDict(
        {
            "wide_window": nn.Conv1d(4, 4, 32, bias=False),
            "norm": nn.LayerNorm((4, 4), bias=False),
            "table": nn.Embedding(4, 4),
            "experts": nn.ParameterList([torch.ones(2, 4, 4), torch.ones(2)]),
        }
    )
    kinds = [tensor.kind for tensor in Inventory(model, (), (), {}, {}).shared]
    assert kinds == ["matrix", "plain", "matrix", "stack", "plain"]


EXITS = """
import sys, torch, headwater
class Exiting(torch.optim.SGD):
    def step(self, exits):
        for each in self.param_groups[0]["params"]:
            each.data += 1
            if exits:
                sys.exit(1)
model = torch.nn.ParameterList([torch.zeros(4), torch.zeros(4)])
optimizer = Exiting(model.parameters())
site = headwater.join(model, optimizer, decay=0)
optimizer.step(False)  # A first step isn't sent alone.
optimizer.step(True)
"""


def test_an_exit_inside_a_step_hands_in_the_finished_steps_and_no_half_of_it(plain_run):
    plain_run.python("-c", EXITS).communicate(timeout=PATIENCE_S)
    for weights in plain_run.exported().values():
        assert weights.tolist() == pytest.approx([1] * 4, abs=0.01)


def test_a_step_of_a_stack_that_names_its_last_tensor_is_no_skip():
    model, follower = make_model(), MagicMock()
    optimizer = optim.SGD(model.parameters(), RATE)
    followed = Optimizers(Inventory(model, (), (), {}, {}), [optimizer], last_stepped=model["w"])
    followed.listen(follower)
    turn = followed.turn
    followed.take_turn(optimizer, {0})
    followed.after_scaled_step(turn)
    followed.close()
    follower.after_skipped_step.assert_not_called()


def test_one_of_two_engines_that_skips_leaves_its_batch_in_doubt():
    model, follower = make_model("w", "v"), MagicMock()
    engines = [SimpleNamespace(step=lambda: None) for _ in model]
    followed = Optimizers(Inventory(model, (), (), {}, {}), [], last_stepped=model["v"])
    followed.listen(follower)
    for given in engines[:1], engines:
        follow_skips(given[-1], followed, is_alone=len(given) == 1)
        given[-1].step()
        follower.after_skipped_step.assert_called_with(len(given) == 1)
    followed.close()


class OwnAdam(optim.Adam):
    pass


@pytest.mark.parametrize("kind", [optim.Adam, optim.NAdam, optim.Adagrad, OwnAdam])
def test_a_ruined_optimizer_steps_like_a_new_one_after_the_reset(plain_run, kind):
    model, alone = make_model(), make_model()
    loop = Climber(plain_run, model, kind(model.parameters(), RATE))
    loop.climb(100)
    model["w"].grad.fill_(torch.nan)
    loop.optimizer.step()
    step_until(lambda: model["w"].isfinite().all(), lambda: loop.climb(1))
    before = model["w"].detach().clone()
    loop.site.close()
    loop.climb(5)
    loop.climb(5, kind(alone.parameters(), RATE))
    torch.testing.assert_close(model["w"] - before, alone["w"] - first_weights())


def test_adams_first_steps_after_a_reset_have_their_usual_size(plain_run, device):
    def step(scale=1):
        before, model["w"].grad = model["w"].detach().clone(), scale * torch.randn_like(model["w"])
        loop.optimizer.step()
        return (model["w"] - before).norm()

    model = make_model().to(device)
    loop = Climber(plain_run, model, optim.Adam(model.parameters(), RATE))
    usual = torch.stack([step() for _ in range(100)]).median()
    step(torch.nan)
    step_until(lambda: model["w"].isfinite().all(), step)
    sizes = torch.stack([step() for _ in range(60)]) / usual
    assert sizes.max() < 1.5
    assert sizes[20:].min() > 0.7
    assert loop.optimizer.param_groups[0]["lr"] == RATE
    trained = model["w"].detach().cpu().clone()
    assert torch.allclose(loop.finish()["w"], trained, atol=RATE / 2)


def test_after_a_reset_all_parameters_have_a_whole_state_with_one_count(plain_run):
    """Megatron-Core can save no other, and torch's distributed checkpoints can load no other."""
    model = make_model("w", "v")
    loop = Climber(plain_run, model, optim.AdamW(model.parameters(), RATE))
    loop.climb(5)
    model["w"].grad.fill_(torch.nan)
    loop.optimizer.step()
    step_until(lambda: model["w"].isfinite().all(), lambda: loop.climb(1))
    ruined, sound = (loop.optimizer.state[model[name]] for name in "wv")
    assert ruined.keys() == sound.keys() == {"step", "exp_avg", "exp_avg_sq"}
    assert ruined["step"] == sound["step"]


@pytest.mark.parametrize("fused", [False, True])
def test_a_site_is_reset_though_its_scaler_skips_every_step(plain_run, fused):
    model, scaler = make_model(), torch.amp.GradScaler("cpu", backoff_factor=0.999)
    loop = Climber(plain_run, model, optim.Adam(model.parameters(), RATE, fused=fused))
    loop.climb(5)
    loop.optimizer.state[model["w"]]["exp_avg"][7] = torch.nan
    loop.climb(1)

    def step():
        loop.optimizer.zero_grad()
        scaler.scale(model["w"].square().sum()).backward()
        scaler.step(loop.optimizer)
        scaler.update()

    step_until(lambda: model["w"].isfinite().all(), step)
    step()
    assert loop.finish()["w"].isfinite().all()


def test_a_reset_leaves_no_nan_in_a_local_parameter(plain_run):
    loop = Climber(plain_run, make_model("w", "own"), local=["own"])
    loop.climb(5)
    for each in loop.model.parameters():
        each.grad.fill_(torch.nan)
    loop.optimizer.step()
    step_until(lambda: loop.model["w"].isfinite().all(), lambda: loop.climb(1))
    assert loop.model["own"].isfinite().all()
    assert (loop.model["own"] > first_weights() + 3 * RATE).all()


def test_a_reset_mends_a_local_buffer_and_a_parameter_that_was_just_unfrozen(plain_run):
    model = make_model("w", "own")
    model.register_buffer("mean", torch.ones(4))
    model["own"].requires_grad_(False)
    loop = Climber(plain_run, model, local=["own", "mean"])
    loop.climb(5)
    for each in model.requires_grad_().parameters():
        each.grad = torch.full_like(each, torch.nan)
    model.mean.fill_(torch.nan)
    loop.optimizer.step()
    step_until(lambda: model["w"].isfinite().all(), lambda: loop.climb(1))
    assert model["own"].isfinite().all()
    assert model.mean.isfinite().all()


def test_a_sparse_momentum_is_mended_after_a_refusal(run):
    table = nn.Embedding(10, 4, sparse=True)
    optimizer = optim.SGD(table.parameters(), RATE, momentum=0.9)
    site = run.join(headwater.join, table, optimizer)

    def step(factor=1.0):
        optimizer.zero_grad()
        (factor * table(torch.tensor([1, 1, 2])).sum()).backward()
        optimizer.step()

    step()
    step(torch.nan)
    step_until(lambda: len(site.receipts) > 5, step)
    assert any(receipt.refusal for receipt in site.receipts)
    assert not site.receipts[-1].refusal


def test_an_exit_with_code_zero_between_steps_hands_them_in_from_a_with_block(run):
    loop = Climber(run)
    with pytest.raises(SystemExit), loop.site:
        loop.climb(1)  # A first step isn't sent alone.
        raise SystemExit
    assert loop.site.receipts[-1].verdict == "applied"


def test_an_optimizer_that_computes_the_weights_from_its_sums_is_stopped(run):
    class FTRL(optim.SGD):
        pass

    model = make_model()
    with pytest.raises(headwater.HeadwaterError, match="FTRL computes the weights"):
        Climber(run, model, FTRL(model.parameters(), RATE)).climb(1)


def test_an_optimizer_with_attributes_may_keep_its_first_weights_to_measure_from(run):
    class Measuring(optim.SGD):
        def step(self):
            [weights] = self.param_groups[0]["params"]
            self.state[weights].setdefault(self.key + self.suffixes[0], weights.detach().clone())
            super().step()

    model = make_model()
    optimizer = Measuring(model.parameters(), RATE)
    optimizer.key, optimizer.suffixes = "first", ["_weights"]
    Climber(run, model, optimizer, decay=0).climb(10)


@pytest.mark.parametrize(
    "project",
    [lambda w: w.clamp(-0.01, 0.01), torch.relu, torch.sign, lambda w: w / w.norm()],
    ids=["box", "positive", "sign", "sphere"],
)
def test_an_optimizer_may_project_the_weights_and_draw_random_numbers(run, project):
    class Projecting(optim.SGD):
        def step(self):
            super().step()
            [weights] = self.param_groups[0]["params"]
            weights.data.copy_(project(weights.data))
            self.state[weights]["draw"] = torch.rand(())

    model = make_model()
    loop = Climber(run, model, Projecting(model.parameters(), RATE, momentum=0.9), decay=0)
    torch.manual_seed(0)
    loop.climb(5)
    torch.manual_seed(0)
    assert loop.optimizer.state[model["w"]]["draw"] == [torch.rand(()) for _ in range(5)][-1]


def test_an_optimizers_step_may_also_step_the_scripts_scheduler(run):
    class Scheduled(optim.AdamW):
        def step(self):
            super().step()
            scheduler.step()

    model = make_model()
    optimizer = Scheduled(model.parameters(), RATE)
    scheduler = optim.lr_scheduler.ConstantLR(optimizer, 1)
    Climber(run, model, optimizer, decay=lambda group, _: 0.01 * group["lr"]).climb(5)
    assert scheduler.last_epoch == 5


@pytest.mark.parametrize("is_given", [False, True])
@pytest.mark.parametrize("fails_at", [0, 2])
def test_steps_go_on_after_one_that_raised_inside_another(plain_run, is_given, fails_at):
    class Fragile(optim.SGD):
        def step(self):
            super().step(closure=lambda: 1 / (next(calls) != fails_at))

    model, calls = make_model(), iter(range(9))
    optim.SGD(model.parameters())  # Only now does the parent's step run hooks too.
    optimizer = Fragile(model.parameters(), RATE)
    site = plain_run.join(headwater.join, model, optimizer if is_given else None, decay=0)
    model["w"].grad = -torch.ones_like(model["w"])
    for _ in range(5):
        with contextlib.suppress(ZeroDivisionError):
            optimizer.step()
    assert site._steps == 4
