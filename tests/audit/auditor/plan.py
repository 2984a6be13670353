"""A run's folder: the cluster file, credentials, and the sites that the audit will start."""

import json
import random
import subprocess

LOSSLESS = ["wan_bits = 32", "lan_bits = 32", "outer_rate = 1", "outer_momentum = 0"]
FASTEST_STEP_S = 0.2
# A host's ports. Probes go to the first by UDP.
ADDRESSES = ["hub_address", "site_address", "peer_address", "metrics_address"]


def prepare(options):
    draw = random.Random(options.seed)
    founders = len(options.regions) - options.late
    regions, port = [], options.base_port
    for index, text in enumerate(options.regions):
        hosts = []
        for address in text.split(","):
            hosts.append({"address": address, "port": port})
            port += len(ADDRESSES)
        regions.append(
            {
                "name": f"r{index}",
                "hosts": hosts,
                "late": index >= founders,
                "replica": index < (options.replicas or founders),
                "budget_mbit_s": round(options.budget_mbit_s * draw.uniform(0.7, 1.3), 1),
                "sites": draw_sites(draw, index, options.silence_s),
            }
        )
    cells = 0
    for site in (site for region in regions for site in region["sites"]):
        site["first_cell"] = cells
        cells = site["end_cell"] = cells + int(options.seconds / site["step_s"]) + 1
    plan = {"regions": regions, "cells": cells, "lanes": options.stripes + 1}
    for key in (
        "seed",
        "seconds",
        "lossless",
        "silence_s",
        "max_staleness",
        "stripes",
        "takeover_s",
    ):
        plan[key] = getattr(options, key)
    write_folder(options, plan)


def write_folder(options, plan):
    """Late regions get their credentials now, so that no file has to travel during the run."""
    run, regions = options.run, plan["regions"]
    run.mkdir(parents=True)
    (run / "plan.json").write_text(json.dumps(plan, indent=1))
    (run / "cluster.toml").write_text(cluster_file(plan, regions))
    commands = [["init", run]] + [
        ["issue", run, "--region", region["name"], "--site", site["name"]]
        for region in regions
        for site in [*region["sites"], {"name": "reader"}]
    ]
    for command in commands:
        subprocess.run([options.bin / "headwater", *command], check=True, stdout=subprocess.DEVNULL)
    (run / "cluster.toml").write_text(cluster_file(plan, [r for r in regions if not r["late"]]))
    begin = [options.bin / "headwater", "begin", run, "--offline"]
    subprocess.run(begin, check=True, stdout=subprocess.DEVNULL)


def draw_sites(draw, region, silence_s):
    """Each region has both clients. Region 0 also has a site whose step is longer than T."""
    sites = [
        {
            "name": f"s{region}-{index}",
            "client": "python" if index == 1 else "c++",
            "step_s": round(FASTEST_STEP_S * draw.uniform(1, 2.5), 3),
            "tokens": draw.choice([300, 2000, 9000]),
            "ranks": [draw.choice([2, 3, 5]), 1, draw.choice([1, 2]), 1][index],
            "overlap": index != 1 and draw.random() < 0.5,
        }
        for index in range(3 if region == 0 else draw.randint(2, 4))
    ]
    if region == 0:
        sites[-1].update(step_s=1.3 * silence_s, tokens=30000)
    return sites


def cluster_file(plan, regions):
    lines = [f'run = "audit-{plan["seed"]}"', "[promises]"]
    lines += [f"{key} = {plan[key]}" for key in ("max_staleness", "silence_s")]
    lines += ["[hub]", "checkpoint_every = 16", *(LOSSLESS if plan["lossless"] else [])]
    lines += [f"{key} = {plan[key]}" for key in ("stripes", "takeover_s")]
    return "\n".join(lines) + "\n" + "".join(map(region_table, regions))


def region_table(region):
    lines = ["[[region]]", f'name = "{region["name"]}"']
    lines += [f"{key} = {json.dumps(region[key])}" for key in ("budget_mbit_s", "replica")]
    for host in machines(region):
        lines += ["[[region.machine]]", *(f'{key} = "{address(host, key)}"' for key in ADDRESSES)]
    return "\n".join(lines) + "\n"


def machines(region):
    """The last host of a region is its sites'."""
    return region["hosts"][:-1]


def address(host, key):
    return f"{host['address']}:{host['port'] + ADDRESSES.index(key)}"


def load(run):
    return json.loads((run / "plan.json").read_text())
