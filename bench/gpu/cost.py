"""The tokens a second that a transformer's loop loses as a site, and the client's cores.

Gradients accumulate until a step takes 0.4 s. The loop is timed alone, as a site, and alone again.
One hub runs on the other half of this machine's cores.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import headwater
import torch
from local_run import LocalRun
from transformer import DEVICE, Shape, Text, Transformer, wait_for_device

SHAPES = {
    "tiny": Shape(2, 128, 256, 32, 2),
    "125M": Shape(12, 768, 50304, 1024, 16),
    "1B": Shape(18, 2048, 50304, 1024, 4),
}
STEP_S = 0.4
# bf16: the parameters' type, in place of autocast. closure: as Lightning steps.
# item: the loop reads its loss at every step, and so waits for the device itself.
HABITS = ("fp32", "bf16", "closure", "item")


class Timing(NamedTuple):
    step_s: float
    cores: float


class Loop:
    def __init__(self, shape: Shape, habits: list[str]) -> None:
        torch.manual_seed(0)
        with torch.device(DEVICE):
            self.model = Transformer(shape)
        if "bf16" in habits:
            self.model.bfloat16()
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 1e-4, fused=True)
        self._text, self._habits = Text(shape), habits
        self.site: headwater.Site | None = None
        self.passes = 1
        self.time(2)
        for _ in range(2):
            self.passes = max(1, round(self.passes * STEP_S / self.time(2).step_s))

    def time(self, steps: int) -> Timing:
        wait_for_device()
        began, cpu_began = time.monotonic(), time.process_time() - time.thread_time()
        for _ in range(steps):
            self.step()
        wait_for_device()
        took_s = time.monotonic() - began
        cpu_s = time.process_time() - time.thread_time() - cpu_began
        return Timing(took_s / steps, cpu_s / took_s)

    def step(self) -> None:
        if "closure" in self._habits:
            self.optimizer.step(self._make_passes)
        else:
            self._make_passes()
            self.optimizer.step()
        self.optimizer.zero_grad()
        if "item" in self._habits:
            self._loss.item()

    def _make_passes(self) -> None:
        for _ in range(self.passes):
            with torch.autocast(DEVICE, torch.bfloat16, enabled="bf16" not in self._habits):
                self._loss = self.model(self._text.batch())
            (self._loss / self.passes).backward()
        torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        if self.site:
            self.site.report_loss(self._loss)


def device_bytes() -> int:
    return torch.cuda.memory_allocated() if DEVICE == "cuda" else 0


def measure(run: LocalRun, shape: Shape, habits: list[str], steps: int) -> dict[str, object]:
    loop = Loop(shape, habits)
    values = sum(each.numel() for each in loop.model.parameters())
    before, bytes_before, began = loop.time(steps // 4), device_bytes(), time.monotonic()
    tokens = loop.passes * shape.rows * shape.context
    site = loop.site = run.join(headwater.join, loop.model, loop.optimizer, tokens_per_step=tokens)
    joined_at = time.monotonic()
    while len(site.receipts) < 3 and time.monotonic() < joined_at + 60:
        loop.step()
    loop.time(2)
    warm_at, receipts = time.monotonic(), len(site.receipts)
    joined = loop.time(steps)
    rounds, extra_bytes = len(site.receipts) - receipts, device_bytes() - bytes_before
    refused = sum(receipt.delta is None for receipt in site.receipts)
    site.close()
    loop.site = None
    after = loop.time(steps // 4)
    alone_s = (before.step_s + after.step_s) / 2
    return {
        "habits": "+".join(habits),
        "values": values,
        "step_s": [round(each.step_s, 4) for each in (before, joined, after)],
        "lost_percent": round(100 * (1 - alone_s / joined.step_s), 2),
        "client_cores": round(joined.cores - (before.cores + after.cores) / 2, 2),
        "steps_a_round": round(steps / max(1, rounds), 1),
        "device_bytes_a_value": round(extra_bytes / values, 1),
        "join_s": round(joined_at - began, 1),
        "warm_up_s": round(warm_at - joined_at, 1),
        "refused": refused,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", choices=SHAPES)
    parser.add_argument("loops", nargs="+", help=f"each is some of {HABITS}, joined by +")
    parser.add_argument("--steps", type=int, default=40)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[len(cores) // 2 :])
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalRun(Path(folder) / "run", "beat = 300", regions=["north"], silence_s=30) as run,
    ):
        os.sched_setaffinity(0, cores[: len(cores) // 2])
        for habits in options.loops:
            found = measure(run, SHAPES[options.size], habits.split("+"), options.steps)
            print(json.dumps(found), flush=True)


if __name__ == "__main__":
    main()
