"""A folder's export loads as the site's model, with the same prompts, and starts a run."""

import json
import random
import shutil

import headwater
import pytest
import torch
from backups import ShapedRun, back_up
from command import call, refusal
from headwater import evaluator
from known_bug import known_bug
from local_run import PATIENCE_S, LocalRun
from loops import EXACT
from readers import reader_of
from test_published import SIZES, assert_same, gpt, join
from torch import nn
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer, ByT5Tokenizer

TYPES = [torch.float32, torch.bfloat16, torch.float16]
FORMS = {
    "plain": lambda model: model,
    "wrapped": lambda model: nn.ModuleDict({"model": model}),
    "base": lambda model: model.base_model,
}


def llama(kind="llama", **changes):
    settings = SIZES | {"num_hidden_layers": 2, "num_key_value_heads": 2} | changes
    return AutoModelForCausalLM.from_config(AutoConfig.for_model(kind, **settings))


def publish(model, folder):
    model.save_pretrained(folder)
    tokenizer = ByT5Tokenizer()
    tokenizer.chat_template = {"default": "no tools", "tool_use": "{{ tools[0].name }}"}
    tokenizer.save_pretrained(folder)
    return folder


def started_from(folder):
    return LocalRun(folder.with_suffix(".run"), EXACT, folder, regions=["north"])


def prompt_of(folder):
    messages, tokenizer = [{"role": "user", "content": "?"}], AutoTokenizer.from_pretrained(folder)
    return tokenizer.apply_chat_template(messages, tools=[{"name": "weather"}], tokenize=False)


def make_a_step(model, optimizer):
    """In fp32, it is too small for 16 bits to hold."""
    torch.manual_seed(0)
    for each in (each for each in model.parameters() if each.requires_grad):
        each.grad = torch.randn_like(each) * (1e-5 if model.dtype == torch.float32 else 1e-2)
    optimizer.step()


@pytest.mark.parametrize("seed", range(9))
def test_a_drawn_export_is_the_model_of_the_job_alone_in_two_runs_in_a_row(tmp_path, seed):
    dice = random.Random(seed)
    kind = dice.choice(["gpt2", "llama", "qwen2"])
    first = gpt() if kind == "gpt2" else llama(kind, tie_word_embeddings=True)
    for each in first.parameters():
        each.data.uniform_(-0.1, 0.1)
    folder = publish(first.to(TYPES[seed % 3]), tmp_path / "first")
    if (key := dice.choice(["dtype", "torch_dtype", None])) != "dtype":
        config = json.loads((folder / "config.json").read_text())
        named = config.pop("dtype")
        (folder / "config.json").write_text(json.dumps(config | ({key: named} if key else {})))
    for turn in range(2):
        dtype, form = dice.choice([torch.float32, *TYPES]), FORMS[dice.choice([*FORMS])]
        frozen = dice.sample([name for name, _ in first.named_parameters()], dice.randrange(4))
        alone, model = (AutoModelForCausalLM.from_pretrained(folder, dtype=dtype) for _ in "12")
        for each in (x.get_parameter(name) for x in (alone, model) for name in frozen):
            each.requires_grad_(False)
        make_a_step(alone, torch.optim.SGD(alone.parameters(), 1))
        measured = AutoModelForCausalLM.from_pretrained(folder, dtype=dtype)
        with started_from(folder) as run:
            optimizer = torch.optim.SGD(model.parameters(), 1)
            site = run.join(headwater.join, form(model), optimizer)
            make_a_step(model, optimizer)
            site.leave(PATIENCE_S)
            folder = tmp_path / f"export-{turn}"
            run.export(to=f"{folder}/", options=dice.choice([[], ["--shard-gb=0.00001"]]))
            reader_of(run).hold().load_into(measured)
            assert getattr(torch, evaluator.type_of(reader_of(run))) == dtype
        loaded, notes = AutoModelForCausalLM.from_pretrained(folder, output_loading_info=True)
        assert not any(notes.values())
        ulp = torch.finfo(dtype).eps  # Hubs add the step to the file's values, which may be finer.
        for each in (loaded, measured):
            torch.testing.assert_close(
                each.state_dict(), alone.state_dict(), rtol=ulp, atol=ulp / 8
            )
        assert prompt_of(folder) == "weather"


def test_each_export_sets_the_type_and_keeps_the_users_other_edits(tmp_path):
    out, model = tmp_path / "out", llama()
    with started_from(publish(model, tmp_path / "first")) as run:
        join(run, model).site.leave()
        for name, dtype in zip(["fp32", "bf16", "fp16"], TYPES, strict=True):
            run.export(to=f"{out}/", options=[f"--dtype={name}"])
            assert AutoModelForCausalLM.from_pretrained(out).dtype == dtype
    with started_from(publish(other := gpt(), tmp_path / "other")) as run:
        join(run, other).site.leave()
        run.export(to=out)
        (config := out / "config.json").write_text('{"mine": Infinity,' + config.read_text()[1:])
        run.export(to=out, options=["--dtype=bf16"])
    loaded = AutoModelForCausalLM.from_pretrained(out)
    assert (loaded.dtype, loaded.config.mine) == (torch.bfloat16, torch.inf)


def test_an_export_has_the_models_files_but_no_old_weights_or_secrets(tmp_path):
    first, out = publish(model := gpt(), tmp_path / "first"), tmp_path / "out"
    others = {".env", "pytorch_model.bin", "keys/site.pem", "keys/notes.txt", ".git/config"}
    others |= {"checkpoint-5/optimizer.pt", "checkpoint-5/config.json"}
    for name in {"LICENSE", "modeling.py", "source.spm", "1_Pooling/config.json"} | others:
        (first / name).parent.mkdir(exist_ok=True)
        (first / name).write_text(name)
    with started_from(first) as run:
        join(run, model).site.leave()
        run.export(to=f"{out}/")
    had, has = ({str(x.relative_to(y)) for x in y.rglob("*") if x.is_file()} for y in (first, out))
    assert has == had - others
    with open(out / "model.safetensors", "r+b") as file:
        file.seek(-4, 2)
        file.write(b"\1\2\3\4")
    assert "damaged" in refusal("init", tmp_path / "next", "--region=north", "--from", out)


def test_a_wrapped_models_names_and_prompts_outlast_a_backup_and_an_upgrade(tmp_path):
    first = publish(model := gpt(), tmp_path / "first")
    with started_from(first) as run:
        join(run, FORMS["wrapped"](model)).site.leave()
        back_up(run.folder, tmp_path / "backups")
        (run.folder / "model-files/headwater-tensor-names.json").unlink()  # As in release 0.3.
        run.export(to=f"{tmp_path}/upgraded/")
    shutil.rmtree(first)
    with ShapedRun(tmp_path / "next", "", "--from-backup", tmp_path / "backups") as run:
        run.export(to=f"{tmp_path}/restored/")
    for name in ("upgraded", "restored"):
        assert_same(AutoModelForCausalLM.from_pretrained(tmp_path / name), model)
        assert prompt_of(tmp_path / name) == "weather"


def test_a_first_site_drops_no_tensor_of_the_first_weights_unnoticed(tmp_path):
    with started_from(publish(llama(), tmp_path / "first")) as run:
        with pytest.raises(headwater.RefusedError, match=r'ties "lm_head\.weight"'):
            join(run, llama(tie_word_embeddings=True))
        join(run, llama(num_hidden_layers=1)).site.leave()
        warning = call("export", run.folder, f"{tmp_path}/out/").stderr
        assert '"model.layers.1.' in warning
        assert "export to a single file" in warning  # A folder's names may not be the model's.


def test_an_export_to_one_file_starts_a_run_that_freezes_other_tensors(run, tmp_path):
    join(run, model := nn.Linear(8, 8)).site.leave()
    model.bias.requires_grad_(False)
    with LocalRun(tmp_path / "next", start_from=run.export(), regions=["north"]) as second:
        try:
            join(second, model)
            refused = ""
        except headwater.RefusedError as error:
            refused = str(error)
    with known_bug("such an export fixes each tensor's role"):
        assert not refused
