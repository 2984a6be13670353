"""Versions go into PyTorch models, and the ready evaluator reports their loss."""

import copy

import headwater
import numpy as np
import pytest
import torch
from command import eventually, objects
from headwater import evaluator
from local_run import PATIENCE_S, LocalRun
from loops import RATE, Climber
from readers import credential_of, reader_of
from test_published import MIXTURE, assert_same, gpt, join
from tokenizers import Tokenizer, models, pre_tokenizers
from torch import nn
from transformers import AutoConfig, AutoModelForCausalLM, PreTrainedTokenizerFast


def network(width=5):
    layers = [nn.Conv2d(2, 3, 2), nn.BatchNorm2d(3), *(nn.Linear(width, width) for _ in range(3))]
    layers[3].weight = layers[2].weight
    layers[1].register_buffer("fine", torch.rand(3, dtype=torch.float64))
    layers[1].register_buffer("flags", torch.rand(20) < 0.5)
    layers[1].register_buffer("table", torch.randint(2**31 - 1, [3], dtype=torch.int32))
    nn.init.ones_(layers[4].weight).requires_grad_(False)
    return nn.Sequential(*layers)


def test_a_version_goes_into_the_runs_model_in_any_form_and_into_no_other(run):
    trained = network()
    trained[1](torch.randn(4, 3, 2, 2))
    climber = join(run, trained)
    climber.climb(10)
    expected = network()
    expected.load_state_dict(climber.finish(), strict=False)
    version = reader_of(run).hold()

    for form in (
        lambda model: model.requires_grad_(False),
        lambda model: model.to(memory_format=torch.channels_last),
        lambda model: model.bfloat16(),
    ):
        model = form(network())
        version.load_into(model)
        assert_same(model, form(copy.deepcopy(expected)))
    assert model[1].num_batches_tracked == 1

    other_base = network()
    other_base[4].weight.mul_(2)
    for model, cause in [
        (network(6), "has the shape"),
        (network()[:2], "it has no '2.weight'"),
        (network().append(nn.Linear(1, 1)), "the run has no '5.weight'"),
        (network().append(nn.Linear(1, 1)).requires_grad_(False), "the run has no '5.weight'"),
        (other_base, "frozen tensor '4.weight' differs"),
    ]:
        before = copy.deepcopy(model)
        with pytest.raises(headwater.HeadwaterError, match=cause):
            version.load_into(model)
        assert_same(model, before)
    version.load_into(larger := network().append(nn.Linear(1, 1)), local=["5"])
    assert_same(larger[:5], expected)


def test_experts_that_the_run_has_one_by_one_go_into_their_fused_tensors(tmp_path):
    config = AutoConfig.for_model("mixtral", num_hidden_layers=2, num_local_experts=3, **MIXTURE)
    published, first, model = (AutoModelForCausalLM.from_config(config) for _ in range(3))
    published.save_pretrained(tmp_path / "in", save_original_format=True)
    with LocalRun(tmp_path / "run", start_from=tmp_path / "in", regions=["north"]) as run:
        join(run, first)
        with reader_of(run).hold() as version:
            version.load_into(model)
    assert any(".experts.2." in each.name for each in version.tensors)
    assert_same(model, published)


def test_the_evaluator_reports_the_loss_that_transformers_gives_for_the_export(run, tmp_path):
    model, folder = gpt(), tmp_path / "model"
    model.config.save_pretrained(folder)
    words = Tokenizer(models.WordLevel({f"w{number}": number for number in range(64)}, "w0"))
    words.pre_tokenizer = pre_tokenizers.Whitespace()
    PreTrainedTokenizerFast(tokenizer_object=words).save_pretrained(folder)
    sets = {"text": torch.arange(3, 16), "ids": torch.arange(50, 60)}
    (tmp_path / "text.txt").write_text("\r\n".join(f"w{x}" for x in sets["text"]), "utf-8-sig")
    np.save(tmp_path / "ids.npy", sets["ids"].numpy().astype(np.uint16))
    climber = Climber(run, model, torch.optim.SGD(model.parameters(), 8 * RATE))

    def has_evaluated(number):
        assert process.poll() is None, process.stderr.read()
        found = objects("status", run.folder, "--region=north")[0]["cluster"]["evaluated"]
        return found.get("loss", {}).get("version") == number and found

    files = (tmp_path / "text.txt", tmp_path / "ids.npy", "--credentials", credential_of(run))
    with run.python("-m", "headwater.evaluator", folder, *files) as process:
        try:
            first = eventually(lambda: has_evaluated(0))
            climber.climb(20)
            climber.site.leave(PATIENCE_S)
            run.export(to=f"{tmp_path}/out/")
            with reader_of(run).hold() as newest:
                found = eventually(lambda: has_evaluated(newest.number))
        finally:
            process.kill()
    model.config.save_pretrained(tmp_path / "out")
    model = AutoModelForCausalLM.from_pretrained(tmp_path / "out").eval()
    losses = {name: model(x[None], labels=x[None]).loss.item() for name, x in sets.items()}
    assert {name: found[f"loss/{name}"]["value"] for name in sets} == pytest.approx(losses, 1e-5)
    mean = pytest.approx((12 * losses["text"] + 9 * losses["ids"]) / 21, 1e-5)
    assert found["loss"]["value"] == mean != first["loss"]["value"]


def test_the_evaluator_predicts_each_token_of_a_long_file_once():
    model, tokens = gpt().eval(), torch.arange(50)
    rows = [tokens[None, first : first + 9] for first in range(0, 49, 8)]
    expected = sum(model(row, labels=row).loss.item() * (row.numel() - 1) for row in rows)
    assert evaluator.summed_loss(model, tokens, 8, 4) == pytest.approx(expected, 1e-5)


@pytest.mark.parametrize("context", [4, 16])
def test_the_evaluator_joins_no_rows_of_an_array(tmp_path, context):
    model, rows = gpt().eval(), torch.arange(35).view(5, 7)
    np.save(tmp_path / "rows.npy", rows)
    pieces = [rows] if context > 7 else [rows[:, :5], rows[:, 4:]]
    losses = (model(x, labels=x.contiguous()).loss.item() * (x.shape[1] - 1) / 6 for x in pieces)
    sets = {"rows": evaluator.read_tokens(tmp_path / "rows.npy", "model", 64)}
    assert evaluator.measure(model, sets, context, 4)["loss"] == pytest.approx(sum(losses), 1e-5)


@pytest.mark.parametrize("ids", [[1], [1, 64], [-1, 2], [0.5, 1.5]])
def test_the_evaluator_names_a_file_that_has_no_tokens_of_the_model(tmp_path, ids):
    np.save(tmp_path / "bad.npy", ids)
    with pytest.raises(headwater.HeadwaterError, match=r"bad\.npy"):
        evaluator.read_tokens(tmp_path / "bad.npy", "model", 64)
