"""The device's time for a seal and a merge, as written and fused, against a plain copy's."""

import argparse
import json
import time
from collections.abc import Callable

import torch
from headwater.pytorch.devices import passes
from headwater.pytorch.devices.codec import BLOCK_VALUES, Blocks
from transformer import DEVICE, wait_for_device

REPEATS = 10


def ms_a_billion(values: int, work: Callable[..., object], *arguments: object) -> float:
    work(*arguments)
    wait_for_device()
    began = time.monotonic()
    for _ in range(REPEATS):
        work(*arguments)
    wait_for_device()
    return round((time.monotonic() - began) / REPEATS * 1e12 / values, 2)


@torch.no_grad()
def measure(values: int, dtype: torch.dtype) -> dict[str, object]:
    count, device = values // BLOCK_VALUES, torch.device(DEVICE)
    model = torch.randn(count, BLOCK_VALUES, device=device)
    kept = (model + 0.01 * torch.randn_like(model)).to(dtype)
    remainder = None if dtype == torch.float32 else torch.zeros_like(model)
    zeros = torch.zeros_like(model[:, :1])
    state = passes.State(model, kept, remainder, None, zeros)
    earlier, update, difference = (Blocks.random(count, bits, device) for bits in (5, 5, 4))
    found: dict[str, object] = {"dtype": str(dtype)}
    found["copy"] = ms_a_billion(values, torch.empty_like(kept).copy_, kept)
    forms: dict[str, tuple[Callable[..., None], tuple[object, ...]]] = {
        "seal": (passes.seal, (state, [], update)),
        "seal_behind": (passes.seal, (state, [earlier], update)),
        "merge": (passes.merge, (state, [earlier], difference)),
        "compare": (passes.compare, (state, kept.clone(), zeros.int().repeat(1, 2))),
    }
    for name, (plain, arguments) in forms.items():
        began = time.monotonic()
        fused = passes.Fused(plain, [arguments])
        if fused.takes(arguments):
            found[f"{name}_compile_s"] = round(time.monotonic() - began, 1)
            found[f"{name}_fused"] = ms_a_billion(values, fused, *arguments)
        found[name] = ms_a_billion(values, plain, *arguments)
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=f"{__doc__} In ms for a billion values.")
    parser.add_argument("--values", type=int, default=2**26)
    chosen = parser.parse_args()
    for each in (torch.float32, torch.bfloat16):
        print(json.dumps(measure(chosen.values, each)), flush=True)
