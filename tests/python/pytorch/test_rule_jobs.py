"""Jobs of `bench/run rule` that the default rule falls short on, in virtual time."""

import os
import subprocess
import sys
from pathlib import Path

from known_bug import known_bug

ROOT = Path(__file__).parents[3]
# In a process of its own, since the benchmark and the tests each have a module named `hubs`.
RARE_WORDS = """
import torch
from trial import Trial, train, train_synchronously

torch.set_num_threads(1)
torch.optim.AdamW = lambda values, **_: torch.optim.Adagrad(values)
trial = Trial("rare-words", steps=100, rate_factor=10)
print(train(trial)[-1]["loss"] / train_synchronously(trial)[-1]["loss"])
"""


def test_adagrad_learns_rare_rows_as_quickly_as_in_synchronous_training():
    environment = os.environ | {"PYTHONPATH": str(ROOT / "bench/rule")}
    words = [sys.executable, "-c", RARE_WORDS]
    ratio = float(subprocess.check_output(words, cwd=ROOT, env=environment))
    assert ratio < 2
    with known_bug("each site's Adagrad sums only its own rare gradients"):
        assert ratio < 1.05, ratio
