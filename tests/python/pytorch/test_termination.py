"""A SIGTERM to all of a job's processes leaves the loop time to save and leave."""

import pytest
from local_run import output_of

LOOP = """
import os, signal, subprocess, sys
import headwater, torch

if __name__ == "__main__":
    stopping = []
    signal.signal(signal.SIGTERM, lambda *_: stopping.append(True))
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    site = headwater.join(model, optimizer, name="oslo", tokens_per_step=1)
    rows = torch.utils.data.TensorDataset(torch.ones(100, 4))
    loader = torch.utils.data.DataLoader(rows, num_workers=2, multiprocessing_context=sys.argv[1])
    batches = iter(loader)  # Its workers are still there when the program ends.
    for step in range(20):
        if step == 4:
            subprocess.run(f"kill -TERM -{os.getpgrp()}", shell=True, process_group=0, check=True)
        model(*next(batches)).sum().backward()
        optimizer.step()
    site.leave()
    print("left", stopping)
"""


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_a_loaders_workers_outlive_a_signal_to_the_whole_job(run, tmp_path, start):
    script = tmp_path / "train.py"
    script.write_text(LOOP)
    assert "left [True]" in output_of(run.python(script, start, process_group=0))
