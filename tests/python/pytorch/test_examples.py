"""The examples, run as their docstrings say."""

import json
import re
import subprocess
import sys
from pathlib import Path

import psutil
from local_run import ROOT, LocalRun, headwater_command, output_of, step_until

EXAMPLES = ROOT / "examples"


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


def torchtitan(run, folder, split):
    python = Path(sys.prefix, "titan/bin/python")  # From .ci/install-torch.
    launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    options = ["--training.steps=40", "--training.local_batch_size=2", "--training.seq_len=32"]
    options += [f"--parallelism.{split}_parallel_degree=2", f"--dump_folder={folder}"]
    options += ["--parallelism.pipeline_parallel_schedule=1F1B", "--metrics.disable_color_printing"]
    script = ["--nproc-per-node=2", EXAMPLES / "torchtitan/site_trainer.py"]
    return run.python(*launcher, *script, *options, python=python, stderr=subprocess.STDOUT)


def settled_steps(run):
    """Of the run's one site, once all that it handed in is judged."""
    headwater_command("drain", run.folder)
    account = json.loads(headwater_command("members", run.folder, "--json"))
    headwater_command("resume", run.folder)
    assert account["applied_tokens"] == 64 * account["applied_steps"]
    return account["applied_steps"]


def test_torchtitan_goes_on_after_a_kill_with_another_split(tmp_path, monkeypatch):
    monkeypatch.setenv("HEADWATER_SITE", "titan")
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
        losses = {int(at): float(x) for at, x in re.findall(r"step: +(\d+) +loss: +(\d\S*)", log)}
        saved = int(re.search(r"Loading the checkpoint from \S*step-(\d+)", log)[1])
        assert 0 < saved == min(losses) - 1
        assert max(losses.values()) < 7  # It starts at 8.
        assert settled_steps(run) == first_steps + len(losses) - 1  # The load takes one along.
