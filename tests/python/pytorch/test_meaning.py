"""Settings that give tensors their meaning, and copies of the model from before `join`."""

import copy
import json
from types import SimpleNamespace

import headwater
import pytest
import safetensors.torch
import torch
from headwater import HeadwaterError, RefusedError
from headwater.huggingface import HeadwaterCallback
from local_run import LocalRun, headwater_command
from loops import Climber
from readers import reader_of
from torch import nn
from transformers import AutoConfig, LlamaConfig, LlamaModel, Trainer, TrainingArguments

SIZES = {"vocab_size": 32, "hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}


def llama(base=100.0, labels="ab", **more):
    torch.manual_seed(0)
    rope = {"rope_type": "default", "rope_theta": base}
    settings = {"rope_parameters": rope, "id2label": dict(enumerate(labels)), **SIZES, **more}
    return LlamaModel(LlamaConfig(num_hidden_layers=1, **settings))


def train(run, model, steps=3, **options):
    climber = Climber(run, model, **options)
    climber.climb(steps)
    climber.site.leave()


def test_a_site_with_other_settings_is_refused_but_not_for_its_own_affairs(run):
    train(run, llama())
    for other, name in (llama(labels="ba"), "id2label"), (llama(rms_norm_eps=0.1), "rms_norm_eps"):
        with pytest.raises(RefusedError, match=rf"model\.{name} is .*--unset model`"):
            Climber(run, other)
    train(run, llama(100, use_cache=False, attention_dropout=0.1, pad_token_id=3))
    train(run, llama(rms_norm_eps=0.1), settings={"model.rms_norm_eps": None})


def test_an_adapters_scale_and_a_loops_own_settings_are_compared(run):
    def adapted(alpha, dropout):
        model = llama()
        model.peft_config = {"default": SimpleNamespace(lora_alpha=alpha, lora_dropout=dropout)}
        return model

    train(run, adapted(8, 0.0), settings={"labels": [*range(5000)]})
    train(run, adapted(8, 0.1), settings={"labels": [*range(5000)]})
    with pytest.raises(RefusedError, match=r"lora_alpha is 16, and the run's is 8"):
        Climber(run, adapted(16, 0.0))
    with pytest.raises(RefusedError, match="labels is"):
        Climber(run, adapted(8, 0.0), settings={"labels": [*range(1, 5001)]})


@pytest.mark.parametrize("is_older", [False, True], ids=["transformers 5", "transformers 4"])
def test_an_export_has_the_settings_that_its_version_was_trained_with(tmp_path, is_older):
    def exported(*words):
        headwater_command("export", run.folder, f"{tmp_path}/out/", *words)
        config = AutoConfig.from_pretrained(tmp_path / "out")
        return config.rope_parameters["rope_theta"], config.max_position_embeddings

    llama(max_position_embeddings=64).save_pretrained(tmp_path / "in")
    if is_older:
        config = json.loads((file := tmp_path / "in/config.json").read_text())
        del config["rope_parameters"]
        older = {"rope_theta": 100.0, "rope_scaling": {"rope_type": "default"}}
        file.write_text(json.dumps(config | older))
    longer = {"base": 1e5, "max_position_embeddings": 256}
    with LocalRun(tmp_path / "run", start_from=tmp_path / "in") as run:
        train(run, llama(max_position_embeddings=64))
        with reader_of(run) as reader, reader.hold() as newest:
            headwater_command("pin", run.folder, first := str(newest.number))
        with pytest.raises(RefusedError, match="max_position_embeddings is 256"):
            Climber(run, llama(**longer), local=["*inv_freq"])
        headwater_command("recipe", run.folder, "--unset", "model")
        assert exported() == (100, 64)
        train(run, llama(**longer), local=["*inv_freq"])
        assert exported() == (1e5, 256)
        with pytest.raises(RefusedError, match="max_position_embeddings is 64"):
            Climber(run, llama(max_position_embeddings=64))
        assert exported("--version", first) == (100, 64)
        headwater_command("restore", run.folder, first)
        assert exported() == (100, 64)


def linear():
    torch.manual_seed(0)
    return nn.Linear(16, 16)


def from_export(run):
    safetensors.torch.load_model(model := linear(), run.export())
    return model


def test_a_reference_must_be_the_runs_weights_or_those_that_an_earlier_site_had(run):
    def use_reference(model, start=0, **options):
        reference, climber = copy.deepcopy(model), Climber(run, model, **options)
        with climber.site:
            reference(torch.ones(16))
            climber.site.catch_up(start=start)
            climber.climb(10)

    optimizer = torch.optim.AdamW((noisy := linear()).parameters(), 0.01)
    with run.join(headwater.join, noisy, optimizer):  # Sites then get the run's model only roughly.
        for _ in range(30):
            noisy(torch.randn(16)).square().sum().backward()
            optimizer.step()
            optimizer.zero_grad()
    with pytest.raises(HeadwaterError, match=r"runs, with a Linear.*keep_copies=True"):
        use_reference(linear())
    exported = from_export(run)
    for model in copy.deepcopy(exported), copy.deepcopy(exported).bfloat16():
        use_reference(model.float())
    with pytest.raises(HeadwaterError, match="before it joined"):
        use_reference(linear())
    with pytest.raises(HeadwaterError, match="before it joined"):
        use_reference(exported, start=50)
    use_reference(linear(), keep_copies=True)


def test_a_moving_average_from_before_join_is_refused_unless_it_begins_anew(run):
    def average_with(update, model):
        with (climber := Climber(run, model)).site:
            climber.climb(4, after=update)

    train(run, linear(), 40)
    stale = copy.deepcopy(model := linear())
    with pytest.raises(HeadwaterError, match="a moving average"):
        average_with(lambda: stale.weight.lerp_(model.weight, 0.01), model)
    torchs = torch.optim.swa_utils.AveragedModel(model := linear())
    average_with(lambda: torchs.update_parameters(model), model)


class Regressor(nn.Linear):
    def forward(self, row):
        return {"loss": -self.weight.sum()}


class WithReference(Trainer):
    def compute_loss(self, model, inputs, **_):
        return model(**inputs)["loss"] - self.ref_model(**inputs)["loss"].detach()


@pytest.mark.parametrize("resumes", [False, True])
def test_a_trainers_second_phase_needs_the_reference_of_that_phase(plain_run, resumes):
    def train_phase(start, weights=None, checkpoint=None):
        torch.manual_seed(0)
        model = Regressor(16, 16)
        if weights:
            safetensors.torch.load_model(model, weights)
        usual = {"use_cpu": True, "report_to": [], "learning_rate": 0.01, "max_steps": 5}
        callback = HeadwaterCallback(start_step=start, **plain_run.options())
        arguments = TrainingArguments(plain_run.folder / "trainer", **usual)
        rows = [{"row": row} for row in range(200)]
        trainer = WithReference(model, arguments, None, rows, callbacks=[callback])
        trainer.ref_model = copy.deepcopy(model)
        try:
            trainer.train(checkpoint)
        finally:
            callback.site.close()

    train_phase(0)
    with pytest.raises(HeadwaterError, match="ref_model was made from the weights"):
        train_phase(5, checkpoint=resumes or None)
    train_phase(5, plain_run.export(), resumes or None)
