"""The examples, run as their docstrings say."""

import json
import re
import subprocess
import sys
from pathlib import Path

import psutil
import torch
from local_run import ROOT, LocalRun, headwater_command, output_of, step_until
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM

EXAMPLES = ROOT / "examples"
TITAN = Path(sys.prefix, "titan/bin/python")  # From .ci/install-torch.


def test_the_gpt_learns_on_the_default_settings(tmp_path):
    with LocalRun(tmp_path / "run", hub="") as run:
        train = [EXAMPLES / "gpt/train.py", "--steps=200", "--step-ms=50"]
        for site in [run.python(*train, region=region) for region in run.addresses]:
            output_of(site)
        output = output_of(run.python(EXAMPLES / "gpt/evaluate.py", run.export()))
    assert json.loads(output)["loss"] < 3  # It starts at 5.6.


def test_the_trainer_callback_trains_and_checkpoints_its_version(run, tmp_path):
    train = [EXAMPLES / "trainer.py", "--out", tmp_path]
    output_of(run.python(*train, "--steps=100"))
    export = ["export", run.folder, tmp_path / "model.safetensors", "--region", "north"]
    step_until(lambda: "version 0 " not in headwater_command(*export))
    output_of(run.python(*train, "--steps=110", "--resume"))
    saved = json.loads((tmp_path / "checkpoint-110/trainer_state.json").read_text())
    assert saved["stateful_callbacks"]["headwater"]["site"]["version"] > 0
    assert saved["log_history"][-1]["loss"] < 3.5
    assert "transformer.wte.weight" in run.exported_header()


def torchtitan(run, folder, split, *more, script=EXAMPLES / "torchtitan/site_trainer.py"):
    launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    options = ["--training.steps=40", "--training.local_batch_size=2", "--training.seq_len=32"]
    options += [f"--parallelism.{split}_parallel_degree=2", f"--dump_folder={folder}"]
    options += ["--parallelism.pipeline_parallel_schedule=1F1B", "--metrics.disable_color_printing"]
    words = [*launcher, "--nproc-per-node=2", script, *options, *more]
    return run.python(*words, name="titan", python=TITAN, stderr=subprocess.STDOUT)


def losses_in(log):
    return {int(at): float(x) for at, x in re.findall(r"step: +(\d+) +loss: +(\d\S*)", log)}


def settled_steps(run):
    """Of the run's one site, once all that it handed in is judged."""
    headwater_command("drain", run.folder)
    account = json.loads(headwater_command("members", run.folder, "--json"))
    headwater_command("resume", run.folder)
    assert account["applied_tokens"] == 64 * account["applied_steps"]
    return account["applied_steps"]


def test_torchtitan_goes_on_after_a_kill_with_another_split(tmp_path):
    with LocalRun(tmp_path / "run", hub="beat = 0.5", regions=["north"]) as run:
        with torchtitan(run, tmp_path, "tensor") as first:
            log = ""
            while not re.search(r"step: +17 ", log):
                line = first.stdout.readline()
                assert line, log
                log += line
            for rank in psutil.Process(first.pid).children():
                rank.kill()
        assert 0 < (first_steps := settled_steps(run)) <= 18
        log = output_of(torchtitan(run, tmp_path, "pipeline"))
        losses = losses_in(log)
        saved = int(re.search(r"Loading the checkpoint from \S*step-(\d+)", log)[1])
        assert 0 < saved == min(losses) - 1
        assert max(losses.values()) < 7  # It starts at 8.
        assert settled_steps(run) == first_steps + len(losses)
        data = json.loads(headwater_command("data", run.folder, "--json"))
        assert data["open_passes"][0]["done"] == 2 * (first_steps + len(losses))


def test_torchtitans_last_checkpoint_comes_when_the_run_ends(tmp_path):
    """The run ends after three of the site's own steps."""
    with LocalRun(tmp_path / "run", hub="beat = 0.5", regions=["north"]) as run:
        output_of(torchtitan(run, tmp_path, "tensor", "--training.steps=9", "--steps-before-run=6"))
    assert [each.name for each in tmp_path.rglob("step-*") if each.is_dir()] == ["step-3"]


PLAIN_JOB = """
import sys, shims
from torchtitan.config import ConfigManager
from torchtitan.tools.logging import init_logger
from torchtitan.trainer import Trainer
init_logger()
options = ["--module=tiny_llama", "--config=tiny_llama", *sys.argv[1:]]
Trainer(ConfigManager().parse_args(options)).train()
"""
# Converts an export there and back, and saves the logits that torchtitan's model gives with it.
CONVERT = """
import sys, torch, convert
from safetensors.torch import load_file
export, folder, back, logits = sys.argv[1:]
for sys.argv[1:] in (["--to-transformers", export, folder], ["--to-run", folder, back]):
    convert.main()
model = convert.tiny_llama().model_spec.model.build()
model.load_state_dict(load_file(export))
text = torch.arange(32, 128)[None]
torch.save(model(text, positions=text - 32), logits)
"""


def test_a_torchtitan_job_moves_in_and_its_export_loads_in_transformers(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLES / "torchtitan"))
    (plain := tmp_path / "plain.py").write_text(PLAIN_JOB)
    out, back, logits = (tmp_path / name for name in ("out", "back", "logits"))
    with LocalRun(tmp_path / "run", hub="beat = 0.5", regions=["north"]) as run:
        job = torchtitan(run, tmp_path, "tensor", "--training.steps=10", script=plain)
        before = losses_in(output_of(job))
        options = ["--training.steps=15", "--steps-before-run=10"]
        after = losses_in(output_of(torchtitan(run, tmp_path, "tensor", *options)))
        assert list(after) == [11, 12, 13, 14, 15]
        assert after[11] < (before[1] + before[10]) / 2
        export = run.export()
        output_of(run.python("-c", CONVERT, export, out, back, logits, python=TITAN))
    torch.testing.assert_close(load_file(back), load_file(export), rtol=0, atol=0)
    model, notes = AutoModelForCausalLM.from_pretrained(out, output_loading_info=True)
    assert not any(notes.values())
    found = model(torch.arange(32, 128)[None]).logits
    torch.testing.assert_close(found, torch.load(logits), rtol=0, atol=1e-4)
