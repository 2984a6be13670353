"""What the device's path costs, as far as a CPU can show it: bytes, operations and host time.

The model stays on the CPU and is treated as on a device. The passes over it are left out, since a
device would make them. So this trains nothing, and all its updates are zeros.
"""

import argparse
import json
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any
from unittest.mock import patch

import headwater
import torch
from cost import SHAPES
from headwater.pytorch.devices.bus import Bus
from headwater.pytorch.devices.codec import Blocks
from headwater.pytorch.devices.device import DeviceWeights
from headwater.pytorch.steps import memory
from local_run import LocalRun
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves
from transformer import Transformer

WARM_STEPS = 33  # Past the audits of the first steps.
STEP_S = 0.4

counts: Counter[str] = Counter()


class Operations(TorchDispatchMode):  # type: ignore[no-untyped-call]
    def __torch_dispatch__(self, operation: Any, _: Any, given: Any = (), named: Any = None) -> Any:
        counts["operations"] += not operation.is_view
        counts["waits"] += torch.Tag.data_dependent_output in operation.tags
        return operation(*given, **named or {})


def count_pass(weights: DeviceWeights, plain: Any, _: object, codes: object) -> None:
    counts[plain.__name__] += 1
    counts["pass_calls"] += weights._chunks
    if isinstance(codes, Blocks):
        codes.steps.zero_()


def count_copy(bus: Bus, things: Any, into: Any) -> None:
    for source, target in zip(tree_leaves(things), tree_leaves(into), strict=True):
        counts["bytes"] += source.nbytes
        if source.dtype != torch.int32 or source.numel() == 1:  # All but the planes.
            target.copy_(source)


def measure(run: LocalRun, size: str) -> dict[str, float]:
    model = Transformer(SHAPES[size])
    optimizer = torch.optim.SGD(model.parameters())
    run.join(headwater.join, model, optimizer)

    def steps(count: int) -> list[float]:
        took_s = []
        for _ in range(count):
            time.sleep(STEP_S)
            began = time.thread_time()
            optimizer.step()
            took_s.append(time.thread_time() - began)
        return took_s

    steps(WARM_STEPS)
    counts.clear()
    began, cpu_began = time.monotonic(), time.process_time() - time.thread_time()
    hook_s = steps(20)
    cpu_s = time.process_time() - time.thread_time() - cpu_began
    took_s, rounds = time.monotonic() - began, counts["seal"]
    values = sum(each.numel() for each in model.parameters())
    found = {
        "bus_bytes_a_value_and_round": counts["bytes"] / rounds / values,
        "steps_a_round": len(hook_s) / rounds,
        "background_cores": cpu_s / took_s,
        "background_s_a_round": cpu_s / rounds,
        "hook_ms": 1000 * statistics.median(hook_s),
        "pass_calls_a_round": counts["pass_calls"] / rounds,
    }
    with Operations():  # type: ignore[no-untyped-call]
        steps(10)
    found |= {"other_operations_a_step": counts["operations"] / 10, "waits": counts["waits"]}
    return {key: round(value, 2) for key, value in found.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", choices=SHAPES)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalRun(Path(folder) / "run", "beat = 300", regions=["north"], silence_s=30) as hub,
        patch.object(memory, "_is_on_device", lambda _: True),
        patch.object(DeviceWeights, "prepare", lambda *_: None),
        patch.object(DeviceWeights, "_pass", count_pass),
        patch.object(Bus, "copy", count_copy),
        patch.object(torch, "_foreach_copy_", lambda *_: counts.update(["operations"])),
    ):
        print(json.dumps(measure(hub, options.size)))
