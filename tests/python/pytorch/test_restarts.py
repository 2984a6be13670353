"""A site that crashes and starts again from a distributed checkpoint, and master weights."""

import time

import headwater
import pytest
import torch
import torch.distributed.checkpoint as dcp
from local_run import PATIENCE_S, step_until
from loops import RATE, Climber, exported, first_weights, make_model
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict

pytestmark = pytest.mark.filterwarnings(
    "ignore:torch.distributed is disabled", "ignore:Detected an existing"
)
TOKENS = 10


class Reader:
    """Batch i raises weight i, so the run's model shows how often each batch was trained on."""

    def __init__(self, run, checkpoint, **options):
        self.model, self.checkpoint = make_model(), checkpoint
        self.optimizer = torch.optim.SGD(self.model.parameters(), RATE)
        options = {"name": "reader", "tokens_per_step": TOKENS, **options}
        self.site = run.join(headwater.join, self.model, self.optimizer, **options)
        if checkpoint.exists():
            get_optimizer_state_dict(self.model, self.optimizer)  # This makes an empty step.
            dcp.load(self.state(), checkpoint_id=checkpoint)
        self.work = self.site.resume(PATIENCE_S)
        self.batch = self.work.read_tokens // TOKENS

    def state(self):
        return {"site": self.site, "model": self.model}

    def train(self, steps):
        for _ in range(steps):
            self.model["w"].grad = -(torch.arange(256) == self.batch).float()
            self.optimizer.step()
            self.batch += 1
            time.sleep(0.005)

    def save(self):
        dcp.save(self.state(), checkpoint_id=self.checkpoint)


def test_a_loader_neither_repeats_nor_skips_over_crashes(run, tmp_path):
    """The checkpoint is behind the run or ahead of it, and the last update has no verdict yet."""
    for before_saving, after_saving in (20, 25), (30, 0), (1, 0), (10, 7), (25, 1):
        reader = Reader(run, tmp_path / "checkpoint")
        assert reader.work == headwater.OwnWork(reader.batch, reader.batch * TOKENS, 0)
        reader.train(before_saving)
        reader.save()
        reader.train(after_saving)
        reader.site.close()
    reader = Reader(run, tmp_path / "checkpoint")
    assert reader.batch > 25
    reader.train(10)
    reader.site.leave(PATIENCE_S)
    times = (exported(run)["w"] - first_weights()) / RATE
    assert times.tolist() == pytest.approx([int(at < reader.batch) for at in range(256)], abs=0.1)


def test_a_loaded_state_of_another_run_is_refused(run):
    loop = Climber(run)
    with pytest.raises(headwater.RefusedError, match="from another run"):
        loop.site.load_state_dict({"version": 0, "digest": "1" * 32})


def test_resume_says_why_it_has_no_answer(run):
    nameless = Climber(run, name=None)
    with pytest.raises(headwater.HeadwaterError, match="pass name="):
        nameless.site.resume()
    loop = Climber(run)
    loop.climb(1)
    with pytest.raises(headwater.HeadwaterError, match="before the site's first step"):
        loop.site.resume()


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


def test_masters_carry_steps_that_bf16_would_lose_and_merges_reach_the_model(run, device):
    first, second = (make_model().to(device, torch.bfloat16) for _ in range(2))
    start = first["w"].detach().float().cpu()
    keeper = KeepsMasters(first)
    loop = Climber(run, first, keeper, masters=keeper.masters)

    master = torch.zeros(256, device=device)  # This optimizer is given the masters themselves.
    optimizer = torch.optim.SGD([master], RATE)
    run.join(headwater.join, second, optimizer, masters={"w": master}, tokens_per_step=0)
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
    loop = Climber(run, model, keeper, masters=dict(keeper.masters))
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
