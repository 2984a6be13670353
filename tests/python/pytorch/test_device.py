"""Parameters on a device: a CUDA one if there is one, and else the same operations on the CPU."""

import time
from unittest.mock import Mock

import headwater
import pytest
import torch
from headwater.pytorch.devices import device as device_module
from headwater.pytorch.devices import passes
from headwater.pytorch.devices.bus import Bus
from headwater.records import Plan
from local_run import PATIENCE_S, LocalRun, output_of, step_until
from loops import BEST_DEVICE, RATE, Climber, assert_climbed, exported, first_weights, make_model
from stream_order import StreamOrder
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

needs_cuda = pytest.mark.skipif(BEST_DEVICE.type == "cpu", reason="needs a CUDA device")
needs_stand_ins = pytest.mark.skipif(BEST_DEVICE.type != "cpu", reason="the streams are real")


@pytest.fixture(autouse=True)
def marked_tensors_are_on_the_device(monkeypatch):
    """`on_device` marks a model's memory, so that a test may have sites of both kinds."""
    torch.set_num_threads(1)
    monkeypatch.setattr(device_module, "PLAIN_CHUNK_BLOCKS", 300)
    monkeypatch.setattr(device_module, "FUSED_CHUNK_BLOCKS", 500)
    monkeypatch.setattr(
        "headwater.pytorch.steps.memory._is_on_device",
        lambda tensor: tensor.is_cuda or hasattr(tensor.untyped_storage(), "is_marked"),
    )


@pytest.fixture(autouse=True)
def stream_order(monkeypatch):
    """Fails a test in which the device's work would race. A real device has its own streams."""
    order = StreamOrder(monkeypatch) if BEST_DEVICE.type == "cpu" else None
    yield order
    assert not (order and order.races)


def on_device(model):
    for parameter in model.to(BEST_DEVICE).parameters():
        parameter.untyped_storage().is_marked = True
    return model


@pytest.fixture
def one_hub(tmp_path):
    """Updates are still packed, with too little noise to hide a tenth of a step."""
    settings = LocalRun.PREDICTABLE.replace("lan_bits = 32", "lan_bits = 8")
    with LocalRun(tmp_path / "run", settings, regions=["north"]) as run:
        yield run


def mixed_model(seed):
    """Seams inside blocks, whole runs between them, and each type."""
    random = torch.Generator().manual_seed(seed)
    sizes = {torch.float32: [40_000, 7], torch.bfloat16: [50_001, 1], torch.float16: [45_000]}
    return nn.ParameterList(
        torch.randn(size, generator=random).to(dtype) for dtype in sizes for size in sizes[dtype]
    )


def same_model(seed, dtype=torch.bfloat16):
    return mixed_model(seed).to(dtype)


class Pusher:
    """Its steps differ a thousandfold between neighbours, and round alike on any device."""

    def __init__(self, run, model):
        self.model, self.optimizer = model, torch.optim.SGD(model.parameters(), 1)
        self.site = run.join(headwater.join, model, self.optimizer)
        self._random = torch.Generator().manual_seed(3)

    def step(self):
        for index, parameter in enumerate(self.model):
            gradient = torch.randn(len(parameter), generator=self._random) / 8
            parameter.grad = (gradient / 1000 ** (index % 2)).to(parameter)
        self.optimizer.step()
        self.optimizer.zero_grad()


def trusted_climber(run, *names):
    loop = Climber(run, on_device(make_model(*names)))
    loop.climb(20)
    assert loop.site._edits.readings.is_late
    return loop


@pytest.mark.parametrize("make", [mixed_model, same_model])
def test_an_update_has_the_bits_that_the_host_would_send(tmp_path, make):
    exports = []
    for model in (make(1), on_device(make(1))):
        settings = LocalRun.PLAIN.replace("wan_bits = 8", "wan_bits = 32")
        with LocalRun(tmp_path / str(len(exports)), settings, regions=["north"]) as run:
            loop = Pusher(run, model)
            assert bool(loop.site._memory.on_device) == bool(exports)
            loop.step()
            loop.site.leave(PATIENCE_S)
            exports.append(exported(run))
    assert all(torch.equal(exports[0][name], exports[1][name]) for name in exports[0])
    assert not torch.equal(exports[0]["0"], make(1)[0])


@pytest.mark.parametrize(("bits", "dtype"), [(2, torch.float32), (4, torch.bfloat16)])
def test_a_device_that_trains_or_pauses_ends_with_the_regional_model(tmp_path, bits, dtype):
    with LocalRun(
        tmp_path / "run", f"{LocalRun.PLAIN}\nmodel_bits = {bits}", regions=["north"]
    ) as run:
        host, device = (
            Pusher(run, each) for each in (mixed_model(1).float(), on_device(same_model(2, dtype)))
        )
        step_until(lambda: len(device.site.receipts) > 5, host.step, device.step)
        rounds = len(host.site.receipts)
        step_until(lambda: len(host.site.receipts) > rounds + 6, host.step)  # They are summed up.

        def have_met():
            state = device.site._memory.on_device._packed.state  # Each step swaps its buffer.
            ours = state.kept.float() + (0 if state.remainder is None else state.remainder)
            theirs = torch.cat(list(host.model))
            return (ours.flatten()[: len(theirs)].cpu() - theirs).abs().max() < 1e-5

        step_until(have_met, host.optimizer.step, device.optimizer.step)
        for ours, theirs in zip(device.model, host.model, strict=True):
            torch.testing.assert_close(ours.cpu(), theirs.to(dtype))


def test_two_optimizers_with_closures_lose_nothing(one_hub):
    model = on_device(make_model("a", "b"))
    optimizers = [torch.optim.SGD([each], RATE) for each in model.values()]
    site = one_hub.join(headwater.join, model, optimizers)
    for _ in range(60):
        for optimizer, parameter in zip(optimizers, model.values(), strict=True):
            optimizer.zero_grad()
            optimizer.step(lambda each=parameter: (-each.sum()).backward())
        time.sleep(0.003)
    assert site._edits.readings.is_late
    site.leave(PATIENCE_S)
    for weights in exported(one_hub).values():
        assert_climbed(one_hub, weights, 60)


def test_an_announced_load_and_a_last_one_cost_a_trusted_loop_no_work(one_hub):
    loop = trusted_climber(one_hub)
    loop.model.load_state_dict({"w": first_weights() - 1})
    loop.climb(21)
    assert loop.site._edits.readings.is_late
    loop.model["w"].data.fill_(0)
    assert_climbed(one_hub, loop.finish()["w"], 40)


def climb_until_due(loop, due):
    """Returns the steps so far. The next one will merge, or seal."""
    deadline = time.monotonic() + PATIENCE_S
    while not (getattr(Plan(*loop.site._native.plan()), due) and loop.site._edits.readings.is_late):
        assert time.monotonic() < deadline
        loop.climb(1)
        time.sleep(0.02)
    return loop.site._steps


@pytest.mark.parametrize(
    ("due", "later_steps"), [("merge", 1), ("seal", 1), ("seal", 2), ("merge", 12)]
)
@pytest.mark.parametrize("is_load", [True, False])
def test_a_change_that_shows_a_step_late_loses_no_work(one_hub, due, later_steps, is_load):
    loop = trusted_climber(one_hub)
    steps = climb_until_due(loop, due)
    edit = RATE * (torch.arange(256) < 40)
    loop.model["w"].data.add_(torch.nan if is_load else edit.to(BEST_DEVICE))
    loop.climb(later_steps)
    # The steps that were made on loaded weights don't count.
    steps += max(0, later_steps - 2) if is_load else later_steps
    if is_load and later_steps <= 2:
        with pytest.raises(headwater.RefusedError, match="the last step is in no version"):
            loop.finish()
    else:
        loop.finish()
    assert_climbed(one_hub, exported(one_hub)["w"] - (0 if is_load else edit), steps)


@needs_stand_ins
@pytest.mark.parametrize("has_buffer", [False, True])
def test_a_loop_may_train_on_a_stream_of_its_own_and_leave_on_another(
    one_hub, stream_order, has_buffer
):
    model = on_device(make_model())
    if has_buffer:
        model.register_buffer("mean", torch.zeros(4))
    loop = Climber(one_hub, model)
    with stream_order.on(stream_order.stream("loop")):
        loop.climb(20)
        loop.site._native = Mock(wraps=loop.site._native)
        loop.site._native.plan.return_value = False, False, 0  # So leaving has a seal to make.
        loop.climb(1)
    assert_climbed(one_hub, loop.finish()["w"], 21)


@needs_stand_ins
@pytest.mark.parametrize("left_out", ["wait_stream", "record_stream"])
def test_the_checker_of_stream_order_finds_a_planted_fault(
    one_hub, stream_order, monkeypatch, left_out
):
    owner = type(stream_order.current()) if left_out == "wait_stream" else torch.Tensor
    monkeypatch.setattr(owner, left_out, lambda *_: None)
    trusted_climber(one_hub).finish()
    expected = "side doesn't wait" if left_out == "wait_stream" else "without record_stream"
    assert any(expected in race for race in stream_order.races)
    stream_order.races.clear()


def test_a_buffer_on_the_device_leaves_offloaded_parameters_on_the_host(one_hub):
    model = make_model()
    model.register_buffer("mean", torch.zeros(4, device=BEST_DEVICE))
    model.mean.untyped_storage().is_marked = True
    loop = Climber(one_hub, model)
    assert not loop.site._memory.on_device
    model.mean.fill_(3)
    loop.climb(20)
    weights = loop.finish()
    assert_climbed(one_hub, weights["w"], 20)
    assert weights["mean"].tolist() == [3] * 4


def test_a_merge_that_is_cut_short_sends_nothing_more(one_hub, monkeypatch):
    def fail(state, *_):
        state.kept.fill_(-100)
        raise torch.OutOfMemoryError

    loop = trusted_climber(one_hub)
    monkeypatch.setattr(passes, "merge", fail)
    with pytest.raises(torch.OutOfMemoryError):
        step_until(lambda: False, lambda: loop.climb(1))
    with pytest.raises(headwater.HeadwaterError, match="interrupted"):
        loop.climb(1)
    with pytest.raises(headwater.HeadwaterError, match="interrupted"):
        loop.site.leave()
    later = Climber(one_hub)
    later.climb(1)
    assert (later.finish()["w"] > first_weights()).all()


class Waits(TorchDispatchMode):
    """Counts what makes the host wait for a device, on any device."""

    def __init__(self):
        super().__init__()
        self.count = 0

    def __torch_dispatch__(self, operation, types, given=(), named=None):
        is_read = torch.Tag.data_dependent_output in operation.tags
        self.count += is_read or operation is torch.ops.aten.nonzero.default
        return operation(*given, **named or {})


def test_a_round_moves_only_codes_and_a_step_waits_for_nothing(tmp_path, monkeypatch):
    moved, waits, copy = [], Waits(), Bus.copy
    model = on_device(nn.Sequential(*(nn.Linear(256, 256) for _ in range(3))))
    model[0].requires_grad_(False)
    optimizer = torch.optim.AdamW(model.parameters(), fused=True)

    def counted_copy(bus, things, into):
        moved.extend(each.nbytes for each in tree_leaves(things))
        copy(bus, things, into)

    def counted_read(*_):
        waits.count += 1
        return read(*_)

    def step():
        for _ in range(10):
            loss = model(torch.randn(4, 256, device=BEST_DEVICE)).square().mean()
            loss.backward()
            site.report_loss(loss)
        optimizer.step()
        optimizer.zero_grad()

    with LocalRun(tmp_path / "run", "beat = 1000", regions=["north"]) as run:
        site = run.join(headwater.join, model, optimizer)
        step_until(lambda: site._steps == 64, step)
        monkeypatch.setattr(Bus, "copy", counted_copy)
        read, seals = torch.Tensor.cpu, len(site.receipts)
        monkeypatch.setattr(torch.Tensor, "cpu", counted_read)
        with waits:
            step_until(lambda: site._steps == 127, step)  # An audit follows.
        assert waits.count == 0
        seals = len(site.receipts) - seals
    assert seals > 3
    assert 0.6 < sum(moved) / (seals + 2) / (2 * 257 * 256) < 1.3


@needs_cuda
def test_passes_may_be_captured_while_an_update_leaves(one_hub):
    model = nn.ParameterList([torch.zeros(8_000_000, device="cuda")])
    loop, graph = Climber(one_hub, model), torch.cuda.CUDAGraph()
    step_until(lambda: loop.site._memory.on_device._sent, lambda: loop.climb(1))
    with torch.cuda.graph(graph), torch.no_grad():
        time.sleep(0.3)
        total = model[0].sum()
    loop.climb(5)
    graph.replay()
    assert total == model[0].sum()


@pytest.mark.skipif(torch.cuda.device_count() < 2, reason="needs two CUDA devices")
def test_no_context_is_opened_on_another_device(one_hub):
    script = """if True:
        import headwater, time, torch
        model = torch.nn.Linear(4200, 4200, device="cuda:1")
        optimizer = torch.optim.SGD(model.parameters())
        with headwater.join(model, optimizer) as site:
            while len(site.receipts) < 10:
                optimizer.step()
                time.sleep(0.01)
        assert not torch._C._cuda_hasPrimaryContext(0)"""
    output_of(one_hub.python("-c", script))
