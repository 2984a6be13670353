"""The example GPT's loss after one pass's worth of steps, with the run's batches and with seeds.

With seeds, each site shuffles the whole corpus in its own way. The sites are in two regions with
real hubs, and take their steps in turn in this process.
"""

import argparse
import statistics
import tempfile
from collections.abc import Iterator
from pathlib import Path

import headwater
import numpy as np
import torch
from gpt import CONTEXT, GPT, Text, make_optimizer
from local_run import REGIONS, LocalRun
from safetensors.torch import load_model

BATCH, RATE = 8, 0.004


class Member:
    def __init__(self, run: LocalRun, region: str, steps: int) -> None:
        self.model = GPT()
        self.optimizer, self.scheduler = make_optimizer(self.model, RATE, steps)
        counts = {"tokens_per_step": BATCH * CONTEXT}
        self.site = run.join(headwater.join, self.model, self.optimizer, region=region, **counts)

    def order(self, way: str, rows: int, seed: int) -> Iterator[list[int]]:
        if way == "seeds":
            own = np.random.default_rng([seed, self.site.seed]).permutation(rows)
            return iter(np.resize(own, (rows // BATCH, BATCH)).tolist())
        return iter(self.site.batches(headwater.Data("text", rows, passes=None, seed=seed), BATCH))

    def step(self, batch: torch.Tensor, leased: list[int]) -> None:
        self.model(batch.long()).backward()
        torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        with self.site.training(leased):
            self.optimizer.step()
        self.optimizer.zero_grad()
        self.scheduler.step()


def trial(text: Text, way: str, rows: int, sites: int, seed: int) -> tuple[float, float]:
    """The validation loss, and the share of the rows that were trained."""
    torch.manual_seed(seed)
    corpus = text.training[torch.randperm(len(text.training))[:rows]]
    steps, trained = rows // (sites * BATCH), set[int]()
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalRun(Path(folder, "run"), "beat = 0.5") as run,
    ):
        members = [Member(run, REGIONS[n % len(REGIONS)], steps) for n in range(sites)]
        orders = [member.order(way, rows, seed) for member in members]
        for _ in range(steps):
            for member, order in zip(members, orders, strict=True):
                trained.update(batch := next(order))
                member.step(corpus[batch], batch if way == "leases" else [])
        for member in members:
            member.site.leave()
        load_model(model := GPT(), run.export())
    with torch.no_grad():
        return model(text.validation).item(), len(trained) / rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[16_000, 64_000], help="of 65 bytes")
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    options, text = parser.parse_args(), Text()
    print("   rows  way     trained  mean loss  of each seed")
    for rows in options.rows:
        found: dict[str, list[tuple[float, float]]] = {"seeds": [], "leases": []}
        for seed in options.seeds:
            for way, results in found.items():
                results.append(trial(text, way, rows, options.sites, seed))
        for way, results in found.items():
            losses, shares = zip(*results, strict=True)
            means = f"{statistics.mean(shares):7.1%}  {statistics.mean(losses):9.4f}"
            print(f"{rows:7}  {way:6}  {means} ", *(f"{x:.4f}" for x in losses), flush=True)


if __name__ == "__main__":
    main()
