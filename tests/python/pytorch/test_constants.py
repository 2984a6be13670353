"""Sites agree on what they don't share, and nothing changes on one site unseen."""

from itertools import permutations

import headwater
import pytest
import torch
from headwater.pytorch.model.tensors import PARAMETER_TYPES
from local_run import LocalRun
from loops import RATE, Climber, assert_climbed, first_weights, make_model
from torch import nn
from transformers import LlamaConfig
from transformers.models.llama.modeling_llama import LlamaRotaryEmbedding


def base_of(seed):
    return torch.randn(64, 64, generator=torch.Generator().manual_seed(seed))


def adapter(run, base, rope=10_000.0, **options):
    model = make_model()
    model["base"] = nn.Parameter(base, requires_grad=False)
    model.register_buffer("rope", rope ** -torch.linspace(0, 1, 32), persistent=False)
    return Climber(run, model, torch.optim.SGD([model["w"]], RATE), **options)


@pytest.mark.parametrize("other", [base_of(1), base_of(0).T, base_of(0) + 1e-3 * base_of(1)])
def test_a_site_with_other_frozen_weights_is_refused_before_it_sends(any_run, other):
    first = adapter(any_run, base_of(0))
    with pytest.raises(headwater.RefusedError, match="frozen tensor 'base' differs"):
        adapter(any_run, other).climb(1)
    assert torch.equal(first.finish()["w"], first_weights())


def test_frozen_weights_may_be_loaded_after_joining_or_be_of_another_type(any_run):
    adapter(any_run, base_of(0)).finish()
    late = adapter(any_run, torch.zeros(64, 64))
    late.model.load_state_dict({"base": base_of(0)}, strict=False)
    late.climb(30)
    assert_climbed(any_run, late.finish()["w"], 30)
    adapter(any_run, base_of(0).bfloat16()).climb(2)


@pytest.mark.parametrize(
    "theirs", [torch.zeros(32), torch.ones(64), None], ids=["empty", "length", "absent"]
)
def test_an_unsaved_buffer_that_differs_is_named_and_trains(plain_run, theirs, caplog):
    first = make_model()
    first.register_buffer("rope", theirs, persistent=False)
    first["base"] = nn.Parameter(base_of(0), requires_grad=False)
    Climber(plain_run, first).finish()
    loop = adapter(plain_run, base_of(0))
    loop.climb(10)
    assert_climbed(plain_run, loop.finish()["w"], 10)
    assert caplog.text.count("unsaved buffer 'rope' differs") == 1


def with_rope(form, base, length=64, lowest=1):
    frequencies = base ** -torch.linspace(0, 1, 64)
    frequencies[36:] /= lowest
    angles = torch.arange(length)[:, None] * frequencies
    forms = {
        "frequencies": frequencies,
        "sines": angles.sin()[None, None],
        "complex": torch.polar(torch.ones(()), angles),
    }
    (model := make_model()).register_buffer("rope", forms[form], persistent=False)
    return model


@pytest.mark.parametrize("form", ["frequencies", "sines", "complex"])
def test_another_rope_is_refused_but_not_another_context_or_type(run, form):
    Climber(run, with_rope(form, 5e5)).finish()
    for other in (with_rope(form, 1e4), with_rope(form, 1e6, 128), with_rope(form, 5e5, lowest=8)):
        with pytest.raises(headwater.RefusedError, match=r"'rope' has other values.*local="):
            Climber(run, other)
    for length in (32, 8192):
        same = with_rope(form, 5e5, length)
        same.rope = same.rope if same.rope.is_complex() else same.rope.bfloat16().float()
        Climber(run, same).climb(2)


def test_another_rope_is_refused_by_a_run_of_release_0_3(run, monkeypatch):
    with monkeypatch.context() as release:
        release.setattr("headwater.pytorch.model.constants._beginning_of", lambda _: [])
        Climber(run, with_rope("frequencies", 5e5)).finish()
    with pytest.raises(headwater.RefusedError, match="'rope' has other values"):
        Climber(run, with_rope("frequencies", 1e4))
    rounded = with_rope("frequencies", 5e5)
    rounded.rope = rounded.rope.bfloat16()
    Climber(run, rounded).climb(2)


def test_a_rope_that_follows_each_passs_length_is_compared_as_it_was_built(run):
    def with_dynamic_rope(base, length):
        rope = {"rope_type": "dynamic", "factor": 4.0, "rope_theta": base}
        table = LlamaRotaryEmbedding(LlamaConfig(max_position_embeddings=8, rope_parameters=rope))
        table(torch.zeros(1), torch.arange(length)[None])
        (model := make_model()).add_module("rope", table)
        return model

    Climber(run, with_dynamic_rope(1e4, 4)).finish()
    Climber(run, with_dynamic_rope(1e4, 64)).climb(2)
    with pytest.raises(headwater.RefusedError, match="original_inv_freq' has other values"):
        Climber(run, with_dynamic_rope(5e5, 4))


def test_a_frozen_tensor_may_have_been_cast_up_from_the_other_narrow_type(run):
    adapter(run, base_of(0).bfloat16()).finish()
    adapter(run, base_of(0).half().float()).climb(2)


def test_a_table_that_is_no_buffer_is_compared_too(run):
    """Megatron-Core keeps RoPE's so."""
    first, other = make_model(), make_model()
    for model, base in [(first, 5e5), (other, 1e4)]:
        vars(model)["inv_freq"] = base ** -torch.linspace(0, 1, 64)
    Climber(run, first).finish()
    with pytest.raises(headwater.RefusedError, match="'inv_freq' has other values"):
        Climber(run, other)
    Climber(run, first).finish()


@pytest.mark.parametrize(("runs", "own"), [*permutations(PARAMETER_TYPES, 2)], ids=str)
def test_a_small_change_to_a_frozen_tensor_shows_whatever_type_the_run_has(run, runs, own):
    base = base_of(0).bfloat16()
    adapter(run, base.to(runs)).finish()
    loop = adapter(run, base.to(own))
    loop.climb(2)
    loop.model["base"].data[0] *= 1.01  # 0.1% of the whole.
    with pytest.raises(headwater.RefusedError, match="'base' has changed"):
        loop.climb(2)


def test_fp32_values_must_round_to_those_that_the_run_has_in_bf16(run):
    adapter(run, base_of(0).bfloat16()).finish()
    adapter(run, base_of(0)).climb(2)
    with pytest.raises(headwater.RefusedError, match="'base' differs"):
        adapter(run, base_of(0) + 1e-3 * base_of(1)).climb(1)


def test_a_frozen_tensor_of_the_run_may_be_given_to_local_as_itself(run):
    adapter(run, base_of(0)).finish()
    model = make_model()
    model["base"] = nn.Parameter(base_of(1), requires_grad=False)
    Climber(run, model, torch.optim.SGD([model["w"]], RATE), local=[model["base"]]).climb(2)


def test_other_constants_must_be_local(any_run, caplog):
    adapter(any_run, base_of(0))
    with pytest.raises(headwater.RefusedError, match="'base' is only in the run's"):
        Climber(any_run)
    own = adapter(any_run, base_of(1), rope=500_000.0, local=["rope", "ba*"])
    own.optimizer.param_groups[0]["weight_decay"] = 1e-9
    own.climb(30)
    assert "unsaved buffer" not in caplog.text
    assert_climbed(any_run, own.finish()["w"], 30)


def test_the_constants_outlive_the_hubs_and_follow_an_export_into_a_new_run(voting_run, tmp_path):
    adapter(voting_run, base_of(0)).finish()
    file = voting_run.export()
    voting_run.stop()
    voting_run.start()
    with LocalRun(tmp_path / "second", start_from=file) as second:
        for each in (voting_run, second):
            with pytest.raises(headwater.RefusedError, match="'base' differs"):
                adapter(each, base_of(1)).climb(1)


def test_a_layer_that_is_unfrozen_later_is_named_with_its_cure(any_run):
    loop = adapter(any_run, base_of(0))
    loop.climb(5)
    loop.optimizer.add_param_group({"params": [loop.model["base"].requires_grad_()]})
    with pytest.raises(headwater.HeadwaterError, match=r"'base' has changed.*requires_grad"):
        loop.climb(1)


@pytest.mark.parametrize("whole_module", [False, True])
def test_a_frozen_tensor_that_is_replaced_is_named_at_the_next_step(run, whole_module):
    model = make_model()
    model.base = nn.Linear(8, 8).requires_grad_(False)
    loop = Climber(run, model, torch.optim.SGD([model["w"]], RATE))
    loop.climb(5)
    other = nn.Linear(8, 8).requires_grad_(False)
    if whole_module:
        model.base = other
    else:
        model.base.load_state_dict(other.state_dict(), assign=True)
    with pytest.raises(headwater.RefusedError, match=r"'base\.weight' has changed"):
        loop.climb(1)


def test_a_parameter_that_is_some_columns_of_another_is_refused(run):
    whole = base_of(0)
    with pytest.raises(headwater.HeadwaterError, match="share memory"):
        Climber(run, nn.ParameterDict({"whole": whole, "part": whole[:, 16:]}))
    Climber(run, nn.ParameterDict({"left": whole[:, :16], "right": whole[:, 16:]})).climb(2)


def test_a_layer_that_is_frozen_only_after_joining_can_be_unfrozen(any_run):
    model = make_model("late", "w")
    loop = Climber(any_run, model, torch.optim.SGD([model["w"]], RATE))
    model["late"].requires_grad_(False)
    loop.climb(10)
    loop.optimizer.add_param_group({"params": [model["late"].requires_grad_()]})
    loop.climb(40)
    assert_climbed(any_run, loop.finish()["late"], 40)


def test_a_frozen_tensor_that_the_loop_updates_is_named_and_can_be_averaged(any_run):
    loop = adapter(any_run, first_weights(), buffers=["base"])
    loop.climb(30, after=lambda: loop.model["base"].add_(RATE))
    assert_climbed(any_run, loop.finish()["base"], 29)


def test_no_change_to_a_frozen_tensor_goes_unseen(any_run):
    dense, single = adapter(any_run, base_of(0)), adapter(any_run, base_of(0))
    with pytest.raises(headwater.HeadwaterError, match=r"has changed.*buffers=\['base'\]"):
        dense.climb(2, after=lambda: dense.model["base"].add_(RATE))
    single.climb(2)
    single.model["base"].data[0, 1] += 1  # No sample has this one.
    single.climb(1)
    with pytest.raises(headwater.HeadwaterError, match="'base' has changed"):
        single.finish()


@pytest.mark.parametrize(
    ("options", "complaint"), [({"local": ["v"]}, "names none"), ({"buffers": "w"}, "takes a list")]
)
def test_a_bad_list_of_tensors_is_named(options, complaint):
    with pytest.raises(headwater.HeadwaterError, match=complaint):
        headwater.join(make_model(), **options)


def test_the_random_original_of_a_head_that_peft_has_replaced_may_differ(run):
    for _ in range(2):
        original = nn.Linear(4, 2).requires_grad_(False)
        (model := make_model()).add_module("score", nn.ModuleDict({"original_module": original}))
        climber = Climber(run, model, torch.optim.SGD([model["w"]], RATE))
        climber.climb(2)
        climber.finish()
