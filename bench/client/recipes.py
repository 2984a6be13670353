"""What a site with a wrong rate or loss scale does to a small transformer, under default settings.

    PYTHONPATH=lab:python:tests/python python bench/client/recipes.py CASE[:SEED]...

The last of the sites is the odd one. It prints the export's held-out loss, and what each site met.
journal/recipe.md has the results.
"""

import json
import logging
import os
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import headwater
import numpy as np
import torch
from broken import LENGTH, Transformer, rows_of, text_of
from local_run import LocalRun

PEAK, STEPS, STEP_S = 0.004, 400, 0.04
SGD_RATE, SGD_LARGEST_STEP = 25, 0.004  # The first is over Adam's.


@dataclass(frozen=True)
class Case:
    """Times are in ticks, and a site makes a step in each."""

    sites: int = 3
    factor: float = 1  # The odd site's rate over the schedule's, from `at` on.
    loss_scale: float = 1  # The same for its loss.
    at: int = 100
    first_factor: float = 1  # Of the first site's rate, all along.
    joins: int = 0  # The odd site.
    down: range = range(0)  # The hubs.
    away: range = range(0)  # The odd site's peers.
    jumps: bool = False  # The schedule does, to 8 times its earlier rate.
    sgd: bool = False


CASES = {
    "sound": Case(),
    "sound-jump-in-outage": Case(jumps=True, down=range(100, 200), away=range(190, 240)),
    "rate-15": Case(factor=15),
    "rate-100-in-outage": Case(factor=100, at=80, down=range(60, 300), away=range(290, 330)),
    "peer-too-low": Case(sites=2, first_factor=0.01, joins=100),
    "sgd": Case(sgd=True),
    "sgd-loss-times-100": Case(sgd=True, loss_scale=100),
}


def share_of_peak(case: Case, step: int) -> float:
    if case.jumps:
        return float(np.interp(step, (120, 121, 250, STEPS), (1 / 8, 1, 1, 1 / 50)))
    return float(np.interp(step, (0, 25, 200, STEPS), (1 / 25, 1, 1, 1 / 50)))


class Member:
    def __init__(self, case: Case, run: LocalRun, number: int) -> None:
        self.case, self.is_odd = case, number == case.sites - 1
        self.model = Transformer(64)
        self.peak = PEAK * (case.first_factor if number == 0 else 1) * (SGD_RATE if case.sgd else 1)
        self.optimizer = (
            torch.optim.SGD(self.model.parameters(), self.peak, 0.9)
            if case.sgd
            else torch.optim.AdamW(self.model.parameters(), self.peak, (0.9, 0.95), 1e-8, 0.1)
        )
        self.site = run.join(headwater.join, self.model, self.optimizer, tokens_per_step=512)

    def step(self, tick: int) -> bool:
        """False once the schedule has ended."""
        case, step = self.case, self.site.catch_up()
        if step >= STEPS:
            return False
        is_wrong = self.is_odd and tick >= case.at
        factor = case.factor if is_wrong else 1
        self.optimizer.param_groups[0]["lr"] = self.peak * share_of_peak(case, step) * factor
        loss = self.model(rows_of("english", 8))
        (loss * (case.loss_scale if is_wrong else 1)).backward()
        self.site.report_loss(loss)
        if not case.sgd:
            torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1)
        self.optimizer.step()
        self.optimizer.zero_grad()
        return True


def train(case: Case, run: LocalRun) -> dict[str, object]:
    members: dict[int, Member] = {}
    met: dict[int, str] = {}
    for tick in range(4 * STEPS):
        due = time.monotonic() + STEP_S
        if case.down and tick in (case.down.start, case.down.stop):
            change: Callable[[], None] = run.crash if tick == case.down.start else run.start
            change()
        for number in sorted(set(range(case.sites)) - met.keys()):
            if tick < case.joins if number == case.sites - 1 else tick in case.away:
                continue
            try:
                if number not in members:
                    members[number] = Member(case, run, number)
                if not members[number].step(tick):
                    met[number] = "ended"
                    members[number].site.leave(20)
            except headwater.HeadwaterError as stop:
                met[number] = f"tick {tick}: {stop}"[:110]
                if number in members:
                    members[number].site.close()
        if len(met) == case.sites:
            break
        time.sleep(max(0, due - time.monotonic()))
    refused = [sum(bool(x.refusal) for x in each.site.receipts) for each in members.values()]
    return {"loss": held_out_loss(run), "refused": refused, "met": met}


@torch.no_grad()
def held_out_loss(run: LocalRun) -> float:
    weights, model, text = run.exported(), Transformer(64), text_of("english")
    for name, each in model.named_parameters():
        each.copy_(torch.tensor(weights[name]).view_as(each))
    return round(float(model(text.unfold(0, LENGTH + 1, len(text) // 500))), 3)


if __name__ == "__main__":
    torch.set_num_threads(1)
    logging.getLogger("headwater").setLevel(logging.ERROR)
    os.environ["HEADWATER_LARGEST_STEP"] = str(SGD_LARGEST_STEP)
    for words in sys.argv[1:]:
        name, _, seed = words.partition(":")
        torch.manual_seed(int(seed or 0))
        with (
            tempfile.TemporaryDirectory() as scratch,
            LocalRun(Path(scratch) / "run", f"beat = {8 * STEP_S}", silence_s=60) as hubs,
        ):
            print(json.dumps({"case": words, **train(CASES[name], hubs)}), flush=True)
