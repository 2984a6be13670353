"""Kinds of model and loop, each against running hubs. CUDA cases run where there is a device."""

import json
import time

import headwater
import pytest
import torch
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until
from loops import DEVICES
from safetensors.torch import load_file, load_model
from torch import nn


class Loop:
    """Fits `model` to a fixed linear map."""

    def __init__(self, run, model, rate=0.02, kind=torch.optim.Adam, **options):
        self.model = model
        self.optimizer = kind(model.parameters(), rate)
        self.site = run.join(headwater.join, model, self.optimizer, **options)

    def loss(self):
        weight = next(self.model.parameters())
        inputs = torch.randn(32, 8, device=weight.device, dtype=weight.dtype)
        return (self.model(inputs) - inputs.flip(1)).float().square().mean()

    def step(self):
        self.loss().backward()
        self.optimizer.step()
        self.optimizer.zero_grad()

    def idle(self):
        """A step that takes the run's work and adds none."""
        self.site.tokens_per_step = 0
        self.optimizer.step()


def assert_a_follower_learns(run, make, train, good=0.02):
    """Only the leader trains, so a low loss in the other region must have come through the hubs."""
    leader = Loop(run, make())
    follower = Loop(run, make(), region="south")
    assert follower.loss() > 0.5
    step_until(lambda: follower.loss() < good, lambda: train(leader), follower.idle)
    return leader, follower


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
def test_each_type_of_parameter_trains(run, device, dtype):
    leader = Loop(run, nn.Linear(8, 8).to(device, dtype), rate=0.3, kind=torch.optim.SGD)
    follower = Loop(run, nn.Linear(8, 8).to(device, dtype), region="south")
    assert torch.equal(leader.model.weight, follower.model.weight)
    step_until(lambda: follower.loss() < 0.02, leader.step, follower.idle)
    assert load_file(run.export())["weight"].dtype == dtype


def test_changes_below_one_bf16_step_add_up(plain_run, device):
    model = nn.ParameterList([torch.ones(200)])
    leader = Loop(plain_run, model, rate=2**-11, kind=torch.optim.SGD)
    follower = Loop(plain_run, nn.ParameterList([torch.zeros(200)]).to(device, torch.bfloat16))
    for _ in range(16):  # Each is a sixteenth of bf16's step at 1, and lands in a round of its own.
        receipts = len(leader.site.receipts)
        model[0].grad = -torch.ones(200)
        leader.optimizer.step()
        leader.optimizer.zero_grad()
        step_until(
            lambda count=receipts: len(leader.site.receipts) > count + 1,
            leader.optimizer.step,
            follower.idle,
        )
    step_until(lambda: (follower.model[0] == 1 + 2**-7).all(), follower.idle)


def test_autocast_with_skipped_steps(run, device):
    scaler = torch.amp.GradScaler(device, init_scale=2.0**24, growth_interval=3)
    skipped = []

    def train(loop):
        with torch.autocast(device, torch.float16):
            loss = loop.loss()
        scale = scaler.get_scale()
        scaler.scale(loss).backward()
        scaler.step(loop.optimizer)
        scaler.update()
        loop.optimizer.zero_grad()
        skipped.append(scaler.get_scale() < scale)

    leader, _ = assert_a_follower_learns(run, lambda: nn.Linear(8, 8).to(device), train)
    assert any(skipped)
    assert all(receipt.delta for receipt in leader.site.receipts)


@pytest.mark.parametrize("fused", [False, True])
def test_a_step_that_the_scaler_skips_is_not_counted(run, fused):
    model = nn.Linear(8, 8)
    optimizer = torch.optim.AdamW(model.parameters(), fused=fused)
    site = run.join(headwater.join, model, optimizer, tokens_per_step=10)
    scaler = torch.amp.GradScaler("cpu")
    for factor in (1, torch.inf, 1):
        scaler.scale(factor * model(torch.ones(8)).sum()).backward()
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad()
    site.leave(PATIENCE_S)
    assert json.loads(headwater_command("members", run.folder, "--json"))["applied_tokens"] == 20


def test_gradient_accumulation_counts_optimizer_steps(tmp_path, device):
    # All ten steps may be in the last update, whose rounding no later one makes up for.
    with LocalRun(tmp_path / "run", LocalRun.PLAIN + "\nmodel_bits = 8") as run:
        loop = Loop(run, nn.Linear(8, 8).to(device), tokens_per_step=96)
        for _ in range(10):
            loop.loss().backward()
            loop.loss().backward()
            loop.step()
        loop.site.leave(PATIENCE_S)
        late = Loop(run, nn.Linear(8, 8).to(device))
        step_until(lambda: late.site.progress.tokens == 960, late.idle)
        step_until(
            lambda: torch.allclose(late.model.weight, loop.model.weight, atol=0.01), late.idle
        )


@pytest.mark.parametrize(
    "device", [each for each in DEVICES if each != "cpu-as-device"], indirect=True
)
def test_a_compiled_model_joins_a_run_with_a_plain_one(run, device):
    def make():
        return nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Linear(32, 8)).to(device)

    plain = Loop(run, make())
    compiled = Loop(run, torch.compile(make(), fullgraph=True), region="south")
    assert compiled.loss() > 0.5
    step_until(lambda: compiled.loss() < 0.05, plain.step, compiled.idle)


def test_tied_weights_stay_tied_and_frozen_ones_stay_home(run, device):
    def make():
        model = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8)).to(device)
        model[1].weight = model[0].weight
        model[0].bias.requires_grad_(False).fill_(0.5)
        return model

    first, second = make(), make()
    frozen = second[0].bias.clone()
    leader, follower = Loop(run, first), Loop(run, second, region="south")
    assert [each.mine.count for each in follower.site._holdings] == [64, 8]
    before = second[0].weight.clone()
    step_until(lambda: not torch.equal(second[1].weight, before), leader.step, follower.idle)
    assert second[1].weight is second[0].weight
    assert torch.equal(second[0].bias, frozen)
    assert set(load_file(run.export())) == {"0.weight", "1.bias"}


def test_buffers_are_averaged_with_no_outer_momentum(tmp_path, device):
    hub = "outer_rate = 0.5\nouter_momentum = 0.9\nbeat = 0.1"
    with LocalRun(tmp_path / "run", hub) as run:
        norm, other = nn.BatchNorm1d(8, momentum=0.5).to(device), nn.BatchNorm1d(8).to(device)
        leader = Loop(run, norm, rate=0.01, kind=torch.optim.SGD)
        follower = Loop(run, other, region="south")
        for _ in range(12):
            norm(torch.randn(4096, 8, device=device) * 2 + 3)
            norm.bias.grad = -torch.ones_like(norm.bias)
            leader.optimizer.step()
        leader.optimizer.zero_grad()
        step_until(lambda: follower.site.version.number >= 8, leader.optimizer.step, follower.idle)
        assert other.bias.min() > 0.2  # Momentum has carried the parameter past 0.12.
        assert other.num_batches_tracked == 0
        late = nn.BatchNorm1d(8).to(device)
        Loop(run, late, region="south")
        assert torch.allclose(late.running_mean, torch.tensor(3.0), atol=0.2)
        assert torch.allclose(late.running_var, torch.tensor(4.0), atol=0.4)
        assert late.num_batches_tracked == 12


class Odd(nn.Module):
    def __init__(self):
        super().__init__()
        self.convolve = nn.Conv2d(3, 5, 3).to(memory_format=torch.channels_last)
        self.scalar = nn.Parameter(torch.randn(()))
        self.empty = nn.Parameter(torch.zeros(0))
        self.register_buffer("mask", torch.full((4, 4), -torch.inf).triu(1))
        self.register_buffer("count", torch.zeros((), dtype=torch.int32))


def test_channels_last_scalars_masks_and_replaced_buffers(plain_run, device):
    model = Odd().to(device)
    loop = Loop(plain_run, model, rate=1, kind=torch.optim.SGD, buffers=["count"])
    model.convolve.weight.grad = torch.randn_like(model.convolve.weight)
    loop.optimizer.step()
    loop.optimizer.zero_grad()
    step_until(lambda: len(loop.site.receipts) >= 3, loop.optimizer.step)  # They send its rounding.
    for _ in range(5):
        model.count = model.count + 1
        loop.optimizer.step()
    loop.site.leave(PATIENCE_S)
    other = Odd().to(device, memory_format=torch.contiguous_format)
    follower = Loop(plain_run, other, buffers=["count"])
    step_until(lambda: other.count == 5, follower.idle)
    assert torch.allclose(other.convolve.weight, model.convolve.weight, atol=0.05)
    assert torch.equal(other.mask, model.mask)


def test_a_site_recovers_from_a_gradient_that_is_not_finite(run, device):
    loop = Loop(run, nn.Linear(8, 8).to(device))
    (loop.loss() * torch.nan).backward()
    loop.step()
    step_until(lambda: loop.loss() < 0.02, loop.step)
    assert loop.site.receipts[0].delta is None


def test_a_step_that_calls_its_parents_counts_once(run):
    class Decaying(torch.optim.SGD):
        def step(self):
            super().step()
            self.param_groups[0]["params"][0].data *= 0.999

    torch.optim.SGD(nn.Linear(1, 1).parameters())  # From now on SGD.step runs the hooks too.
    loop = Loop(run, nn.Linear(8, 8), kind=Decaying, decay=0)
    for _ in range(10):
        loop.step()
    loop.site.leave(PATIENCE_S)
    late = Loop(run, nn.Linear(8, 8))
    step_until(lambda: late.site.progress.tokens >= 10, late.idle)
    assert loop.site._steps == late.site.progress.tokens == 10


needs_cuda = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")


@needs_cuda
def test_a_parameter_left_on_the_host_changes_only_at_a_step(run):
    def make():
        return nn.ParameterList([torch.zeros(999), torch.zeros(999, device="cuda")])

    leader, follower = Loop(run, make()), Loop(run, make(), region="south")

    def step():
        leader.model[0].data += 1
        leader.optimizer.step()
        follower.idle()
        before = follower.model[0].clone()
        time.sleep(0.02)
        assert torch.equal(follower.model[0], before)

    step_until(lambda: follower.model[0].min() > 20, step)


@needs_cuda
def test_copies_wait_for_the_kernels_that_are_queued(plain_run):
    """The host runs far ahead of the device, so a copy out of order would lose steps."""
    model = nn.ParameterList([torch.zeros(4_000_000, device="cuda")])
    loop = Loop(plain_run, model, rate=1.0, kind=torch.optim.SGD)
    model[0].grad = -torch.ones_like(model[0])
    steps = []

    def step():
        torch.cuda._sleep(50_000_000)
        steps.append(loop.optimizer.step())

    step_until(lambda: len(loop.site.receipts) >= 10, step)
    loop.site.leave(PATIENCE_S)
    expected = torch.full((4_000_000,), float(len(steps)))
    torch.testing.assert_close(model[0].detach().cpu(), expected, rtol=0, atol=0.5)
    torch.testing.assert_close(load_file(plain_run.export())["0"], expected, rtol=0, atol=0.5)


@needs_cuda
def test_a_step_inside_a_cuda_graph_is_refused(run):
    loop = Loop(run, nn.Linear(8, 8).cuda(), kind=torch.optim.SGD)
    with (
        pytest.raises(headwater.HeadwaterError, match="out of the capture"),
        torch.cuda.graph(torch.cuda.CUDAGraph()),
    ):
        loop.optimizer.step()


def test_a_late_site_lines_up_its_schedule(run):
    early = Loop(run, nn.Linear(8, 8))
    step_until(lambda: early.site.progress.steps >= 20, early.step)
    model = nn.Linear(8, 8)
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: step)
    site = run.join(headwater.join, model, optimizer)
    assert site.catch_up(scheduler) == optimizer.param_groups[0]["lr"] >= site.first_step >= 20


def test_a_chain_of_schedulers_catches_up_and_one_with_no_step_is_named(run):
    loop = Loop(run, nn.Linear(8, 8))
    step_until(lambda: loop.site.progress.steps >= 5, loop.step)
    kinds = torch.optim.lr_scheduler
    chain = kinds.ChainedScheduler([kinds.ExponentialLR(loop.optimizer, 0.9) for _ in range(2)])
    step = loop.site.catch_up(chain)
    assert step >= 5
    assert chain.get_last_lr() == pytest.approx([0.02 * 0.81**step])
    with pytest.raises(headwater.HeadwaterError, match="follows a metric"):
        loop.site.catch_up(kinds.ReduceLROnPlateau(loop.optimizer))


def test_an_export_loads_into_the_model_and_starts_a_new_run(plain_run, tmp_path):
    def make():
        model = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Linear(8, 8))
        model[2].weight = model[0].weight
        return model

    loop = Loop(plain_run, make())
    step_until(lambda: loop.site.version.number >= 3, loop.step)
    loop.site.leave(PATIENCE_S)
    file, loaded = plain_run.export(), make()
    load_model(loaded, file)
    assert torch.allclose(loaded[0].weight, loop.model[0].weight, atol=0.02)

    with LocalRun(tmp_path / "second", start_from=file) as second:
        started = Loop(second, make(), region="south")
        torch.testing.assert_close(started.model.state_dict(), loaded.state_dict(), atol=0, rtol=0)


def test_a_parameter_may_move_to_other_memory(run, device):
    def train(loop):
        loop.model.weight.data = loop.model.weight.data.clone()
        loop.step()

    assert_a_follower_learns(run, lambda: nn.Linear(8, 8).to(device), train)


@pytest.mark.parametrize(
    ("make", "complaint"),
    [
        (lambda: nn.Linear(8, 8).double(), "'weight' is torch.float64"),
        (lambda: nn.Linear(8, 8, device="meta"), "no values yet"),
        (lambda: nn.Linear(8, 8).requires_grad_(False), "no parameter with requires_grad"),
    ],
)
def test_a_model_that_cannot_be_shared_is_named(tmp_path, make, complaint):
    with pytest.raises(headwater.HeadwaterError, match=complaint):
        Loop(LocalRun(tmp_path / "run"), make())


def test_an_optimizer_of_another_model_is_named():
    for optimizer in (torch.optim.SGD(nn.Linear(8, 8).parameters()), []):
        with pytest.raises(headwater.HeadwaterError, match="none of this model's parameters"):
            headwater.join(nn.Linear(8, 8), optimizer)


def test_tokens_may_be_any_kind_of_integer(run):
    with pytest.raises(headwater.HeadwaterError, match="must be an integer"):
        Loop(run, nn.Linear(8, 8), tokens_per_step=1.5)
    loop = Loop(run, nn.Linear(8, 8))
    loop.site.tokens_per_step = torch.ones(1009, dtype=torch.bool).sum()
    step_until(lambda: loop.site.progress.tokens > 0, loop.step)
    assert loop.site.progress.tokens % 1009 == 0


def test_a_replica_of_data_parallel_runs_its_own_weights(run):
    model = nn.Linear(2, 1)
    run.join(headwater.join, model, torch.optim.SGD(model.parameters()))
    replica = model._replicate_for_data_parallel()  # torch's replicate() needs GPUs.
    replica.weight, replica.bias = torch.ones(1, 2), torch.ones(1)
    assert replica(torch.ones(2)) == 3


def test_a_step_in_which_one_of_two_fused_optimizers_skips_counts_once(run):
    model = nn.Linear(8, 8)
    optimizers = [torch.optim.AdamW([each], fused=True) for each in model.parameters()]
    site = run.join(headwater.join, model, optimizers)
    scaler = torch.amp.GradScaler("cpu")
    for step in range(20):
        scaler.scale(model(torch.ones(8)).sum()).backward()
        model.bias.grad[0] += torch.inf if step % 5 == 2 else 0
        for optimizer in optimizers:
            scaler.step(optimizer)
        scaler.update()
        model.zero_grad()
    assert site._steps == 20


def test_a_step_that_both_fused_optimizers_skip_is_not_counted(run):
    model = nn.Linear(8, 8)
    optimizers = [torch.optim.AdamW([each], fused=True) for each in model.parameters()]
    site = run.join(headwater.join, model, optimizers)
    scaler = torch.amp.GradScaler("cpu")
    counted = 0
    for factor in (torch.inf, 1, 1, torch.inf, torch.inf, 1, torch.inf):
        scaler.scale(factor * model(torch.ones(8)).sum()).backward()
        for optimizer in optimizers:
            scaler.step(optimizer)
        scaler.update()
        model.zero_grad()
        counted += factor == 1
        assert site._steps == counted
