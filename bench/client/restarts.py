"""What the limit on an update's size costs a schedule's jump, and what it lets a bad site do.

    PYTHONPATH=lab:python:tests/python python bench/client/restarts.py --runs 10 [--burst]

Sites fit a small network to a teacher under the default rule. All restart their cosine twice, or
with --burst none does and one makes ten steps at 30 times the rate.
"""

import argparse
import json
import math
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import headwater
import torch
from local_run import PATIENCE_S, REGIONS, LocalRun
from safetensors.torch import load_file
from torch import nn

STEPS = 300
STEP_S = 0.008
PEAK_RATE = 0.003


def network() -> nn.Module:
    return nn.Sequential(
        nn.Linear(32, 64), nn.Tanh(), nn.Linear(64, 64), nn.Tanh(), nn.Linear(64, 8)
    )


def loss_of(model: nn.Module, teacher: nn.Module, rows: int) -> torch.Tensor:
    inputs = 2 * torch.randn(rows, 32)
    loss: torch.Tensor = (model(inputs) - 8 * teacher(inputs).detach()).square().mean()
    return loss


def measure(options: argparse.Namespace, folder: Path) -> dict[str, float]:
    torch.manual_seed(0)
    teacher, models = network(), [network() for _ in range(options.sites)]
    optimizers = [torch.optim.Adam(model.parameters(), PEAK_RATE) for model in models]
    regions, period = REGIONS[: options.regions], STEPS if options.burst else STEPS // 3

    def train(index: int) -> None:
        optimizer = optimizers[index]
        for step in range(STEPS):
            time.sleep(max(0, began + (step + options.lag * index) * STEP_S - time.monotonic()))
            times = 30 if options.burst and index == 0 and 150 <= step < 160 else 1
            share = (1 + math.cos(math.pi * (step % period) / period)) / 2
            optimizer.param_groups[0]["lr"] = times * PEAK_RATE * share
            optimizer.zero_grad()
            loss_of(models[index], teacher, 32).backward()  # type: ignore[no-untyped-call]
            optimizer.step()
        sites[index].leave(PATIENCE_S)

    with LocalRun(folder, hub="", regions=regions) as run, ThreadPoolExecutor(len(models)) as pool:
        sites = [
            run.join(headwater.join, *loop, region=regions[index % len(regions)])
            for index, loop in enumerate(zip(models, optimizers, strict=True))
        ]
        began = time.monotonic()
        list(pool.map(train, range(len(models))))
        models[0].load_state_dict(load_file(run.export()))
    receipts = [receipt for site in sites for receipt in site.receipts]
    torch.manual_seed(1)
    return {
        "loss": round(loss_of(models[0], teacher, 8192).item(), 4),
        "updates": len(receipts),
        "limited": sum("limited" in each.reason for each in receipts),
        "refused": sum(each.delta is None for each in receipts),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Measures the limit on an update's size.")
    parser.add_argument("--runs", type=int, default=10)
    parser.add_argument("--sites", type=int, default=2)
    parser.add_argument("--regions", type=int, default=1, choices=[1, 2])
    parser.add_argument("--lag", type=int, default=4, help="steps from one site to the next")
    parser.add_argument("--burst", action="store_true")
    given = parser.parse_args()
    torch.set_num_threads(1)
    for _ in range(given.runs):
        with tempfile.TemporaryDirectory() as scratch:
            print(json.dumps(measure(given, Path(scratch) / "run")), flush=True)
