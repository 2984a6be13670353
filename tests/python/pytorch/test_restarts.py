"""A site that crashes and starts again from a distributed checkpoint, and master weights."""

import headwater
import pytest
import torch
import torch.distributed.checkpoint as dcp
from local_run import step_until
from loops import RATE, Climber, assert_climbed, make_model
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict

pytestmark = pytest.mark.filterwarnings(
    "ignore:torch.distributed is disabled", "ignore:Detected an existing"
)


def test_a_site_that_loads_a_distributed_checkpoint_goes_on_from_the_runs_weights(
    plain_run, tmp_path
):
    first = Climber(plain_run)
    first.climb(20)
    dcp.save({"site": first.site, "model": first.model}, checkpoint_id=tmp_path / "saved")
    first.climb(30)
    first.finish()

    loop = Climber(plain_run)
    get_optimizer_state_dict(loop.model, loop.optimizer)  # This makes an empty step.
    dcp.load({"model": loop.model, "site": loop.site}, checkpoint_id=tmp_path / "saved")
    loop.climb(10)
    assert_climbed(plain_run, loop.finish()["w"], 60)


def test_a_loaded_state_of_another_run_is_refused(run):
    loop = Climber(run)
    with pytest.raises(headwater.RefusedError, match="from another run"):
        loop.site.load_state_dict({"version": 0, "digest": "1" * 32})


class KeepsMasters(torch.optim.Optimizer):
    """It is given the model's parameters, and steps flat fp32 copies of them."""

    def __init__(self, model):
        super().__init__(model.parameters(), {})
        self.model = dict(model.named_parameters())
        self.masters = {name: each.detach().float().flatten() for name, each in self.model.items()}

    @torch.no_grad()
    def step(self):
        for name, master in self.masters.items():
            master -= RATE * self.model[name].grad
            self.model[name].copy_(master)


def test_masters_carry_steps_that_bf16_would_lose_and_merges_reach_the_model(plain_run, device):
    first, second = (make_model().to(device, torch.bfloat16) for _ in range(2))
    start = first["w"].detach().float().cpu()
    keeper = KeepsMasters(first)
    loop = Climber(plain_run, first, keeper, masters=keeper.masters, decay=0)

    master = torch.zeros(256, device=device)  # This optimizer is given the masters themselves.
    optimizer = torch.optim.SGD([master], RATE)
    plain_run.join(headwater.join, second, optimizer, masters={"w": master}, tokens_per_step=0)
    assert torch.equal(second["w"].float().cpu(), start)

    loop.climb(61, after=optimizer.step)
    weights = loop.finish()["w"]
    step_until(lambda: (master.cpu() - weights).abs().max() < RATE / 10, optimizer.step)
    assert torch.equal(second["w"], master.bfloat16())
    assert weights.dtype == torch.float32
    assert ((weights - start) / RATE).tolist() == pytest.approx([61] * 256, abs=0.1)


def test_an_optimizer_that_has_replaced_its_masters_is_stopped(run, device):
    model = make_model().to(device, torch.bfloat16)
    keeper = KeepsMasters(model)
    loop = Climber(run, model, keeper, masters=dict(keeper.masters), decay=0)
    loop.climb(5)
    keeper.masters["w"] = keeper.masters["w"].clone()  # As its load_state_dict may.
    with pytest.raises(headwater.HeadwaterError, match="'w' was trained, but not its master"):
        loop.climb(40)


def test_a_site_in_the_checkpoint_hides_no_load_into_a_new_run(run):
    loop = Climber(run)
    state = loop.site.state_dict()
    loop.site.load_state_dict(state)
    loop.model["w"].data.neg_()
    with pytest.raises(headwater.HeadwaterError, match="'w' was loaded after joining"):
        loop.site.load_state_dict(state)
