"""Buffers stay valid at the sites and in exports."""

import copy

import headwater
import pytest
import torch
from local_run import LocalRun, headwater_command, step_until
from loops import RATE, Climber, exported, make_model
from torch import nn
from torch.ao import quantization
from torch.nn.utils import prune


def holding(**buffers):
    model = make_model()
    for name, buffer in buffers.items():
        model.register_buffer(name, buffer)
    return model


def keeping(run, region="north", **buffers):
    """A loop that says that it changes those."""
    return Climber(run, holding(**buffers), buffers=list(buffers), region=region)


def tables(seed):
    generator = torch.Generator().manual_seed(seed)
    noise = torch.randint(256, (512,), dtype=torch.uint8, generator=generator)
    integers = ["int64", "int32", "int16", "int8", "uint8", "float8_e4m3fn", "float8_e5m2"]
    found = {name: noise.clone().view(getattr(torch, name)) for name in integers}
    for name in ("float64", "float32", "bfloat16", "float16"):
        values = torch.randn(64, dtype=torch.float64, generator=generator)
        values[seed : seed + 3] = torch.tensor([torch.inf, -torch.inf, -0.0])
        found[f"{name}s"] = values.to(getattr(torch, name))
    return found | {"flags": noise > 127}


def assert_same_bits(found, expected):
    for name, table in expected.items():
        assert (found[name].dtype, found[name].shape) == (table.dtype, table.shape)
        assert torch.equal(found[name].view(torch.uint8), table.view(torch.uint8)), name


def test_constants_of_every_type_come_back_bit_for_bit(any_run, tmp_path):
    loops = [Climber(any_run, holding(**tables(seed))) for seed in (0, 1)]
    step_until(lambda: loops[1].site.version.number >= 3, *(lambda x=x: x.climb(1) for x in loops))
    for loop in loops:
        assert_same_bits(loop.model.state_dict(), tables(0))
    assert_same_bits(loops[0].finish(), tables(0))
    with LocalRun(tmp_path / "second", start_from=any_run.export(), regions=["north"]) as second:
        assert_same_bits(Climber(second, holding(**tables(2))).model.state_dict(), tables(0))


def test_small_variances_are_exported_as_the_sites_have_them(any_run):
    norms = [nn.BatchNorm1d(32, momentum=0.3) for _ in range(3)]
    loops = [Climber(any_run, norm) for norm in norms]
    for step in range(80):
        for loop in loops:
            loop.model(torch.randn(1024, 32) * 0.03)
            loop.climb(1)
        assert step % 8 or exported(any_run)["running_var"].min() >= 0
    for loop in loops:
        weights = loop.finish()
    assert weights["running_var"].tolist() == pytest.approx([0.03**2] * 32, rel=0.3)
    assert 40 < weights["num_batches_tracked"] < 160


def test_a_buffer_keeps_its_sign_whatever_its_name(run):
    loop = Climber(run, holding(running_var=torch.ones(4)))
    loop.model.running_var -= 1.25
    loop.climb(1)
    assert loop.finish()["running_var"].tolist() == [-0.25] * 4


def test_positions_stay_the_loops_own_and_counters_reach_the_export(any_run):
    def start():
        loop = keeping(any_run, position=torch.tensor(0), count=torch.tensor(0).int())
        return loop, [int(loop.model.position)]

    def step(loop, positions):
        loop.model.position = (loop.model.position + 8) % 64
        loop.model.count += 1
        loop.climb(1)
        positions.append(int(loop.model.position))

    loops = [start()]
    for steps in (21, 40):
        for _ in range(steps):
            for each in loops:
                step(*each)
        loops.append(start())
    for loop, positions in loops:
        assert positions[0] % 8 == 0  # A late site begins at another's.
        assert positions == [(positions[0] + 8 * index) % 64 for index in range(len(positions))]
        weights = loop.finish()
    assert weights["position"] % 8 == 0
    assert 40 <= weights["count"] <= 70


def test_a_widened_buffer_that_outgrows_its_first_type_is_named(run):
    loop = Climber(run, holding(total=torch.zeros((), dtype=torch.float16)))
    loop.model.total = torch.tensor(1e5)
    with pytest.raises(headwater.HeadwaterError, match=r"'total' was torch\.float16 at joining"):
        loop.climb(1)


def test_a_float_count_may_begin_with_zeros_and_ones(run):
    loop = keeping(run, counts=torch.zeros(100))
    pass_versions(loop)
    good = str(loop.site.version.number)
    headwater_command("pin", run.folder, good)
    loop.model.counts[:5] += 1
    pass_versions(loop)
    headwater_command("restore", run.folder, good)
    step_until(lambda: loop.site.progress.restored_at, lambda: loop.climb(1))
    for labels in ([1, 2], [3], [2, 4]):
        loop.model.counts[labels] += 1
        loop.climb(1)
    assert loop.finish()["counts"][:6].tolist() == [0, 1, 2, 1, 1, 0]


@pytest.mark.parametrize("declared", [{"late": None}, {}])
def test_a_saved_buffer_that_comes_late_is_named_at_once(run, declared):
    loop = Climber(run, holding(**declared))
    loop.climb(5)
    loop.model.register_buffer("cache", torch.ones(4), persistent=False)
    loop.climb(1)
    loop.model.register_buffer("late", torch.ones(4))
    with pytest.raises(headwater.HeadwaterError, match="'late' was added after joining"):
        loop.climb(1)


def test_a_local_buffer_is_left_alone(any_run):
    loops = [Climber(any_run, holding(queue=torch.ones(n)), local=["queue"]) for n in (3, 5)]
    loops[1].model.queue = torch.zeros(9)
    loops[1].climb(5)
    assert set(loops[1].finish()) == {"w"}


def test_a_boolean_mask_may_change_only_if_the_loop_says_that_it_is_a_buffer(run):
    model = holding(mask=torch.ones(4, dtype=torch.bool), flag=torch.tensor(False))
    loop = Climber(run, model, buffers=["flag"])
    loop.model.flag.fill_(True)
    loop.climb(3)
    loop.model.mask[1] = False
    with pytest.raises(headwater.HeadwaterError, match="changed the buffer 'mask'"):
        loop.climb(1)
    assert loop.finish()["mask"].all()
    loop = Climber(run, loop.model, buffers=["mask"])
    loop.model.mask[1] = False
    loop.climb(1)
    assert loop.finish()["mask"].tolist() == [True, False, True, True]


def test_a_buffer_that_is_resized_is_named(any_run):
    loop = Climber(any_run, holding(scale=torch.ones(1)))
    loop.model.scale.resize_(16)
    with pytest.raises(headwater.HeadwaterError, match=r"'scale' was resized from \[1\] to \[16\]"):
        loop.climb(1)


def test_a_site_rejoins_from_a_checkpoint_in_which_a_buffer_has_become_finite(any_run):
    loop = keeping(any_run, least=torch.tensor(torch.inf))
    loop.climb(10, after=lambda: loop.model.least.clamp_(max=-2))
    assert loop.finish()["least"].item() == pytest.approx(-2, rel=0.2)
    again = keeping(any_run, least=torch.tensor(-9.0))
    assert again.model.least.item() == pytest.approx(-2, rel=0.2)


def test_first_weights_that_are_not_finite_are_named(any_run):
    model = make_model("fine", "never_loaded")
    model["never_loaded"].data[200] = torch.nan
    with pytest.raises(headwater.RefusedError, match='"never_loaded" isn\'t finite'):
        Climber(any_run, model)


@pytest.mark.parametrize("bits", [1.2, 4])
def test_slow_tensors_arrive_and_idle_values_stay_between_regions(tmp_path, bits):
    model = nn.ParameterList(torch.ones(*shape) for shape in [(20, 50), (100,)] * 4)
    optimizer = torch.optim.SGD(model.parameters(), RATE)
    with LocalRun(tmp_path / "run", f"wan_bits = {bits}") as run:
        loop = Climber(run, model, optimizer)

        def step():
            for fast, slow in zip(model[::2], model[1::2], strict=True):
                fast.grad = 1000 * torch.randn(20, 50) * (torch.arange(50) % 2)
                slow.grad = -torch.ones(100)
            optimizer.step()

        step_until(lambda: loop.site._steps >= 150 and loop.site.version.number >= 10, step)
        weights = loop.finish()
    for index in range(0, 8, 2):
        assert weights[str(index)][:, ::2].eq(1).all()
        assert weights[str(index + 1)].mean() - 1 > 0.5 * RATE * loop.site._steps


def test_a_counter_that_jumps_and_a_long_queues_position_reach_the_export(any_run):
    model = holding(position=torch.tensor(0), queue=torch.zeros(1000, 2), seen=torch.tensor(0))
    loop = Climber(any_run, model, buffers=["position", "seen"])
    loop.climb(100, after=lambda: (model.position.add_(8), model.seen.add_(4096)))
    weights = loop.finish()
    assert weights["position"] == 99 * 8
    assert weights["seen"] == 99 * 4096


@pytest.mark.filterwarnings("ignore")
def test_observers_that_take_their_size_in_the_first_pass_are_exported_at_that_size(any_run):
    model = nn.Sequential(nn.Linear(16, 8))
    model.qconfig = quantization.get_default_qat_qconfig("x86")
    loop = Climber(any_run, quantization.prepare_qat(model))
    loop.climb(20, after=lambda: loop.model(torch.randn(4, 16)))
    weights, own = loop.finish(), loop.model.state_dict()
    assert {key: weights[key].shape for key in own} == {key: own[key].shape for key in own}
    scale = "0.weight_fake_quant.scale"
    assert weights[scale].tolist() == pytest.approx(own[scale].tolist(), rel=0.05)


def test_a_position_that_goes_round_is_exported_as_its_only_site_left_it(run):
    loop = keeping(run, position=torch.tensor(0))
    loop.climb(11, after=lambda: loop.model.position.add_(8).remainder_(64))
    loop.climb(1)
    assert loop.finish()["position"] == loop.model.position == 24


def pass_versions(loop, after=lambda: None):
    version = loop.site.version.number
    step_until(lambda: loop.site.version.number > version + 3, lambda: loop.climb(1, after=after))


def test_a_site_and_its_export_have_the_same_table_after_a_refused_update(run):
    loop = keeping(run, table=torch.zeros(2, dtype=torch.int64))
    loop.model.table[0] = 1
    loop.model["w"].grad = torch.full((256,), torch.nan)
    loop.optimizer.step()
    step_until(lambda: loop.model["w"].isfinite().all(), lambda: loop.climb(1))
    loop.model.table[1] = 2
    pass_versions(loop)
    assert loop.finish()["table"].tolist() == loop.model.table.tolist() == [0, 2]


def test_a_restore_reaches_a_table_that_the_loop_has_changed(run):
    loop = Climber(run, holding(active=torch.ones(4, dtype=torch.bool)), buffers=["active"])
    pass_versions(loop)
    good = str(loop.site.version.number)
    headwater_command("pin", run.folder, good)
    loop.model.active[1:] = False
    pass_versions(loop)
    headwater_command("restore", run.folder, good)
    step_until(lambda: loop.site.progress.restored_at, lambda: loop.climb(1))
    pass_versions(loop)
    assert loop.model.active.all()
    assert loop.finish()["active"].all()


def test_a_restore_brings_back_a_buffers_first_infinity(run):
    loop = keeping(run, least=torch.tensor(torch.inf))
    pass_versions(loop)
    good = str(loop.site.version.number)
    headwater_command("pin", run.folder, good)
    loop.model.least.fill_(3)
    pass_versions(loop)
    headwater_command("restore", run.folder, good)

    def step():
        loop.climb(1)
        assert loop.model.least.item() in (3, torch.inf)

    step_until(lambda: loop.site.progress.restored_at, step)
    pass_versions(loop)
    assert loop.finish()["least"] == loop.model.least == torch.inf


def test_a_count_may_change_its_type_while_the_first_one_holds_its_values(run):
    Climber(run, holding(count=torch.zeros(2, dtype=torch.int32)))  # It gives the run its type.
    loop = keeping(run, count=torch.zeros(2, dtype=torch.int32))
    for _ in range(20):
        loop.model.count = loop.model.count + torch.tensor([1, 2])
        loop.climb(1)
    loop.model.count = loop.model.count + 0.5
    with pytest.raises(headwater.HeadwaterError, match=r"'count' was torch\.int32 at joining"):
        loop.climb(1)
    assert loop.finish()["count"].tolist() == [20, 40]


def test_a_buffer_that_the_loop_widens_is_not_rounded_by_merges(run):
    loop = keeping(run, bias=torch.ones(4, dtype=torch.bfloat16))
    loop.model.bias = loop.model.bias.float()
    pass_versions(loop, after=lambda: loop.model.bias.add_(2**-12))
    expected = 1 + loop.site._steps * 2**-12
    assert loop.model.bias.tolist() == [expected] * 4
    assert loop.finish()["bias"].tolist() == pytest.approx([expected] * 4, rel=2**-7)


def test_a_load_never_rewinds_a_count_that_the_loop_keeps(run):
    loop = keeping(run, count=torch.tensor(0))
    saved = copy.deepcopy(loop.model.state_dict())
    step_until(
        lambda: loop.site.version.number > 2 and loop.model.count > 20,
        lambda: (loop.model.count.add_(1), loop.climb(1)),
    )
    count = loop.model.count.item()
    loop.model.load_state_dict(saved)
    loop.climb(3)
    assert loop.finish()["count"] == loop.model.count == count


@pytest.mark.parametrize("first", [0, 2**24 + 1])
def test_a_named_count_begins_exactly_and_sites_take_the_runs_type(run, first):
    for count in (first, 2**40 + 1, 5):
        loop = Climber(run, holding(count=torch.tensor(count)), buffers=["count"])
        assert loop.model.count == first
    loop.climb(1)
    assert loop.finish()["count"] == first


def test_a_named_count_that_begins_small_stays_exact(any_run):
    loop = Climber(any_run, holding(count=torch.tensor(0)), buffers=["count"])
    pass_versions(loop, after=lambda: loop.model.count.add_(10**12 + 1))
    loop.climb(1)
    count = (loop.site._steps - 1) * (10**12 + 1)
    assert loop.finish()["count"] == loop.model.count == count


def test_a_lone_writers_values_stay_exact_however_they_jump(any_run):
    generator = torch.Generator().manual_seed(0)

    def draw():
        powers = torch.randint(-9, 10, (64,), generator=generator)
        return torch.randn(64, generator=generator) * 10.0**powers

    loop = keeping(any_run, x=draw())

    def step():
        loop.model.x.copy_(written := draw())
        loop.climb(1)
        assert torch.equal(loop.model.x, written)

    step_until(lambda: loop.site.version.number > 8, step)
    assert torch.equal(loop.finish()["x"], loop.model.x)


def test_a_table_has_no_holes_after_its_hub_has_crashed(voting_run):
    loop = keeping(voting_run, rows=torch.zeros(20_000, dtype=torch.int32))

    def fill():
        loop.model.rows[loop.site._steps % 20_000] = 1

    pass_versions(loop, after=fill)
    voting_run.crash()
    voting_run.start()
    pass_versions(loop, after=fill)
    steps = loop.site._steps
    pass_versions(loop)
    assert loop.finish()["rows"].sum() == loop.model.rows.sum() == min(steps, 20_000)


@pytest.mark.parametrize("may_be_stale", [False, True])
def test_a_restarted_hub_that_is_behind_takes_back_none_of_a_sites_counts(tmp_path, may_be_stale):
    run = LocalRun(tmp_path / "run", "beat = 0.1", regions=["north", "east", "west"])
    if not may_be_stale:
        file = run.folder / "cluster.toml"
        promise = "[promises]\nmax_staleness = 200\n"
        file.write_text(file.read_text().replace("[promises]\n", promise))
    made, generator = torch.zeros(400), torch.Generator().manual_seed(0)
    resets, snapshots = [], [made.clone()]

    def count():
        picked = torch.randperm(400, generator=generator)[:20]
        for counts in (made, loop.model.ints, loop.model.floats):
            counts[picked] += 1
        snapshots.append(made.clone())
        loop.climb(1)
        if not made.equal(loop.model.floats):
            # A hub that is slow to start makes an update too old, and its site takes the run's.
            assert may_be_stale
            resets.append(loop.site.version)
            refusals = [r.refusal for r in loop.site.receipts if r.verdict == "refused_update"]
            assert len(resets) <= len(refusals) and "stale" in refusals[0]
            made.copy_(loop.model.floats)
            assert any(made.equal(snapshot) for snapshot in snapshots)
        assert made.equal(loop.model.ints.float())

    def pass_together(watched, versions):
        goal = other.site.version.number + versions
        step_until(lambda: watched.site.version.number > goal, count, lambda: other.climb(1))

    def is_applied_after(update):
        return any(r.verdict == "applied" and r.last_update > update for r in loop.site.receipts)

    with run.served_apart() as hubs:
        loop, other = (
            keeping(run, region, ints=made.long(), floats=made.clone())
            for region in ("north", "east")
        )
        for _ in range(6):
            pass_together(loop, 5)
            hubs["north"].kill()
            hubs["north"].wait()
            pass_together(other, 5)
            run.serve("north")
        pass_together(loop, 5)
        # If the hub was slow to start, the open work is stale, and `leave` would fail.
        answered = loop.site.receipts[-1].last_update
        step_until(lambda: is_applied_after(answered + 1), count, lambda: other.climb(1))
        other.finish()
        count()
        weights = loop.finish()
    assert made.equal(weights["ints"].float()) and made.equal(weights["floats"])


@pytest.mark.parametrize("is_averaged", [False, True])
def test_a_codebook_that_is_filled_once_survives_a_crash_with_its_flag(tmp_path, is_averaged):
    with LocalRun(tmp_path / "run", "beat = 2", regions=["north"]) as run:
        loop = keeping(run, codebook=torch.zeros(8), filled=torch.tensor(False))

        def step():
            loop.climb(1)
            loop.model.codebook.add_(is_averaged * 2**-20)
            assert loop.model.codebook.min() >= 5

        step_until(lambda: loop.site.version.number > 0, lambda: loop.climb(1))
        loop.model.codebook.fill_(5)
        loop.model.filled.fill_(True)
        receipts = len(loop.site.receipts)
        step_until(lambda: len(loop.site.receipts) > receipts + 3, step)
        run.crash()
        run.start()
        version = loop.site.version.number
        step_until(lambda: loop.site.version.number > version + 1, step)
        weights = loop.finish()
    assert weights["filled"]
    assert weights["codebook"].tolist() == pytest.approx([5] * 8, abs=0.1)


@pytest.mark.parametrize("by_copy", [False, True])
def test_a_module_in_buffers_may_be_renewed_under_inference_mode(run, by_copy):
    model = nn.ModuleDict({"online": nn.Linear(8, 8), "target": nn.Linear(8, 8)})
    model.target.requires_grad_(False)
    loop = Climber(run, model, torch.optim.SGD(model.online.parameters(), RATE), buffers=["target"])
    with torch.inference_mode():
        model["target"] = copy.deepcopy(model.target) if by_copy else model.target
        model.target.bias.data = torch.ones(8)
    pass_versions(loop)
    assert loop.finish()["target.bias"].eq(1).all()


def test_a_module_in_buffers_may_be_replaced_by_a_copy(run):
    model = nn.ModuleDict({"online": nn.Linear(8, 8), "target": nn.Linear(8, 8)})
    loop = Climber(run, model, torch.optim.SGD(model.online.parameters(), RATE), buffers=["target"])
    loop.climb(17)
    model["target"] = copy.deepcopy(model.online)
    loop.climb(2)
    model.target.bias = nn.Parameter(torch.ones(8))
    loop.climb(2)
    assert_same_bits(loop.finish(), model.target.state_dict(prefix="target."))


def test_a_buffer_may_be_assigned_a_tensor_that_takes_no_write(run):
    loop = keeping(run, best=torch.zeros(()), level=torch.zeros(4))
    with torch.inference_mode():
        loop.model.best = loop.model.best + 2
    loop.model.level = torch.tensor(3.0).expand(4)
    pass_versions(loop)
    weights = loop.finish()
    assert (weights["best"], weights["level"].tolist()) == (2, [3] * 4)


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_buffer_of_one_value_may_have_a_stride(run, is_saved):
    model = make_model()
    model.register_buffer("x", torch.ones(1, 4)[:, 0], persistent=is_saved)
    loop = Climber(run, model, buffers=["x"] * is_saved)
    model.x += 2
    pass_versions(loop)
    assert loop.finish().get("x", model.x) == 3


def test_a_float64_buffer_keeps_its_digits_far_from_its_first_value(any_run):
    loop = keeping(any_run, best=torch.tensor(1e9, dtype=torch.float64))
    for value in (20, 1 / 3):
        loop.model.best.fill_(value)
        version = loop.site.version.number
        step_until(lambda v=version: loop.site.version.number > v + 3, lambda: loop.climb(1))
        assert loop.model.best.item() == pytest.approx(value, rel=1e-13)
    assert loop.finish()["best"].item() == pytest.approx(1 / 3, rel=1e-13)


@pytest.mark.parametrize("region", ["north", "south"])
@pytest.mark.parametrize("dtype", [torch.float64, torch.int64])
def test_a_wide_buffer_of_two_writers_stays_within_their_values(run, dtype, region):
    """The nearest fp32 to 1e9 + 31 is 1e9, and to 1e9 + 33 it is 1e9 + 64."""
    firsts = [torch.tensor(10**9 + low, dtype=dtype) for low in (30, 33)]
    loops = [
        Climber(run, holding(x=first.clone()), buffers=["x"], region=where)
        for first, where in zip(firsts, ["north", region], strict=True)
    ]
    seen = []

    def step():
        for loop, first in zip(loops, firsts, strict=True):
            loop.model.x.copy_(first + (2 * torch.rand(())).to(dtype))
            loop.climb(1)
            seen.append(loop.model.x.item() - 1e9)

    step_until(lambda: loops[0].site.version.number >= 12, step)
    seen += [loop.finish()["x"].item() - 1e9 for loop in loops]
    assert 29.99 <= min(seen) <= max(seen) <= 35.01


def test_torchs_own_statistics_need_no_name_but_a_mask_on_its_layer_does(run):
    layers = [nn.Linear(8, 8) for _ in range(3)]
    norms = nn.BatchNorm1d(8), torch.jit.script(nn.BatchNorm1d(8))
    nn.utils.spectral_norm(layers[0])
    nn.utils.parametrizations.spectral_norm(layers[1])
    prune.identity(layers[2], "weight")
    loop = Climber(run, nn.Sequential(*layers, *norms))
    loop.climb(4, after=lambda: loop.model(torch.randn(4, 8)))
    layers[2].weight_mask[0] = 0
    with pytest.raises(headwater.HeadwaterError, match=r"buffers=\['2.weight_mask'\]"):
        loop.climb(1)


def test_a_router_of_transformers_may_move_its_bias_with_no_name(run):
    from transformers.models.deepseek_v3 import modeling_deepseek_v3 as deepseek

    config = deepseek.DeepseekV3Config(hidden_size=8, n_routed_experts=4)
    router = deepseek.DeepseekV3TopkRouter(config)
    nn.init.normal_(router.weight)
    loop = Climber(run, router)
    loop.climb(4, after=lambda: router.e_score_correction_bias.add_(1))
    assert loop.finish()["e_score_correction_bias"].tolist() == [3] * 4
