"""Two bf16 sites in two regions train a transformer, beside one that trains alone.

All three make the same number of steps, at the same pace. The hubs have their default settings.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import headwater
import torch
from gpt import make_optimizer
from local_run import PATIENCE_S, LocalRun, output_of
from safetensors.torch import load_file
from transformer import DEVICE, Shape, Text, Transformer

SHAPE = Shape(4, 256, 256, 128, 32) if DEVICE == "cuda" else Shape(1, 64, 256, 32, 8)
REGIONS = {"a": "north", "b": "south", "alone": "north"}


def make_model() -> Transformer:
    return Transformer(SHAPE).to(DEVICE, torch.bfloat16)


@torch.no_grad()
def loss_of(model: Transformer, text: Text) -> float:
    return round(float(model(text.validation)), 4)


def train(options: argparse.Namespace) -> None:
    torch.manual_seed(options.seed)
    model, text = make_model(), Text(SHAPE)
    optimizer, scheduler = make_optimizer(model, options.rate, options.steps)
    model(text.batch()).backward()
    optimizer.zero_grad()
    site = None if options.site == "alone" else headwater.join(model, optimizer, name=options.site)
    torch.manual_seed(options.seed + (site.seed if site else 0))
    (options.folder / f"{options.site}.ready").touch()
    while len(list(options.folder.glob("*.ready"))) < len(REGIONS):
        time.sleep(0.01)
    began = time.monotonic()
    for step in range(options.steps):
        model(text.batch()).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        scheduler.step()
        time.sleep(max(0, began + (step + 1) * options.step_s - time.monotonic()))
    if site:
        site.leave(PATIENCE_S)
    print(loss_of(model, text))


def compare(options: argparse.Namespace, folder: Path) -> dict[str, float]:
    given = [f"--{key.replace('_', '-')}={value}" for key, value in vars(options).items() if value]
    with LocalRun(folder / "run", hub="") as run:
        sites = {
            name: run.python(
                __file__, *given, f"--site={name}", f"--folder={folder}", region=region
            )
            for name, region in REGIONS.items()
        }
        try:
            losses = {name: float(output_of(site)) for name, site in sites.items()}
        finally:
            for site in sites.values():
                site.kill()
        model = make_model()
        model.load_state_dict(load_file(run.export()))
    return losses | {"export": loss_of(model, Text(SHAPE))}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=600)
    parser.add_argument("--step-s", type=float, default=0.04)
    parser.add_argument("--rate", type=float, default=2e-3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--site", help=argparse.SUPPRESS)
    parser.add_argument("--folder", type=Path, help=argparse.SUPPRESS)
    chosen = parser.parse_args()
    if chosen.site:
        train(chosen)
    else:
        with tempfile.TemporaryDirectory() as scratch:
            print(json.dumps(compare(chosen, Path(scratch))))
