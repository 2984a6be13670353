"""The library trains what the loop trains, and counts each of its steps once."""

import copy
import json
from unittest.mock import MagicMock

import headwater
import pytest
import torch
import torch.distributed as dist
from headwater.pytorch.model.constants import Constants
from headwater.pytorch.model.tensors import Inventory
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.steps.optimizers import Optimizers
from local_run import headwater_command, step_until
from loops import RATE, Climber, assert_climbed, first_weights, make_model
from torch import nn, optim
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import distribute_tensor


@pytest.fixture
def mesh():
    """Of this process alone."""
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    yield init_device_mesh("cpu", (1,))
    dist.destroy_process_group()


class Weights(nn.Module):
    def __init__(self):
        super().__init__()
        self.w = nn.Parameter(first_weights())


def test_a_sharded_site_may_assign_its_checkpoint_and_then_make_its_optimizer(mesh, any_run):
    first = Climber(any_run)
    first.climb(30)
    first.finish()
    loop = Climber(any_run, fully_shard(Weights(), mesh=mesh))
    loop.model.load_state_dict({"w": loop.model.w.detach() - 1}, assign=True)
    loop.climb(31, optim.SGD(loop.model.parameters(), RATE))
    assert_climbed(any_run, loop.finish()["w"], 60)


def test_sharding_after_joining_is_named(mesh, run):
    loop = Climber(run, Weights())
    fully_shard(loop.model, mesh=mesh)
    with pytest.raises(headwater.HeadwaterError, match="'w' was sharded anew after joining"):
        loop.climb(1, optim.SGD(loop.model.parameters(), RATE))


def test_a_cast_after_joining_is_named_before_anything_is_sent(plain_run, device):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    loop.model.bfloat16()
    with pytest.raises(headwater.HeadwaterError, match=r"'w' was cast from torch\.float32 to"):
        loop.climb(1)
    assert_climbed(plain_run, loop.finish()["w"], 20)


def train_one_row(loop, steps):
    """The values that are sampled at each step miss it."""
    for _ in range(steps):
        loop.optimizer.zero_grad()
        (-loop.model["w"][1].sum()).backward()
        loop.optimizer.step()


def table(row=0.0):
    weights = torch.zeros(5000, 8)
    weights[1] = row
    return {"w": weights}


@pytest.mark.parametrize("when", ["later", "restart", "restart in place"])
def test_a_load_of_a_few_rows_never_moves_the_run(plain_run, when):
    loop = Climber(plain_run, nn.ParameterDict(table()))
    train_one_row(loop, 40)
    if when != "later":
        loop.finish()
        loop = Climber(plain_run, nn.ParameterDict(table()))
    if when == "restart in place":  # As torch.distributed.checkpoint does it.
        loop.model["w"].data.copy_(table(30 * RATE)["w"])
    loop.model.load_state_dict(table(30 * RATE))
    train_one_row(loop, 21)
    assert (loop.finish()["w"][1] / RATE).tolist() == pytest.approx([60] * 8, abs=0.5)


def test_a_few_rows_may_be_swapped_out_and_back(plain_run):
    loop = Climber(plain_run, nn.ParameterDict(table()))
    for _ in range(30):
        train_one_row(loop, 1)
        own = {"w": loop.model["w"].detach().clone()}
        loop.model.load_state_dict(table(5))
        loop.model.load_state_dict(own)
    assert (loop.finish()["w"][1] / RATE).tolist() == pytest.approx([30] * 8, abs=0.5)


def test_a_load_may_put_back_a_few_rows_that_the_loop_has_perturbed(plain_run, device):
    loop = Climber(plain_run, nn.ParameterDict(table()).to(device))
    for _ in range(30):
        train_one_row(loop, 1)
        own = {"w": loop.model["w"].detach().clone()}
        loop.model["w"].data[3] += 1
        loop.model.load_state_dict(own)
    assert (loop.finish()["w"][1] / RATE).tolist() == pytest.approx([30] * 8, abs=0.5)


def test_zeros_inner_optimizer_is_mended_after_a_refusal(mesh, run):
    model = make_model()
    optimizer = ZeroRedundancyOptimizer(model.parameters(), optim.Adagrad, lr=RATE)
    loop = Climber(run, model, optimizer)
    model["w"].grad = torch.full((256,), torch.nan)
    optimizer.step()
    step_until(lambda: len(loop.site.receipts) > 5, lambda: loop.climb(1))
    assert loop.site.receipts[0].refusal
    assert not loop.site.receipts[-1].refusal
    assert (loop.finish()["w"] > first_weights()).all()


@pytest.mark.parametrize(
    ("kind", "options", "share"), [(optim.SGD, {"momentum": 0.9}, 0.2), (optim.Adagrad, {}, 0)]
)
def test_weight_decay_is_that_of_the_optimizer_inside_zero(mesh, kind, options, share):
    model = make_model()
    outer = ZeroRedundancyOptimizer(model.parameters(), kind, lr=0.1, weight_decay=0.2, **options)
    model["w"].sum().backward()
    optimizers = Optimizers(Inventory(model, (), (), {}, {}), [outer])
    found = optimizers.stepped(outer, optimizers.take_gradients(outer))
    assert found == {0: (pytest.approx(share), False)}


def test_master_weights_inside_zero_are_named(mesh, run):
    class WithMasters(optim.SGD):
        def step(self, closure=None):
            super().step()
            [parameter] = self.param_groups[0]["params"]
            self.state[parameter]["master"] = parameter.detach().clone()

    model = make_model()
    optimizer = ZeroRedundancyOptimizer(model.parameters(), WithMasters, lr=RATE)
    with pytest.raises(headwater.HeadwaterError, match="WithMasters keeps its own copy of 'w'"):
        Climber(run, model, optimizer, decay=0).climb(1)


@pytest.mark.parametrize("turns", ["a ab", "a a ab", "a abc", "a ac ab", "abc"])
@pytest.mark.parametrize("are_given", [True, False])
def test_an_optimizer_that_sits_out_adds_no_steps(plain_run, turns, are_given):
    model = make_model(*"abc")
    optimizers = {name: optim.SGD([model[name]], RATE) for name in "abc"}
    given = list(optimizers.values()) if are_given else optimizers["a"]
    loop = Climber(plain_run, model, given, tokens_per_step=10)
    iterations = turns.split() * 12
    for names in iterations:
        loop.climb(1, *map(optimizers.get, names))
    weights = loop.finish()
    for name in "abc":
        assert_climbed(plain_run, weights[name], "".join(iterations).count(name))
    booked = Climber(plain_run, make_model(*"abc")).site.progress.tokens
    assert booked == pytest.approx(10 * len(iterations), abs=10)


def steps_with_catching_up(run, iterations):
    model = make_model(*"abc")
    optimizers = {name: optim.SGD([model[name]], RATE) for name in "abc"}
    schedulers = [optim.lr_scheduler.ConstantLR(each, 1) for each in optimizers.values()]
    loop = Climber(run, model, list(optimizers.values()), tokens_per_step=10)
    for names in iterations:
        for _ in range(2):  # As for each batch whose gradient is accumulated.
            loop.site.catch_up(schedulers)
        loop.climb(1, *map(optimizers.get, names))
    loop.site.catch_up(schedulers)
    loop.finish()
    return loop.site._steps


def test_catching_up_adds_no_steps_where_optimizers_sit_out(run):
    assert steps_with_catching_up(run, ["abc", "b"] * 12) == 24


def test_a_process_may_build_its_model_anew_and_join_under_the_same_name(plain_run):
    first = Climber(plain_run, name="same")
    first.climb(5)
    second = Climber(plain_run, name="same")
    assert first.site.receipts[-1].verdict == "applied"
    with pytest.raises(headwater.HeadwaterError, match="give each of a process's sites its own"):
        first.climb(1)
    second.climb(5)
    third = Climber(plain_run, first.model, first.optimizer, name="same")
    third.climb(5)
    assert_climbed(plain_run, third.finish()["w"], 15)


def test_a_loop_may_make_a_new_optimizer_for_every_step_and_keep_them(run):
    loop = Climber(run)
    optimizers = [optim.SGD(loop.model.parameters(), RATE) for _ in range(10)]
    loop.climb(1)
    for optimizer in optimizers:
        loop.climb(1, optimizer)
    assert loop.site._steps == 11


def test_joining_again_in_a_new_wrapper_takes_the_place_of_the_earlier_site(mesh, plain_run):
    model = Weights()
    for _ in range(2):
        loop = Climber(plain_run, nn.parallel.DistributedDataParallel(model), name="same")
        loop.climb(30)
    assert_climbed(plain_run, loop.finish()["w"], 60)


def test_the_empty_step_of_a_distributed_checkpoint_hides_no_load(run):
    model = Weights()
    loop = Climber(run, model, optim.AdamW(model.parameters(), RATE))
    weights, moments = get_state_dict(model, loop.optimizer)
    weights["w"].neg_()
    set_state_dict(model, loop.optimizer, model_state_dict=weights, optim_state_dict=moments)
    with pytest.raises(headwater.HeadwaterError, match="'w' was loaded after joining"):
        loop.climb(2)


def test_a_loss_may_be_a_dtensor(mesh, run):
    loop = Climber(run)
    loop.site.report_loss(distribute_tensor(torch.tensor(2.5), mesh))
    loop.climb(1)
    loop.finish()
    lines = headwater_command("ledger", run.folder, "--json").splitlines()
    deltas = [each for line in lines for each in json.loads(line)["judgements"] if each["tokens"]]
    assert [each["loss"] for each in deltas] == [2.5]


def test_stages_may_hold_one_table_under_two_names():
    def stage(name, table):
        module = make_model(name)
        module.register_buffer(table, torch.arange(8.0), persistent=False)
        return module

    rank = Ranks(None)
    places = {"other": headwater.Place(name="table")}
    ours, theirs = (
        Inventory(stage(*names), (), (), given, {})
        for names, given in [(("a", "table"), {}), (("b", "other"), places)]
    )
    gathered = []
    rank.gather = lambda own: gathered.append(own) or gathered
    alone = Constants(theirs, rank).own
    assert Constants(ours, rank).own == alone


@pytest.mark.filterwarnings("ignore:`torch.jit")
def test_a_joined_model_and_its_copies_may_be_compiled_and_scripted(run):
    loop = Climber(run, nn.Sequential(nn.Linear(8, 8), nn.ReLU()))
    loop.climb(1)
    inputs, twin = torch.randn(4, 8), copy.deepcopy(loop.model)
    for made in (
        *(torch.compile(each, fullgraph=True, backend="eager") for each in (twin, loop.model)),
        *map(torch.jit.script, (twin, loop.model)),
    ):
        assert torch.equal(made(inputs), loop.model(inputs))


def test_a_step_is_known_by_its_inputs(run):
    loop = Climber(run, nn.Linear(8, 8))
    loop.site._native = MagicMock(wraps=loop.site._native)
    for fill in 1.0, 2.0, 1.0:
        loop.model(input=torch.full((4, 8), fill))
        loop.climb(1)
    one, two, again = loop.site._native.report_batch.call_args_list
    assert one == again != two
