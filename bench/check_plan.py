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

from headwater_lab.commands import cluster_file
from headwater_lab.folder import RunFolder
from headwater_lab.network import loopback_places
from headwater_lab.process import Programs, flags
from headwater_lab.scenario import Scenario
from headwater_lab.scenario_file import parse_scenario


def calculate(scenario: Scenario) -> dict[str, float]:
    options = flags(
        values=scenario.model.values,
        sites=max(len(scenario.sites_of(region)) for region in scenario.regions),
        step_s=statistics.median(site.step_ms for site in scenario.sites) / 1000,
        round_trip_ms=scenario.rtt_ms[1],
        lan_mbit_s=scenario.lan.mbit_s if scenario.lan else 0,
    )
    with tempfile.NamedTemporaryFile("w") as file:
        print(cluster_file(scenario, loopback_places(scenario)), file=file, flush=True)
        command = [str(Programs()["headwater"]), "plan", file.name, "--json", *options]
        return dict(json.loads(subprocess.check_output(command)))


def row_of(folder: RunFolder) -> str:
    scenario = parse_scenario(json.loads(folder.scenario.read_text()))
    plan, report = calculate(scenario), json.loads(folder.report_json.read_text())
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
        (plan["cores"], report["hub_cpu_s"] / scenario.duration_s),
    ]
    cells = (f"{ours:.3g} / {theirs:.3g} ({ours / theirs - 1:+.0%})" for ours, theirs in pairs)
    return f"| {folder.root.name} | {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+", metavar="DIR")
    folders = parser.parse_args().folders
    print("| Run | Period, s | Round, s | WAN, MB a version | Memory, MB | Disk, MB | Cores |")
    print("|---" * 7 + "|")
    for folder in folders:
        print(row_of(RunFolder(folder)))


if __name__ == "__main__":
    main()
