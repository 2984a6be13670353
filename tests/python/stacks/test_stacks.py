"""Megatron-Core and DeepSpeed, as they are published. One launch has several cases, since the
imports take longer than a case does."""

import re
from pathlib import Path

import pytest
import torch
from local_run import ROOT, LocalRun, output_of
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM
from trials import launch

HERE = Path(__file__).parent
EXAMPLE = ROOT / "examples/megatron"


@pytest.mark.parametrize(
    ("stack", "cases"),
    [
        ("megatron", "tied-stages bf16 whole-masters interleaved"),
        ("megatron", "biases qwen3 mixtral qwen3-mixture"),
        ("megatron", "tied-stages-on-device mixtral-on-device"),
        ("deepspeed", "fused stages-3-and-2-on-device tied-stages-follow-on-device"),
        ("deepspeed", "stages-1-and-3 stages-3-and-2 bf16 round-robin"),
        ("deepspeed", "other-bf16 offload tied-stages tied-stages-follow"),
    ],
)
def test_a_site_trains_as_its_job_does_alone_and_follows_others(stack, cases):
    output = launch(HERE / f"with_{stack}.py", *cases.split(), ranks=4)
    print(*re.findall("passed .*", output), sep="\n")
    assert re.findall(r"passed (\S+)", output) == cases.split()


def test_the_two_stacks_share_a_run_and_other_models_and_settings_are_known():
    assert "passed" in launch(HERE / "odd_models.py", ranks=2)


def test_drawn_roles_and_splits_give_the_model_of_the_job_alone():
    assert "passed" in launch(HERE / "roles.py", ranks=2)


def test_a_megatron_pipeline_with_a_frozen_stage_trains_as_it_does_alone():
    assert "passed" in launch(HERE / "frozen_megatron.py", ranks=2)


def test_an_anneal_makes_all_its_steps_from_a_checkpoint_of_the_first_phase():
    assert "passed" in launch(HERE / "anneals.py", ranks=1)


def test_a_megatron_job_moves_in_and_its_export_loads_in_transformers(tmp_path):
    """A site with another split and no checkpoint goes on with it, on the default settings."""
    launch(EXAMPLE / "tiny_gpt.py", "30", tmp_path / "saved", ranks=2)
    out, launcher = tmp_path / "out", ["-m", "torch.distributed.run", "--standalone"]
    launcher += ["--local-addr=127.0.0.1", "--nproc-per-node=2"]

    def losses_of(*options):
        site = [EXAMPLE / "megatron_site.py", "--steps-before-run=30", f"--out={out}", *options]
        found = re.findall(r"step (\d+) loss (\S+)", output_of(run.python(*launcher, *site)))
        return {int(step): float(loss) for step, loss in found}

    with LocalRun(tmp_path / "run", hub="", regions=["north"]) as run:
        first = losses_of("--pipeline=2", "--steps=50", f"--load={tmp_path}/saved")
        assert min(first) == 30
        assert first[30] < 4  # It starts at 5.6.
        second = losses_of("--tensor=2", "--steps=120")
        assert min(second) == 50
        assert second[50] < 4
        run.export(to=out)
    model, notes = AutoModelForCausalLM.from_pretrained(out, output_loading_info=True)
    assert not any(notes.values())
    assert len(load_file(out / "model.safetensors")["model.embed_tokens.weight"]) == 259
    text = torch.tensor([list(b"   the act of making a part of the")])
    assert model(text, labels=text).loss < 3
