"""A run's folder: the cluster file, credentials, and the sites that the audit will start."""

import contextlib
import json
import random
import subprocess
import time
from pathlib import Path

LOSSLESS = ["wan_bits = 32", "lan_bits = 32", "outer_rate = 1", "outer_momentum = 0"]
FASTEST_STEP_S = 0.2


def prepare(options):
    draw = random.Random(options.seed)
    regions = [
        {
            "name": f"r{index}",
            "host": host,
            "port": options.base_port + 2 * index,
            "replica": index < (options.replicas or len(options.hosts)),
            "budget_mbit_s": round(options.budget_mbit_s * draw.uniform(0.7, 1.3), 1),
            "sites": draw_sites(draw, index, options.silence_s),
        }
        for index, host in enumerate(options.hosts)
    ]
    cells = 0
    for site in (site for region in regions for site in region["sites"]):
        site["first_cell"] = cells
        cells = site["end_cell"] = cells + int(options.seconds / site["step_s"]) + 1
    plan = {"regions": regions, "cells": cells}
    for key in ("seed", "seconds", "lossless", "silence_s", "max_staleness"):
        plan[key] = getattr(options, key)
    options.run.mkdir(parents=True)
    (options.run / "plan.json").write_text(json.dumps(plan, indent=1))
    (options.run / "cluster.toml").write_text(cluster_file(plan))
    subprocess.run([options.bin / "headwater", "init", options.run], check=True)


def draw_sites(draw, region, silence_s):
    """Uneven sites. Region 0 has one whose step is longer than T, and region 1 one of two ranks."""
    sites = [
        {
            "name": f"s{region}-{index}",
            "step_s": round(FASTEST_STEP_S * draw.uniform(1, 2), 3),
            "tokens": draw.choice([1000, 2000, 5000]),
            "ranks": draw.choice([1, 1, 2, 3]),
            "overlap": draw.random() < 0.5,
        }
        for index in range(3 if region < 2 else draw.randint(1, 3))
    ]
    if region == 0:
        sites[-1].update(step_s=1.3 * silence_s, tokens=30000)
    if region == 1:
        sites[0].update(ranks=2)
    return sites


def cluster_file(plan):
    lines = [f'run = "audit-{plan["seed"]}"', "[promises]"]
    lines += [f"{key} = {plan[key]}" for key in ("max_staleness", "silence_s")]
    lines += ["[hub]", "checkpoint_every = 16", *(LOSSLESS if plan["lossless"] else [])]
    for region in plan["regions"]:
        lines += [
            "[[region]]",
            f'name = "{region["name"]}"',
            f'hub_address = "{region["host"]}:{region["port"]}"',
            f'site_address = "{region["host"]}:{region["port"] + 1}"',
            f"budget_mbit_s = {region['budget_mbit_s']}",
            f"replica = {json.dumps(region['replica'])}",
        ]
    return "\n".join(lines) + "\n"


def load(run):
    return json.loads((run / "plan.json").read_text())


class Log:
    """One file of the record. Its times are monotonic, and its first line ties them to the date."""

    def __init__(self, folder: Path, kind, region, **fields):
        folder.mkdir(parents=True, exist_ok=True)
        self.path = folder / f"{kind}-r{region}-{time.monotonic_ns()}.jsonl"
        self.file = self.path.open("a", buffering=1)
        self.write("head", kind=kind, region=region, offset=clock_offset(folder), **fields)

    def write(self, event, **fields):
        self.file.write(json.dumps({"event": event, "t": time.monotonic(), **fields}) + "\n")


def clock_offset(folder):
    """Taken once for each folder, so that later jumps of this machine's date don't matter."""
    path = folder / "clock"
    with contextlib.suppress(FileExistsError):
        path.symlink_to(str(time.time() - time.monotonic()))
    return float(str(path.readlink()))
