"""A SIGTERM to all of a job's processes leaves the loop time to save and leave."""

import signal
import sys

import pytest
from local_run import PATIENCE_S, ROOT, output_of

LOOP = """
import os, signal, subprocess, sys
import headwater, torch

if __name__ == "__main__":
    stopping = []
    if "unhandled" not in sys.argv:
        signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
    Loader = torch.utils.data.DataLoader
    if "stateful" in sys.argv:
        from torchdata.stateful_dataloader import StatefulDataLoader as Loader
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    site = headwater.join(model, optimizer, tokens_per_step=1)
    rows = [(torch.ones(4), "more text than a pipe holds" * 10_000)] * 100
    loader = Loader(rows, num_workers=2, multiprocessing_context=sys.argv[1])
    batches = iter(loader)  # Its workers are still there when the program ends.
    for step in range(20):
        if step == 4:
            subprocess.run(f"kill -TERM -{os.getpgrp()}", shell=True, process_group=0, check=True)
        model(next(batches)[0]).sum().backward()
        optimizer.step()
    site.leave()
    print("left", stopping)
"""


@pytest.fixture
def script(tmp_path):
    (tmp_path / "train.py").write_text(LOOP)
    return tmp_path / "train.py"


@pytest.mark.parametrize("kind", ["fork", "spawn", "fork stateful"])
def test_a_loaders_workers_outlive_a_signal_to_the_whole_job(run, script, kind):
    python = ROOT / ".venv/torch/titan/bin/python" if "stateful" in kind else sys.executable
    job = run.python(script, *kind.split(), python=python, process_group=0)
    assert "left [True]" in output_of(job)


def test_the_workers_end_with_a_loop_that_dies_of_the_signal(run, script):
    job = run.python(script, "fork", "unhandled", process_group=0)
    job.communicate(timeout=PATIENCE_S)  # The workers have its pipes too.
    assert job.returncode == -signal.SIGTERM
