"""The run has a model's tensors as its state_dict has them."""

import headwater
import numpy as np
import pytest
import torch
from headwater.pytorch.model.selections import Selection
from known_bug import known_bug
from local_run import PATIENCE_S, LocalRun, step_until
from loops import EXACT
from safetensors.torch import load_file, save_file
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

HEADS, WIDTH = 3, 20


class Fused(nn.Module):
    """Each head has two rows of q, one of k and one of v. `pair` has up and down side by side."""

    def __init__(self):
        super().__init__()
        self.qkv = nn.Parameter(torch.randn(4 * HEADS, WIDTH))
        self.pair = nn.Parameter(torch.randn(5, 2, WIDTH))
        self.padded = nn.Parameter(torch.randn(8, WIDTH))
        self.register_buffer("count", torch.randn(3))
        self.register_state_dict_post_hook(split_on_save)


def split_on_save(_, state, prefix, __):
    heads = state.pop(f"{prefix}qkv").view(HEADS, 4, WIDTH).split([2, 1, 1], 1)
    parts = {name: x.reshape(-1, WIDTH).contiguous() for name, x in zip("qkv", heads, strict=True)}
    parts["up"], parts["down"] = (x.clone() for x in state.pop(f"{prefix}pair").unbind(1))
    parts["words"] = state.pop(f"{prefix}padded")[:7].cpu()
    parts["seen"] = state.pop(f"{prefix}count")
    state.update({prefix + name: part for name, part in parts.items()})


def fused(seed):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(2, 3), checkpoint_wrapper(Fused()))


def unfused(seed):
    model, state = nn.Sequential(nn.Linear(2, 3), nn.Module()), fused(seed).state_dict()
    model[1].register_buffer("seen", state["1.seen"])
    for name in ("q", "k", "v", "up", "down", "words"):
        model[1].register_parameter(name, nn.Parameter(state[f"1.{name}"].clone()))
    return model


def train(run, model, **options):
    """Returns what the model saved after its one step, which moves each value another way."""
    trained = [each for each in model.parameters() if each.requires_grad]
    optimizer = torch.optim.SGD(trained, 2**-6)
    site = run.join(headwater.join, model, optimizer, **options)
    for each in trained:
        each.grad = torch.randn_like(each)
    optimizer.step()
    saved = {name: each.clone() for name, each in model.state_dict().items()}
    site.leave(PATIENCE_S)
    return saved


@pytest.fixture
def exact(tmp_path):
    with LocalRun(tmp_path / "run", EXACT, regions=["north"]) as run:
        yield run


def test_sites_that_fuse_differently_share_a_run_whose_export_they_load(exact, device):
    for seed, make in enumerate([fused, unfused, fused]):
        saved = train(exact, make(seed).to(device))
        torch.testing.assert_close(load_file(exact.export(), device), saved)
    assert (saved["1.q"].cpu() - fused(0).state_dict()["1.q"]).abs().max() < 0.2


def test_a_run_starts_from_a_state_dict(tmp_path):
    save_file(first := fused(0).state_dict(), tmp_path / "first")
    with LocalRun(tmp_path / "run", EXACT, tmp_path / "first", regions=["north"]) as run:
        run.join(headwater.join, model := fused(1))
    torch.testing.assert_close(model.state_dict(), first)


def test_frozen_parts_are_checked_and_exported_as_they_are_saved(tmp_path):
    save_file(first := fused(0).state_dict(), tmp_path / "first")
    right, wrong = fused(0), fused(0)
    wrong[1].qkv.data[2] += 1
    for model in (right, wrong):
        model[1].requires_grad_(False)
    with LocalRun(tmp_path / "run", EXACT, tmp_path / "first", regions=["north"]) as run:
        with pytest.raises(headwater.RefusedError, match=r"frozen tensor '1\.k' differs"):
            train(run, wrong)
        saved = train(run, right)
        torch.testing.assert_close(load_file(run.export()), saved)
    assert torch.equal(saved["1.q"], first["1.q"])


def test_a_reset_leaves_no_nan_in_padding(exact, device):
    model = fused(0).to(device)
    first, optimizer = model[1].padded.detach().clone(), torch.optim.SGD(model.parameters(), 1)
    exact.join(headwater.join, model, optimizer)
    model[1].padded.grad = torch.full_like(first, torch.nan)
    optimizer.step()
    model[1].padded.grad.zero_()
    step_until(lambda: model[1].padded[0].isfinite().all(), optimizer.step)
    first[7] = 0
    assert torch.equal(model[1].padded, first)


def test_a_run_that_has_the_names_of_the_modules_goes_on(exact):
    """So has one that release 0.2 began."""
    earlier, later = fused(0), fused(1)
    earlier[1]._checkpoint_wrapped_module._state_dict_hooks.clear()
    first = train(exact, earlier)
    train(exact, later)
    torch.testing.assert_close(found := load_file(exact.export())["1.qkv"], later[1].qkv.data)
    assert 0 < (found - first["1.qkv"]).abs().max() < 0.1


def test_a_refusal_names_the_difference_under_each_naming(exact):
    train(exact, nn.Linear(2, 3))
    with pytest.raises(headwater.RefusedError, match="differs at tensor 0"):
        train(exact, fused(0))


def with_rows_exchanged(copy, weights):
    copy[:2] = weights[:2].flip(0)
    copy[2:] = weights[2:]
    return copy


def scaled_through_its_data(weights):
    (copy := weights.clone()).data.mul_(2)
    return copy


@pytest.mark.parametrize(
    "change",
    [
        torch.t,
        torch.neg,
        lambda x: x.flip(0),
        lambda x: torch.cat([x, x]),
        lambda x: with_rows_exchanged(x.clone(), x),
        lambda x: with_rows_exchanged(torch.empty(4, 4), x),
        scaled_through_its_data,
    ],
)
def test_a_save_that_cannot_be_followed_is_refused_until_it_has_a_place(exact, change):
    model = nn.Linear(4, 4)
    model.register_state_dict_post_hook(
        lambda _, state, *__: state.update(weight=change(state["weight"]))
    )
    with pytest.raises(headwater.HeadwaterError, match=r"places=\{'weight': headwater.Place\(\)"):
        train(exact, model)
    train(exact, model, places={"weight": headwater.Place()})
    torch.testing.assert_close(load_file(exact.export())["weight"], model.weight.data)


def test_a_save_that_needs_real_values_is_warned_of(exact, caplog):
    model = nn.Linear(4, 4)
    model.register_state_dict_post_hook(lambda _, state, *__: state["bias"].sum().item() and None)
    weight = model.weight
    exact.join(headwater.join, model)
    assert "can't tell how Linear saves" in caplog.text
    assert model.weight is weight


@pytest.mark.parametrize("seed", range(40))
def test_a_selection_reads_and_writes_what_numpy_selects(seed):
    random = np.random.default_rng(seed)
    shape = tuple(random.integers(1, 6, random.integers(0, 4)).tolist())
    indexes = [np.flatnonzero(random.random(n) < random.choice([0.5, 1])) for n in shape]
    every = np.arange(np.prod(shape, dtype=int))
    origin, first, end = np.sort(random.integers(0, len(every) + 1, 3)).tolist()
    chosen = every.reshape(shape)[np.ix_(*indexes)].flatten()
    wanted = chosen[(first <= chosen) & (chosen < end)]
    selection = Selection(shape, indexes, range(first, end), origin)
    flat = torch.from_numpy(every[origin:].copy())
    assert selection.read(flat).tolist() == wanted.tolist()
    assert (selection.skipped, selection.count) == ((chosen < first).sum(), len(wanted))
    selection.write(flat, -1 - torch.from_numpy(wanted))
    assert flat.tolist() == np.where(np.isin(every, wanted), -1 - every, every)[origin:].tolist()


def test_join_says_that_an_export_will_lack_extra_state(run, caplog):
    class Counting(nn.Linear):
        def get_extra_state(self):
            return {"calls": 3}

    run.join(headwater.join, nn.Sequential(nn.Linear(2, 2), Counting(2, 2)))
    [said] = [each for each in caplog.messages if "_extra_state" in each]
    assert "'1._extra_state'" in said
    assert "strict=False" in said


def test_the_export_of_a_model_with_a_further_key_loads_strictly(run):
    model = nn.Linear(2, 2)
    model.register_state_dict_post_hook(lambda _, state, *__: state.update(format=torch.ones(1)))
    saved, exported = train(run, model), load_file(run.export())
    with known_bug("a run has only parameters and buffers"):
        assert exported.keys() == saved.keys()


def test_a_save_that_exchanges_two_names_gets_its_own_weights_from_a_run_of_release_0_2(exact):
    earlier, later = (nn.ParameterDict({name: torch.randn(8) for name in "ab"}) for _ in range(2))
    later.register_state_dict_post_hook(lambda _, x, *__: x.update(a=x["b"], b=x["a"]))
    first = train(exact, earlier)
    with pytest.raises(headwater.HeadwaterError, match=r"'a': headwater.Place\(name='b'\)"):
        exact.join(headwater.join, later)
    exact.join(headwater.join, later, places=dict.fromkeys("ab", headwater.Place()))
    torch.testing.assert_close(later["a"].data, first["a"])
    exchanged = {"a": headwater.Place(name="b"), "b": headwater.Place(name="a")}
    exact.join(headwater.join, later, places=exchanged)
    torch.testing.assert_close(later.state_dict(), first)


def test_join_says_so_too_of_a_key_that_a_hook_adds(run, caplog):
    model = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2))
    model.register_state_dict_post_hook(lambda _, state, *__: state.update(format=torch.ones(1)))
    run.join(headwater.join, model, local=["1"])
    [said] = [each for each in caplog.messages if "will lack" in each]
    assert "'format' and its like (1 in all)" in said
