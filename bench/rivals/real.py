"""Runs one system through the WAN emulator, and returns its loss curve and how busy it was."""

import json
import math
import os
import shutil
import signal
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import read_lines
from headwater_lab.records.record import only
from headwater_lab.running.aftermath import losses_of
from headwater_lab.running.network import Emulator
from headwater_lab.running.process import Process, Programs, call, command_line, flags
from headwater_lab.running.target import TargetWatch
from headwater_lab.scenarios.faults import DOWN, conditions_under, resolve
from headwater_lab.scenarios.scenario import Scenario
from headwater_lab.scenarios.scenario_file import parse_scenario
from headwater_lab.scenarios.toml_text import toml_of
from job import Job
from setting import SITES_PER_REGION

HERE = Path(__file__).resolve().parent
EVALUATE = [sys.executable, str(HERE / "evaluate.py")]
START_S = 240
# Its messages don't shrink with the model, and on a scaled link they would take seconds a round.
LIGHTHOUSE_REGION = {"name": "lighthouse", "sites": 0, "mbit_s": 1000}


def run_real(
    system: str,
    settings: dict[str, Any],
    source: dict[str, Any],
    target: float | None,
    folder: Path,
) -> dict[str, Any]:
    """Ends soon after the loss is below `target`, or else when the scenario does."""
    if system == "torchft":
        source = source | {"region": [*source["region"], LIGHTHOUSE_REGION]}
    scenario = parse_scenario(source)
    shutil.rmtree(folder, ignore_errors=True)
    (folder / "snapshots").mkdir(parents=True)
    step_ms = [site.step_ms for site in scenario.sites]
    job = Job(system, settings, scenario.seed, str(folder.resolve()), SITES_PER_REGION, step_ms, [])
    if system == "headwater":
        figures = _run_headwater(job, source, target)
    else:
        figures = _run_rival(job, scenario, target)
    reports = read_lines(RunFolder(folder / "lab").wan)
    return figures | _step_figures(job) | {"overflowed": reports[-1]["overflowed"]}


def _run_headwater(job: Job, source: dict[str, Any], target: float | None) -> dict[str, Any]:
    source["hub"] = job.settings.get("hub", {})
    source["model"] |= {
        "kind": "script",
        "command": [sys.executable, str(HERE / "train.py"), str(job.save())],
        "evaluate": EVALUATE,
    }
    job.path("scenario.toml").write_text(toml_of(source))
    lab = [sys.executable, "-m", "headwater_lab", "run", str(job.path("scenario.toml"))]
    result = call([*lab, "--out", job.path("lab"), *(flags(stop_at_loss=target) if target else [])])
    job.path("lab.log").write_text(result.stdout + result.stderr)
    if not job.path("lab/report.json").exists():
        raise RuntimeError(f"the lab made no report: {result.stderr}")
    report = json.loads(job.path("lab/report.json").read_text())
    return {
        "loss": [[round(t, 1), round(loss, 4)] for t, loss in report["loss"] if t > 0],
        "period_s": report["period_s"]["p50"],
        "violations": [f"{found['promise']}: {found['detail']}" for found in report["violations"]],
    }


def _run_rival(job: Job, scenario: Scenario, target: float | None) -> dict[str, Any]:
    folder = RunFolder(job.path("lab"))
    folder.prepare()
    with ExitStack() as stack:
        emulator = Emulator(scenario, folder, Programs())
        stack.callback(emulator.close)
        places = emulator.places.machines.values()
        job = replace(job, addresses=[place.hub_address.split(":")[0] for place in places])
        processes = _processes(job, scenario, emulator, folder)
        for process in processes.values():
            stack.callback(_kill_with_children, process)
            process.start()
        watch = stack.enter_context(TargetWatch(target, EVALUATE, job.snapshots))
        _play(job, scenario, emulator, processes, watch)
    files = job.snapshots()
    curve = [
        [round(float(file.stem) - _began_at(job), 1), loss and round(loss, 4)]
        for file, loss in zip(files, losses_of([*EVALUATE], files), strict=True)
    ]
    shutil.rmtree(job.path("snapshots"))
    return {"loss": curve}


def _processes(
    job: Job, scenario: Scenario, emulator: Emulator, folder: RunFolder
) -> dict[str, Process]:
    """The lighthouse takes a hub's name. "leader" is region 0's, so it is never killed."""
    file = job.save()

    def process(name: str, script: str, index: int, enter: Sequence[str]) -> Process:
        command = command_line([sys.executable, HERE / script, file, index], enter)
        return Process(command, folder.log(name), {"HEADWATER_LAB_INDEX": str(index)})

    servers = scenario.regions[-1:] if job.system == "torchft" else ()
    enters = [emulator.places.enter[region.observer] for region in scenario.regions]
    return {r.hub: process(r.hub, "with_torchft.py", r.index, enters[r.index]) for r in servers} | {
        s.name: process(s.name, "train.py", s.slot, enters[s.region.index]) for s in scenario.sites
    }


def _play(
    job: Job,
    scenario: Scenario,
    emulator: Emulator,
    processes: dict[str, Process],
    target: TargetWatch,
) -> None:
    """Applies the events."""
    deadline = time.monotonic() + START_S
    while job.began_at() is None:
        if time.monotonic() > deadline or any(p.exit_code() for p in processes.values()):
            raise RuntimeError(f"the run did not start; see {job.path('lab/logs')}")
        time.sleep(0.05)
    began, applied = _began_at(job), None
    faults = [resolve(scenario, event, scenario.regions[0]) for event in scenario.events]
    while (now_s := time.monotonic() - began) < scenario.duration_s and not target.passed():
        active = [f for f in faults if 0 <= now_s - f.event.at_s < (f.event.for_s or math.inf)]
        wanted = conditions_under(scenario, active)
        if wanted != applied:
            applied = wanted
            for region, link in enumerate(wanted.links):
                emulator.set_link(region, link)
            emulator.set_cuts(sorted(wanted.cuts))
        for name, process in processes.items():
            if wanted.states[name] == DOWN or process.exit_code() is not None:
                _kill_with_children(process)
            elif not process.pid and job.settings.get("rejoin", True):
                process.start()
        time.sleep(0.1)


def _kill_with_children(process: Process) -> None:
    """Hivemind's helper processes outlive a site that crashed."""
    if process.pid:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    process.kill()


def _began_at(job: Job) -> float:
    began = job.began_at()
    assert began is not None
    return began


def _step_figures(job: Job) -> dict[str, float]:
    """`busy` is over the whole run, time killed included. A late step shows a starved CPU."""
    records = (read_lines(job.path(f"steps-{site}.jsonl")) for site in range(len(job.step_ms)))
    steps = [only(lines, "step") for lines in records]
    duration_s = max(line["t"] for lines in steps for line in lines) - _began_at(job)
    worked_s = sum(len(lines) * ms / 1000 for lines, ms in zip(steps, job.step_ms, strict=True))
    late_s = sum(line["late_s"] for lines in steps for line in lines)
    return {
        "duration_s": round(duration_s),
        "busy": round(worked_s / (duration_s * len(steps)), 3),
        "starved_share": round(late_s / (duration_s * len(steps)), 4),
    }
