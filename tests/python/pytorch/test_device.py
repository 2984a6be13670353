"""Parameters on a device: a CUDA one if there is one, and else the same operations on the CPU."""

import random
import time
from contextlib import suppress
from unittest.mock import Mock

import headwater
import pytest
import torch
from headwater.pytorch.devices import bus, passes
from headwater.pytorch.devices import device as device_module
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
            state = device.site._memory.on_device._packed.state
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


@pytest.mark.parametrize(("due", "later_steps"), [("merge", 1), ("seal", 1), ("seal", 2)])
def test_a_write_that_shows_a_step_late_is_in_no_version(one_hub, due, later_steps, caplog):
    loop = trusted_climber(one_hub, "v", "w")
    steps = climb_until_due(loop, due)
    loop.model["w"].data[40] -= 1
    loop.climb(1)
    message = "'w' was changed outside an optimizer step, so the steps since"
    if later_steps == 2:
        with pytest.raises(headwater.HeadwaterError, match=message):
            loop.climb(1)
    with pytest.raises(headwater.RefusedError):
        loop.finish()
    assert later_steps == 2 or message in caplog.text
    later = Climber(one_hub, make_model("v", "w"))
    assert 0 < later.site.progress.tokens <= steps
    assert_climbed(one_hub, later.model["w"].data, later.site.progress.tokens)


def test_the_samples_of_a_step_on_weights_that_show_late_are_trained_again(one_hub):
    def train(site, loads_at):
        batches = site.batches(headwater.Data("rows", 400), 4)
        while batches.remain():
            for batch in batches:
                if site._steps == loads_at:
                    assert site._edits.readings.is_late
                    model["gate"].data.zero_()  # The step on these weights trains nothing.
                optimizer.zero_grad()
                (-model["cells"][batch].sum() * model["gate"].detach().round()).backward()
                with site.training(batch):
                    optimizer.step()
                time.sleep(0.003)

    model = on_device(nn.ParameterDict({"cells": torch.ones(400), "gate": torch.ones(1)}))
    optimizer = torch.optim.SGD(model.parameters(), RATE)
    site = one_hub.join(headwater.join, model, optimizer)
    with pytest.raises(headwater.HeadwaterError, match="their samples come again"):
        train(site, loads_at=40)
    with suppress(headwater.RefusedError):
        site.leave(PATIENCE_S)
    with one_hub.join(headwater.join, model, optimizer) as site:
        train(site, loads_at=None)
    assert ((exported(one_hub)["cells"] - 1) / RATE).round().tolist() == [1] * 400


@pytest.mark.parametrize("writes", [False, True])
def test_a_merge_in_a_wait_for_data_leaves_the_site_with_the_runs_weights(one_hub, writes):
    """The step before the wait has merged too, and the device has yet to show its look."""
    loop, other = trusted_climber(one_hub), Climber(one_hub)

    def is_due():
        plan = Plan(*loop.site._native.plan())
        return plan.merge and plan.seal and loop.site._edits.readings.is_late

    step_until(is_due, lambda: loop.climb(1), lambda: other.climb(3))
    loop.model["w"].data[:40] += RATE * writes
    loop.climb(1)
    step_until(lambda: Plan(*loop.site._native.plan()).merge, lambda: other.climb(3))
    loop.site._after_wait()
    for each in loop, other:
        each.optimizer.zero_grad()
    if writes:
        with pytest.raises(headwater.HeadwaterError, match="was changed outside"):
            loop.optimizer.step()
        assert (other.finish()["w"] - first_weights()).std() < RATE / 10
    else:
        have_met = lambda: (loop.model["w"].cpu() - other.model["w"]).abs().max() < RATE / 10  # noqa: E731
        step_until(have_met, loop.optimizer.step, other.optimizer.step)


@pytest.mark.parametrize("make", [mixed_model, same_model])
def test_a_comparison_finds_what_the_hosts_would(one_hub, make):
    models = make(1), on_device(make(1))
    memories = [one_hub.join(headwater.join, model)._memory for model in models]
    dice, seen = random.Random(1), set()
    for _ in range(100):
        index, factor = (
            dice.randrange(5),
            1 + dice.choice([-1, 1]) * 2 ** -dice.choice([0, 7, 10, 21]),
        )
        first = dice.randrange(len(models[0][index]))
        places, role, found = slice(first, first + dice.choice([1, 500])), dice.randrange(4), []
        for model, memory in zip(models, memories, strict=True):
            model[index].data[places] *= factor
            tensor = next(each for each in memory.tensors if each.name == str(index))
            free, tables = ([tensor] * (role == each) for each in (0, 1))
            most, moved, at = memory._moves(free, tables).tolist()
            assert not most or memory.tensors[at] is tensor
            found.append((most, moved))
            memory.push()
        assert found[0] == found[1]
        seen.add(most)
    assert seen == set(passes.Move)


def test_a_captured_pass_holds_no_work_of_the_sites(one_hub, monkeypatch):
    """A graph would replay that work, on memory that the site has freed since."""

    def operations():
        with Operations() as queued:
            for _ in range(300):
                model(inputs).sum().backward()
        model.zero_grad()
        return queued.count

    model, inputs = on_device(nn.Linear(4, 4)), torch.ones(4, device=BEST_DEVICE)
    alone = operations()
    Climber(one_hub, model)
    for name in "is_initialized", "is_current_stream_capturing":
        monkeypatch.setattr(bus.cuda, name, lambda: True)
    assert operations() == alone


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


def test_a_reported_loss_may_be_overwritten_before_the_step(one_hub):
    """A CUDA graph reuses its outputs' memory in the next pass."""
    loop, loss = Climber(one_hub, on_device(make_model())), torch.zeros((), device=BEST_DEVICE)
    loop.site._native = Mock(wraps=loop.site._native)
    for value in 1, 2:
        loop.site.report_loss(loss.fill_(value))
    loop.climb(1)
    assert [call.args for call in loop.site._native.report_loss.mock_calls] == [(1,), (2,)]


def test_a_buffer_on_the_device_leaves_offloaded_parameters_on_the_host(one_hub):
    model = make_model()
    model.register_buffer("mean", torch.zeros(4, device=BEST_DEVICE))
    model.mean.untyped_storage().is_marked = True
    loop = Climber(one_hub, model, buffers=["mean"])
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


class Operations(TorchDispatchMode):
    count = 0

    def __torch_dispatch__(self, operation, types, given=(), named=None):
        self.count += 1
        return operation(*given, **named or {})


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
