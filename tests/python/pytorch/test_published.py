"""Models as they are published go into a run, and come out of it."""

import json
from contextlib import nullcontext

import headwater
import pytest
import torch
from headwater.huggingface import HeadwaterCallback
from known_bug import known_bug
from local_run import PATIENCE_S, LocalRun
from loops import EXACT, RATE, Climber, make_model
from safetensors.torch import load_file, load_model, save_file
from torch import nn
from transformers import (
    AutoConfig,
    AutoModel,
    AutoModelForCausalLM,
    AutoModelForSeq2SeqLM,
    GPT2Config,
    GPT2LMHeadModel,
    GPT2Model,
    Trainer,
    TrainingArguments,
)

CONFIG = {"vocab_size": 64, "n_positions": 16, "n_embd": 32, "n_layer": 2, "n_head": 2}


def gpt(kind=GPT2LMHeadModel):
    return kind(GPT2Config(**CONFIG, bos_token_id=0, eos_token_id=0))


def join(run, model, **options):
    trained = [each for each in model.parameters() if each.requires_grad]
    return Climber(run, model, torch.optim.SGD(trained, RATE), **options)


def assert_same(model, other):
    torch.testing.assert_close(model.state_dict(), other.state_dict(), rtol=0, atol=0)


def assert_near(model, other):
    """Sites get a version in a lossy code."""
    torch.testing.assert_close(model.state_dict(), other.state_dict(), rtol=0, atol=0.002)


def test_a_sharded_folder_is_trained_by_the_trainer_and_comes_back_as_one(tmp_path):
    published, out = gpt(), tmp_path / "out"
    published.save_pretrained(tmp_path / "in", max_shard_size="40KB")
    with LocalRun(tmp_path / "run", start_from=tmp_path / "in") as run:
        # The first site's own weights are random, and count for nothing.
        first = join(run, gpt(), region="south")
        assert_near(first.model, published)
        first.site.leave()
        run.export(to=f"{out}/")
        assert_same(GPT2LMHeadModel.from_pretrained(out), published)

        text = torch.arange(16).repeat(2)[::2]
        model, rows = gpt(), [{"input_ids": text, "labels": text}] * 64
        callback = HeadwaterCallback(durable_within_s=PATIENCE_S, **run.options())
        options = {"max_steps": 20, "learning_rate": 0.003, "save_strategy": "no", "use_cpu": True}
        arguments = TrainingArguments(tmp_path / "trainer", **options)
        Trainer(model, arguments, train_dataset=rows, callbacks=[callback]).train()
        run.export(to=out, options=["--shard-gb=0.00004"])
    shards = set(
        json.loads((out / "model.safetensors.index.json").read_text())["weight_map"].values()
    )
    assert len(shards) > 2
    assert {file.name for file in out.glob("*.safetensors")} == shards
    trained, notes = GPT2LMHeadModel.from_pretrained(out, output_loading_info=True)
    assert not any(notes.values())
    before, after = (
        each.eval()(text[None], labels=text[None]).loss for each in (published, trained)
    )
    assert after < before - 0.3

    with LocalRun(tmp_path / "next", start_from=out, regions=["north"]) as run:
        join(run, gpt()).site.leave()
        run.export(to=out)
    assert [file.name for file in out.glob("model*")] == ["model.safetensors"]
    assert_same(GPT2LMHeadModel.from_pretrained(out), trained)


@pytest.mark.parametrize("kinds", [(GPT2Model, GPT2LMHeadModel), (GPT2LMHeadModel, GPT2Model)])
def test_a_base_model_is_found_with_or_without_its_prefix(tmp_path, kinds):
    published, model = map(gpt, kinds)
    published.save_pretrained(tmp_path / "in")
    with LocalRun(tmp_path / "run", start_from=tmp_path / "in", regions=["north"]) as run:
        join(run, model)
    assert_near(model.base_model, published.base_model)


SIZES = {"hidden_size": 16, "intermediate_size": 24, "num_attention_heads": 2, "vocab_size": 32}
MIXTURE = SIZES | {"num_key_value_heads": 1, "num_experts_per_tok": 2}


@pytest.mark.parametrize(
    ("kind", "settings", "as_published"),
    [
        ("gpt_neox", SIZES, True),
        ("gpt_neox", SIZES, False),
        ("mixtral", MIXTURE | {"num_local_experts": 3}, True),
        ("mixtral", MIXTURE | {"num_local_experts": 3}, False),
        ("qwen3_moe", MIXTURE | {"num_experts": 3, "moe_intermediate_size": 8}, True),
    ],
)
def test_a_model_that_is_saved_in_another_form_comes_back_in_that(
    tmp_path, kind, settings, as_published
):
    config = AutoConfig.for_model(kind, num_hidden_layers=2, **settings)
    published, model = (AutoModelForCausalLM.from_config(config) for _ in range(2))
    published.save_pretrained(tmp_path / "in", save_original_format=as_published)
    names = load_file(tmp_path / "in/model.safetensors").keys()
    assert (names != model.state_dict().keys()) == as_published
    with LocalRun(tmp_path / "run", EXACT, tmp_path / "in", regions=["north"]) as run:
        loop = join(run, model)
        run.export(to=f"{tmp_path}/out/")
        assert_same(AutoModelForCausalLM.from_pretrained(tmp_path / "out"), published)
        assert_same(model, published)
        for each in model.parameters():
            each.grad = torch.randn_like(each)
        loop.optimizer.step()
        assert loop.finish().keys() == names
        run.export(to=f"{tmp_path}/out/")
    trained = AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    torch.testing.assert_close(trained.state_dict(), model.state_dict())


@pytest.mark.parametrize("as_published", [True, False])
def test_frozen_experts_come_back_from_files_of_either_form(tmp_path, as_published):
    config = AutoConfig.for_model("mixtral", num_hidden_layers=1, num_local_experts=3, **MIXTURE)
    published = AutoModelForCausalLM.from_config(config)
    published.save_pretrained(tmp_path / "in", save_original_format=as_published)
    model = AutoModelForCausalLM.from_pretrained(tmp_path / "in")
    model.model.layers[0].mlp.requires_grad_(False)
    with LocalRun(tmp_path / "run", EXACT, tmp_path / "in", regions=["north"]) as run:
        loop = join(run, model)
        loop.climb(1)
        loop.finish()
        run.export(to=f"{tmp_path}/out/")
    trained = AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    torch.testing.assert_close(trained.state_dict(), model.state_dict())


def net(width=8):
    model = nn.Sequential(*(nn.Linear(width, width) for _ in range(3)), nn.BatchNorm1d(width))
    model[2].weight = model[1].weight
    model[0].requires_grad_(False)
    return model


def test_a_plain_file_gives_tied_tensors_and_buffers_and_vets_frozen_ones(tmp_path):
    published, file = net(), tmp_path / "in.safetensors"
    published(torch.randn(4, 8))
    published.bfloat16()
    tensors = published.state_dict() | {"unused": torch.ones(3, dtype=torch.uint16)}
    del tensors["1.weight"]
    save_file(tensors, file)
    published.float()

    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE, start_from=file) as run:
        with pytest.raises(headwater.RefusedError, match=r'"1.weight" as BF16 \[8, 8\].*\[9, 9\]'):
            join(run, net(9))
        with pytest.raises(headwater.RefusedError, match=r'has no tensor "4\.weight"'):
            join(run, net().append(nn.Linear(8, 8)))
        with pytest.raises(headwater.RefusedError, match=r"frozen tensor '0\.weight' differs"):
            join(run, net()).climb(1)

        loaded = net()
        load_model(loaded, run.export())
        assert_same(loaded, published)
        loaded = net()
        loaded.load_state_dict(load_file(run.export(options=["--repeat-tied"])))
        assert_same(loaded, published)

        loop = join(run, loaded, region="south")
        loop.climb(8)
        climbed = (loop.finish()["1.bias"] - published[1].bias) / RATE
        assert climbed.tolist() == pytest.approx([8] * 8, abs=0.5)


def test_an_export_keeps_fp32_if_any_site_has_it_unless_a_type_is_chosen(run):
    first = Climber(run, make_model().bfloat16())
    first.climb(2)
    assert first.finish()["w"].dtype == torch.bfloat16
    second = Climber(run, make_model(), region="south")
    second.climb(2)
    weights = second.finish()["w"]
    assert weights.dtype == torch.float32
    assert not torch.equal(weights, weights.bfloat16().float())
    for name, dtype in {"bf16": torch.bfloat16, "fp16": torch.float16}.items():
        found = load_file(run.export(options=["--dtype", name]))["w"]
        torch.testing.assert_close(found, weights.to(dtype), rtol=0, atol=0)


MARIAN = {"d_model": 16, "pad_token_id": 0, "decoder_start_token_id": 0}
MARIAN |= {f"{half}_layers": 1 for half in ("encoder", "decoder")}
NOMIC = {"hidden_size": 24, "num_hidden_layers": 1, "intermediate_size": 32}


@pytest.mark.parametrize("kind", ["marian", "nomic_bert"])
@pytest.mark.parametrize("is_adapted", [True, False])
def test_a_model_whose_files_lack_or_join_parameters_starts_a_run(tmp_path, kind, is_adapted):
    auto, sizes = (AutoModelForSeq2SeqLM, MARIAN) if kind == "marian" else (AutoModel, NOMIC)
    first = auto.from_config(AutoConfig.for_model(kind, vocab_size=64, **sizes))
    first.save_pretrained(tmp_path / "in", save_original_format=not is_adapted)
    published, model = (auto.from_pretrained(tmp_path / "in") for _ in range(2))
    for name, each in model.named_parameters():
        each.requires_grad_(not (is_adapted and "embed_positions" in name))
    refusal = known_bug("each trained tensor needs its own in the files", headwater.RefusedError)
    with LocalRun(tmp_path / "run", EXACT, tmp_path / "in", regions=["north"]) as run:
        with nullcontext() if is_adapted else refusal:
            join(run, model).site.leave()
        assert_same(model, published)


def test_a_model_in_two_wrappers_starts_from_its_own_files_and_comes_back_as_them(tmp_path):
    (published := gpt(GPT2Model)).save_pretrained(tmp_path / "in")
    with LocalRun(tmp_path / "run", start_from=tmp_path / "in") as run:
        join(run, nn.Sequential(nn.ModuleDict({"model": gpt(GPT2Model)}))).site.leave()
        run.export(to=f"{tmp_path}/out/")
    assert_same(GPT2Model.from_pretrained(tmp_path / "out"), published)
