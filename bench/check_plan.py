"""Sets what `headwater plan` calculates beside what finished runs of the lab measured.

bench/run check-plan DIR...

Prints a row of Markdown for each, with calculated / measured in every cell.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import read_lines
from headwater_lab.records.record import only
from headwater_lab.running.commands import cluster_file
from headwater_lab.running.network import loopback_places
from headwater_lab.running.process import Programs, flags
from headwater_lab.scenarios.scenario import Scenario
from headwater_lab.scenarios.scenario_file import parse_scenario


def calculate(scenario: Scenario, cores: float, lan_mbit_s: float) -> dict[str, float]:
    options = flags(
        values=scenario.model.values,
        sites=max(len(scenario.sites_of(region)) for region in scenario.regions),
        step_s=statistics.median(site.step_ms for site in scenario.sites) / 1000,
        round_trip_ms=scenario.rtt_ms[1],
        lan_mbit_s=scenario.lan.mbit_s if scenario.lan else lan_mbit_s,
        cores=cores,
    )
    with tempfile.NamedTemporaryFile("w") as file:
        print(cluster_file(scenario, loopback_places(scenario)), file=file, flush=True)
        command = [str(Programs()["headwater"]), "plan", file.name, "--json", *options]
        return dict(json.loads(subprocess.check_output(command)))


def row_of(folder: RunFolder, lan_mbit_s: float) -> str:
    scenario = parse_scenario(json.loads(folder.scenario.read_text()))
    report = json.loads(folder.report_json.read_text())
    # On separate machines, the median of the stripes' own CPU while the run lasted.
    hosts = only(read_lines(folder.actions), "host")
    hubs = [host for host in hosts if host["hub_cores"]]
    cores = statistics.median(host["cores"] for host in hubs) if hubs else 64
    used = [host["hub_cores"] for host in hubs] or [report["hub_cpu_s"] / scenario.duration_s]
    plan = calculate(scenario, cores, lan_mbit_s)
    # The first third may hold the transfer of version 0.
    lines = [json.loads(line) for line in folder.wan.read_text().splitlines()]
    late = lines[len(lines) // 3 :]
    sent = (
        b["bytes_out"] - a["bytes_out"]
        for a, b in zip(*(late[i]["regions"] for i in (0, -1)), strict=True)
    )
    wan_bytes = max(sent) / (late[-1]["t"] - late[0]["t"]) * report["period_s"]["p50"]
    pairs = [
        (plan["period_s"], report["period_s"]["p50"]),
        (plan["round_s"], report["round_s"]["p50"]),
        (plan["wan_bytes"] / 1e6, wan_bytes / 1e6),
        (plan["memory_bytes"] / 1e6, report["hub_peak_rss_mb"]),
        (plan["disk_bytes"] / 1e6, report["hub_peak_disk_mb"]),
        (plan["cores"], statistics.median(used)),
    ]
    cells = (f"{ours:.3g} / {theirs:.3g} ({ours / theirs - 1:+.0%})" for ours, theirs in pairs)
    return f"| {folder.root.name} | {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+", metavar="DIR")
    parser.add_argument("--lan-mbit-s", type=float, default=0, help="of a real stripe's machine")
    arguments = parser.parse_args()
    print("| Run | Period, s | Round, s | WAN, MB a version | Memory, MB | Disk, MB | Cores |")
    print("|---" * 7 + "|")
    for folder in arguments.folders:
        print(row_of(RunFolder(folder), arguments.lan_mbit_s))


if __name__ == "__main__":
    main()
