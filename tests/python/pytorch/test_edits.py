"""Only steps and declared edits are work. Any other write to a parameter is undone."""

from contextlib import ExitStack, nullcontext, suppress
from unittest.mock import Mock

import headwater
import pytest
import torch
from backups import ShapedRun
from headwater.pytorch.model.sampled import spread_over
from known_bug import known_bug
from local_run import LocalRun, step_until
from loops import RATE, Climber, assert_climbed, first_weights, make_model
from torch import nn

UNDECLARED = "was changed outside an optimizer step"
WRITES = {
    "one value": lambda w: w[199, 3].add_(RATE / 8),
    "a row": lambda w: w[199].zero_(),
    "a column": lambda w: w[:, 1].fill_(1),
    "a load": lambda w: w.copy_(w - 3 * RATE),
    "pruning": lambda w: w.mul_(torch.arange(320, device=w.device) % 5 > 0),
    "a clamp": lambda w: w.clamp_(max=3),
    "a slight decay": lambda w: w.mul_(1 - 1e-6),
    "a NaN": lambda w: w[7, 7].fill_(torch.nan),
}


@pytest.mark.parametrize("write", WRITES)
def test_an_undeclared_write_is_named_and_undone_before_any_damage(plain_run, device, write):
    model = nn.ModuleDict({"other": make_model(), "table": nn.Embedding(200, 320)}).to(device)
    weights, loop = model.table.weight.data, Climber(plain_run, model)
    loop.climb(5)
    before = weights.clone()
    WRITES[write](weights)
    for _ in range(2):  # A loop that swallows the error can't go on unseen.
        with pytest.raises(headwater.HeadwaterError, match=f"'table.weight' {UNDECLARED}") as error:
            loop.climb(1)
    assert "edits=['table.weight']" in str(error.value)
    assert torch.allclose(weights, before, atol=RATE / 10)
    assert torch.allclose(loop.finish()["table.weight"], before.cpu(), atol=RATE / 10)


def test_a_write_between_two_optimizers_is_named(plain_run, device):
    model = make_model("critic", "w").to(device)
    both = [torch.optim.SGD([model[name]], RATE) for name in model]
    loop = Climber(plain_run, model, both)
    loop.climb(3, *both)
    loop.climb(1, both[0], after=lambda: model["critic"].clamp_(max=1))
    with pytest.raises(headwater.HeadwaterError, match=f"'critic' {UNDECLARED}"):
        both[1].step()
    assert_climbed(plain_run, loop.finish()["critic"], 3)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("name", ["stepped", "due"])
@pytest.mark.parametrize("write", ["one value", "signs", "swap"])
def test_a_write_to_few_values_between_two_optimizers_is_named(run, device, dtype, name, write):
    first = torch.rand(10_000, 16, generator=torch.Generator().manual_seed(0)).to(dtype)
    model = nn.ParameterDict([(key, first.clone()) for key in ("stepped", "due")]).to(device)
    both = [torch.optim.SGD([each], RATE) for each in model.values()]
    loop = Climber(run, model, both)
    loop.climb(3, *both)
    loop.climb(1, both[0])
    rows = model[name].data
    if write == "one value":
        rows[4321, 5] += 0.5
    else:
        rows[[4321, 4322]] = -rows[[4321, 4322]] if write == "signs" else rows[[4322, 4321]]
    written = rows.clone()
    with pytest.raises(headwater.HeadwaterError, match=f"'{name}' {UNDECLARED}"):
        both[1].step()
    assert (loop.finish()[name] - first).abs().max() < 0.02 < (written.cpu() - first).abs().max()


def test_a_block_holds_the_writes_before_between_and_after_its_optimizers(plain_run, device):
    model = make_model("v", "w").to(device)
    both = [torch.optim.SGD([model[name]], RATE) for name in model]
    loop = Climber(plain_run, model, both)
    for _ in range(20):
        with loop.site.training():
            for optimizer in both:
                model["w"].data.add_(RATE)
                loop.climb(1, optimizer)
            model["w"].data.add_(RATE)
    assert_climbed(plain_run, loop.finish()["w"], 80)


@pytest.mark.parametrize("is_in_block", [False, True])
def test_a_declared_clamp_is_work_however_large_the_first_is(any_run, is_in_block):
    loop = Climber(any_run, edits=[] if is_in_block else ["w"])
    step_until(lambda: loop.site._native.plan()[1])  # The hub already calls for the first step.
    when = "within" if is_in_block else "after"
    loop.climb(150, **{when: lambda: loop.model["w"].clamp_(max=1.25)})
    weights = loop.finish()["w"]
    assert weights.max() < 1.25 + (2 * RATE if any_run.is_plain else 0.25)
    assert weights[0] > 1 + 50 * RATE


def test_a_declared_write_before_the_first_step_is_no_load(plain_run, device, caplog):
    for _ in "a new run", "a restart":
        loop = Climber(plain_run, make_model("v", "w").to(device), edits=["w"])
        loop.model["w"].data.add_(10 * RATE)
        loop.climb(5)
        weights = loop.finish()
    assert_climbed(plain_run, weights["w"], 30)
    assert "replaced" not in caplog.text


@pytest.mark.parametrize("edits", [["w"], ["*"]])
def test_a_load_is_no_work_in_a_declared_parameter_either(plain_run, device, edits):
    def join():
        return Climber(plain_run, make_model("v", "w").to(device), edits=edits)

    loop, old = join(), make_model("v", "w").state_dict()
    loop.climb(20)
    loop.model.load_state_dict(old)
    loop.climb(11)
    loop.finish()
    loop = join()
    for name, each in old.items():
        loop.model[name].data.copy_(each)
    loop.climb(11)
    assert_climbed(plain_run, loop.finish()["w"], 40)


def test_weights_may_be_loaded_and_loaded_back_beside_a_declared_edit(plain_run):
    loop = Climber(plain_run, make_model("v", "w"), edits=["w"])

    def edit_and_evaluate():
        loop.model["w"].add_(RATE)
        own = {name: each.clone() for name, each in loop.model.items()}
        loop.model.load_state_dict(make_model("v", "w").state_dict())
        loop.model.load_state_dict(own)

    loop.climb(10, after=edit_and_evaluate)
    assert_climbed(plain_run, loop.finish()["w"], 19)


def test_edits_must_name_some_tensor(run):
    with pytest.raises(headwater.HeadwaterError, match="edits= has 'v', which names none"):
        Climber(run, edits=["v"])


@pytest.mark.parametrize("kind", [nn.Embedding, nn.EmbeddingBag])
def test_a_table_with_max_norm_trains_as_it_does_alone_with_no_word(plain_run, device, kind):
    def train(table, optimizer):
        rows = torch.randint(200, (30, 4, 8), generator=torch.Generator().manual_seed(0))
        for batch in rows.to(device):
            optimizer.zero_grad()
            table(batch).sum().backward()
            optimizer.step()

    joined, alone = (kind(200, 16, max_norm=1).to(device) for _ in range(2))
    alone.load_state_dict(joined.state_dict())
    loop = Climber(plain_run, joined)
    train(joined, loop.optimizer)
    train(alone, torch.optim.SGD(alone.parameters(), RATE))
    joined.weight.data[3] = 5  # No forward pass makes a row larger.
    with pytest.raises(headwater.HeadwaterError, match=UNDECLARED):
        train(joined, loop.optimizer)
    assert torch.allclose(loop.finish()["weight"], alone.weight.cpu(), atol=0.02)


@pytest.mark.parametrize("way", ["buffers", "edits", "block", None])
def test_a_target_network_that_is_loaded_from_the_trained_one_must_be_declared(plain_run, way):
    model = nn.ModuleDict({"online": make_model(), "target": make_model()})
    options = {way: ["target"]} if way in ("buffers", "edits") else {}
    loop = Climber(plain_run, model, torch.optim.SGD(model.online.parameters(), RATE), **options)
    loop.climb(19)
    when = "within" if way == "block" else "after"
    loop.climb(1, **{when: lambda: model.target.load_state_dict(model.online.state_dict())})
    if way:
        loop.climb(20)
    else:
        with pytest.raises(headwater.HeadwaterError, match=r"buffers=\['target.w'\]"):
            loop.climb(1)
    weights = loop.finish()
    assert_climbed(plain_run, weights["online.w"], 40 if way else 20)
    assert_climbed(plain_run, weights["target.w"], 20 if way else 0)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16], ids=str)
def test_the_rounding_of_a_way_there_and_back_is_undone(plain_run, device, dtype):
    model = nn.ParameterDict({"w": torch.randn(4000) / 20}).to(device, dtype)
    weights, loop = model["w"].data, Climber(plain_run, model, torch.optim.SGD([model["w"]], 0))
    first = weights.clone()
    for _ in range(20):
        way = torch.randn_like(weights) / 100
        weights.add_(way).sub_(way)
        assert not torch.equal(weights, first)
        loop.climb(1)
        assert torch.equal(weights, first)
    assert loop.site._steps == 20


@pytest.mark.parametrize("is_fused", [False, True])
def test_a_block_whose_step_was_skipped_changes_nothing(plain_run, device, is_fused, caplog):
    model, scaler = make_model().to(device), torch.amp.GradScaler(device)
    loop = Climber(plain_run, model, torch.optim.SGD(model.parameters(), RATE, fused=is_fused))
    for step in range(30):
        loop.optimizer.zero_grad()
        scaler.scale(-model["w"].sum() * (torch.inf if step % 10 == 5 else 1)).backward()
        with loop.site.training():
            scaler.step(loop.optimizer)
            model["w"].data.add_(RATE)
        scaler.update()
    assert_climbed(plain_run, loop.finish()["w"], 2 * 27)
    assert caplog.text.count("in which no optimizer trained") == 1


def test_blocks_may_begin_and_end_in_a_closure_that_is_called_many_times(plain_run):
    """Lightning's do. L-BFGS has moved the weights by its second call."""
    model = make_model()
    loop = Climber(plain_run, model, torch.optim.LBFGS(model.parameters(), 0.1, max_iter=4))

    def closure():
        loop.optimizer.zero_grad()
        (loss := model["w"].square().sum()).backward()
        block.close()
        block.enter_context(loop.site.training())
        return loss

    for _ in range(3):
        with ExitStack() as block:
            loop.optimizer.step(closure)
    assert loop.site._steps == 3
    assert (model["w"] < 0.5 * first_weights()).all()
    assert torch.allclose(loop.finish()["w"], model["w"], atol=0.01)


@pytest.mark.parametrize("way", ["block", "block through data", "editing", "edits"])
def test_the_site_states_the_size_of_each_declared_edit(plain_run, device, way, monkeypatch):
    model = nn.ParameterDict({"v": torch.ones(64), "w": torch.ones(200, 400)}).to(device)
    still = torch.optim.SGD(model.parameters(), 0)
    loop = Climber(plain_run, model, still, edits=["w"] if way == "edits" else [])
    take = loop.site._edits.take_edit_norm
    monkeypatch.setattr(loop.site._edits, "take_edit_norm", lambda: 0)
    loop.climb(3, within=lambda: None)
    assert take() == 0
    if way == "editing":
        with loop.site.editing():
            model["w"].data[199] += 0.5
    elif way == "block through data":
        loop.climb(1, within=lambda: model["v"].data.add_(1.25))
    else:
        loop.climb(
            1, **{"within" if way == "block" else "after": lambda: model["w"][199].add_(0.5)}
        )
    loop.climb(1)
    assert take() == pytest.approx(10, rel=1e-3)


@pytest.mark.parametrize("way", ["block", "block through data", "edits", "max_norm"])
def test_hubs_take_a_declared_edit_of_one_row_that_is_far_larger_than_a_step(run, way, monkeypatch):
    monkeypatch.delenv("HEADWATER_LARGEST_STEP", raising=False)
    table = nn.Embedding(5000, 8, max_norm=0.1 if way == "max_norm" else None)
    optimizer = torch.optim.Adam(table.parameters(), 1e-5)
    loop = Climber(run, table, optimizer, edits=["weight"] * (way == "edits"))
    when, edit = {
        "block": ("within", lambda: table.weight[100].fill_(5)),
        "block through data": ("within", lambda: table.weight.data[100].fill_(5)),
        "edits": ("after", lambda: table.weight.data[100].fill_(5)),
        "max_norm": ("after", lambda: table(torch.tensor([100]))),
    }[way]
    loop.climb(10)
    loop.climb(1, **{when: edit})
    loop.climb(1)
    with suppress(headwater.RefusedError):
        loop.finish()
    with known_bug("nothing shows that write") if way == "block through data" else nullcontext():
        assert {each.verdict for each in loop.site.receipts} == {"applied"}


@pytest.mark.parametrize("names", ["w", "wv"])
def test_a_large_edit_now_and_then_is_work_if_the_loop_says_so(plain_run, device, names):
    """As QK-clip scales some heads. On a device, the edits come while the loop is trusted."""
    loop = Climber(plain_run, make_model("w", "v").to(device))
    for _ in range(4):
        loop.climb(12)
        with loop.site.editing(), torch.no_grad():
            for name in names:
                loop.model[name].sub_(8 * RATE)
    loop.climb(1)
    weights = loop.finish()
    for name in "wv":
        assert_climbed(plain_run, weights[name], 49 - 32 * (name in names))


@pytest.mark.parametrize("is_sealed", [False, True])
def test_an_edit_after_the_last_step_is_sent(plain_run, device, is_sealed):
    loop = Climber(plain_run, make_model().to(device))
    loop.climb(20)
    if is_sealed:
        loop.climb_until_sealed()
    else:
        loop.site._native = Mock(wraps=loop.site._native)
        loop.site._native.plan.return_value = False, False, 0
        loop.climb(1)
    with loop.site.editing(), torch.no_grad():
        loop.model["w"].sub_(8 * RATE)
    assert_climbed(plain_run, loop.finish()["w"], loop.site._steps - 8)


def test_an_edit_after_the_last_step_counts_as_no_step(plain_run):
    loop = Climber(plain_run)
    loop.climb_until_sealed()
    with loop.site.editing(), torch.no_grad():
        loop.model["w"].sub_(RATE)
    loop.finish()
    counted = Climber(plain_run).site.progress.tokens
    with known_bug("the library sends only work that has a step"):
        assert counted == loop.site._steps


def test_leave_says_that_an_edit_with_no_step_is_not_sent(run):
    loop = Climber(run)
    with loop.site.editing(), torch.no_grad():
        loop.model["w"].sub_(8 * RATE)
    with pytest.raises(headwater.RefusedError, match=r"edit in site.editing\(\) is in no version"):
        loop.finish()


def test_an_editing_block_may_lie_in_another(plain_run):
    loop = Climber(plain_run)
    loop.climb(10)
    with loop.site.editing():
        loop.model["w"].data.add_(100 * RATE)
        with loop.site.editing():
            loop.model["w"].data.add_(100 * RATE)
    loop.climb(10)
    assert_climbed(plain_run, loop.finish()["w"], 220)


def test_a_model_that_was_pruned_before_joining_is_exported_with_exact_zeros(tmp_path, device):
    mask = (torch.arange(256) % 5 == 0).to(device)
    with LocalRun(tmp_path / "run", "") as run:
        models = [nn.ParameterDict({"w": first_weights().to(device) * mask}) for _ in range(2)]
        loops = [Climber(run, x, region=at) for x, at in zip(models, run.addresses, strict=True)]

        def step():
            for loop in loops:
                loop.climb(1, within=lambda model=loop.model: model["w"].mul_(mask))

        step_until(lambda: loops[0].site.version.number > 4 and loops[0].site._steps > 40, step)
        weights = [loop.finish()["w"] for loop in loops][-1]
    assert not weights[~mask.cpu()].any()
    assert (weights - first_weights())[mask.cpu()].min() > 10 * RATE


@pytest.mark.parametrize("edit", ["other", "revive", "scale", "grow"])
def test_a_last_edit_lets_no_step_through_a_mask(plain_run, device, edit):
    mask, model = (torch.arange(256) % 5 == 0).to(device), make_model("w", "v").to(device)
    model["w"].data.mul_(mask)
    loop = Climber(plain_run, model)

    def edit_twice():
        for _ in range(2):
            with loop.site.editing():
                model["v"].add_(RATE)
                model["w"].mul_({"scale": 0.999, "grow": 1.001}.get(edit, 1))
                if edit == "revive" and loop.site._steps == 20:
                    model["w"][1], mask[1] = 0.5, True

    loop.climb(20, within=lambda: model["w"].mul_(mask), after=edit_twice)
    weights = loop.finish()
    assert_climbed(plain_run, weights["v"], 60)
    assert weights["w"][1] == pytest.approx(0.5 * (edit == "revive"), abs=0.01)
    assert not weights["w"][~mask.cpu()].any()


def test_a_mask_outside_the_block_is_refused_before_anything_is_sent(plain_run, device):
    mask = (torch.arange(256) % 5 == 0).to(device)
    loop = Climber(plain_run, nn.ParameterDict({"w": first_weights().to(device) * mask}))
    step_until(lambda: loop.site._native.plan()[1])  # The hub already calls for the first step.
    with pytest.raises(headwater.HeadwaterError, match=UNDECLARED), loop.site:
        loop.climb(2, after=lambda: loop.model["w"].mul_(mask))
    later = Climber(plain_run)
    later.climb(1, within=lambda: later.model["w"].mul_(mask.cpu()))
    assert later.site.first_step == 0
    assert not later.finish()["w"][~mask.cpu()].any()


def test_steps_that_move_nothing_let_none_through_a_mask(run):
    mask = torch.arange(256) % 5 == 0
    loop = Climber(run, nn.ParameterDict({"w": first_weights() * mask}))
    for step in range(90):
        loop.optimizer.param_groups[0]["lr"] = RATE * (step > 20 and step % 3 != 0)
        loop.climb(1, within=lambda: loop.model["w"].mul_(mask))
    assert not loop.finish()["w"][~mask].any()


@pytest.mark.parametrize("idle_steps", [0, 3])
def test_a_mask_that_no_sample_meets_leaves_exact_zeros_too(plain_run, device, idle_steps):
    mask = torch.ones(64, 64, device=device)
    mask[0, 1:4] = 0
    assert spread_over(mask).all()
    loop = Climber(plain_run, nn.ParameterDict({"w": mask.clone()}))
    for step in range(40):
        loop.optimizer.param_groups[0]["lr"] = RATE * (step >= idle_steps)
        loop.climb(1, within=lambda: loop.model["w"].mul_(mask))
    weights = loop.finish()["w"]
    assert not weights[0, 1:4].any()
    assert weights[1].min() > 1 + 30 * RATE


def test_a_mask_that_begins_after_joining_comes_near_zero_in_the_export(tmp_path):
    mask = torch.arange(256) % 5 == 0
    with LocalRun(tmp_path / "run", "", regions=["north"]) as run:
        loop = Climber(run)
        step_until(
            lambda: loop.site.version.number >= 80,  # Versions, not steps, settle the jump to zero.
            lambda: loop.climb(1, within=lambda: loop.model["w"].mul_(mask)),
        )
        weights = abs(loop.finish()["w"])
        assert weights[~mask].max() < 0.01 * weights[mask].min()


def test_a_mask_that_begins_after_joining_is_exact_in_a_short_lossless_run(tmp_path):
    mask = torch.arange(256) % 5 == 0
    with ShapedRun(tmp_path / "run", "wan_bits = 32\nlan_bits = 32\nbeat = 0.1") as run:
        loop = Climber(run)
        step_until(
            lambda: loop.site.version.number >= 4,
            lambda: loop.climb(10, within=lambda: loop.model["w"].mul_(mask)),
        )
        weights = abs(loop.finish()["w"])
        assert weights[~mask].max() < 0.01 * weights[mask].min()
