"""The examples, run as their docstrings say."""

import json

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
    assert saved["stateful_callbacks"]["HeadwaterCallback"]["site"]["version"] > 0
    assert saved["log_history"][-1]["loss"] < 3.5
    assert "transformer.wte.weight" in run.exported_header()
