"""Breaks every site of a real run for a minute, restores the version that the alert names, and
trains on. Compare its losses with those of --broken-s 0.

    PYTHONPATH=python:lab:tests/python:examples/gpt python bench/client/restoring.py

Two regions have two sites each, which take their steps in turn in this process.
"""

import argparse
import json
import random
import re
import tempfile
import time
import urllib.request
from pathlib import Path

import headwater
import torch
from gpt import CONTEXT, GPT, Text, make_optimizer
from local_run import REGIONS, LocalRun, headwater_command
from safetensors.torch import load_model

ROWS, RATE = 8, 0.004

parser = argparse.ArgumentParser(description="Breaks a run, and restores it.")
parser.add_argument("--steps", type=int, default=1200, help="that the last model holds")
parser.add_argument("--break-at", type=int, default=400, help="a step")
parser.add_argument("--broken-s", type=float, default=60)
parser.add_argument("--broken-rate", type=float, default=0.3)
parser.add_argument("--step-ms", type=float, default=80)
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()
torch.set_num_threads(1)
torch.manual_seed(options.seed)
text, began = Text(), time.monotonic()


class Member:
    def __init__(self, run: LocalRun, region: str) -> None:
        self.model = GPT()
        self.optimizer, scheduler = make_optimizer(self.model, RATE, options.steps)
        self.factor = scheduler.lr_lambdas[0]
        tokens = ROWS * CONTEXT
        self.site = run.join(
            headwater.join, self.model, self.optimizer, region=region, tokens_per_step=tokens
        )
        self.dice = random.Random(self.site.seed + options.seed)
        self.restored_at = 0

    def step(self, is_broken: bool) -> int:
        progress = self.site.progress
        if progress.restored_at != self.restored_at:
            self.restored_at = progress.restored_at
            self.optimizer.state.clear()
        step = int(self.site.catch_up() - progress.undone_steps)
        rate = options.broken_rate if is_broken else RATE * self.factor(step)
        self.optimizer.param_groups[0]["lr"] = rate
        loss = self.model(text.batch(ROWS, self.dice.getrandbits(32)))
        self.site.report_loss(loss)
        loss.backward()
        torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        self.optimizer.step()
        self.optimizer.zero_grad()
        return step


def report(event: str, **fields: object) -> None:
    print(
        json.dumps({"s": round(time.monotonic() - began, 1), "event": event, **fields}), flush=True
    )


def report_loss(run: LocalRun, step: int) -> None:
    model = GPT()
    load_model(model, run.export())
    with torch.no_grad():
        report("export", step=step, loss=round(model(text.validation[:512]).item(), 4))


def alert_value(address: str) -> int | None:
    """What the rule HeadwaterLossSpike reads."""
    with urllib.request.urlopen(f"http://{address}/metrics") as answer:
        metrics = answer.read().decode()
    found = re.search(r"^headwater_last_good_kept_version\S* (\S+)", metrics, re.MULTILINE)
    return int(float(found[1])) if found else None


def step_all(members: list[Member], is_broken: bool = False) -> int:
    due = time.monotonic() + options.step_ms / 1000
    step = min(member.step(is_broken) for member in members)
    time.sleep(max(0, due - time.monotonic()))
    return step


def break_and_restore(run: LocalRun, members: list[Member], address: str) -> None:
    report("broken", version=members[0].site.version.number)
    until, named = time.monotonic() + options.broken_s, None
    while time.monotonic() < until:
        step = step_all(members, is_broken=True)
        if named is None and (named := alert_value(address)) is not None:
            report("alert", last_good_kept_version=named)
    report_loss(run, step)
    named = alert_value(address)
    if named is None or named < 0:
        raise SystemExit("no alert names a version")
    headwater_command("restore", run.folder, str(named))
    while not all(member.restored_at for member in members):
        step_all(members)
    report("restored", version=named, undone_steps=members[0].site.progress.undone_steps)


def main(run: LocalRun) -> None:
    members = [Member(run, region) for region in REGIONS * 2]
    status = headwater_command("status", run.folder, "--json", "--region", REGIONS[0])
    address = json.loads(status)["metrics_address"]
    report("joined", page=address)
    while step_all(members) < options.break_at:
        pass
    if options.broken_s > 0:
        break_and_restore(run, members, address)
    for goal in (options.steps * quarter // 4 for quarter in (2, 3, 4)):
        while step_all(members) < goal:
            pass
        if goal == options.steps:
            for member in members:
                member.site.leave(120)
        report_loss(run, goal)
        if alert_value(address) is not None:
            raise SystemExit("the alert fires in a sound run")


with tempfile.TemporaryDirectory() as folder, LocalRun(Path(folder) / "run", hub="") as started:
    main(started)
