"""The examples, run as their docstrings say."""

import json

from local_run import ROOT, LocalRun, output_of

EXAMPLES = ROOT / "examples"


def test_the_gpt_learns_on_the_default_settings(tmp_path):
    with LocalRun(tmp_path / "run", hub="") as run:
        train = [EXAMPLES / "gpt/train.py", "--steps=200", "--step-ms=50"]
        for site in [run.python(*train, region=region) for region in run.addresses]:
            output_of(site)
        output = output_of(run.python(EXAMPLES / "gpt/evaluate.py", run.export()))
    assert json.loads(output)["loss"] < 3  # Counting single bytes gives about 3.3.


def test_the_trainer_callback_trains_and_checkpoints_its_version(run, tmp_path):
    train = [EXAMPLES / "trainer.py", "--out", tmp_path]
    output_of(run.python(*train, "--steps=100"))
    saved = json.loads((tmp_path / "checkpoint-100/trainer_state.json").read_text())
    assert saved["stateful_callbacks"]["HeadwaterCallback"]["site"]["version"] > 0
    assert saved["log_history"][-1]["loss"] < 3.5
    output_of(run.python(*train, "--steps=110", "--resume"))
    assert "transformer.wte.weight" in run.exported_header()
