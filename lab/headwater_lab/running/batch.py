"""Runs many chaos seeds, each as a lab of its own."""

import json
import os
import signal
import sys
import time
from pathlib import Path

from headwater_lab.records.folder import RunFolder
from headwater_lab.reports.summary import findings
from headwater_lab.running.process import Process, command_line, last_words
from headwater_lab.running.schedule import Say

STOP_S = 10.0
# With fewer, a seed's processes starve, and miss the promises' time limits through no fault.
CORES_PER_SEED = 4


def default_jobs() -> int:
    return max(1, len(os.sched_getaffinity(0)) // CORES_PER_SEED)


def run_seeds(seeds: range, jobs: int, out: Path, options: list[str], say: Say) -> int:
    """Seed N goes to `out`/seed-N. Returns the worst exit code."""
    waiting = list(reversed(seeds))
    running: dict[int, Process] = {}
    failed: dict[int, int] = {}
    try:
        while waiting or running:
            if waiting and len(running) < jobs:
                seed = waiting.pop()
                running[seed] = _start(seed, out / f"seed-{seed}", options)
            time.sleep(0.2)
            for seed, lab in list(running.items()):
                if (code := lab.exit_code()) is not None:
                    say(f"seed {seed}: {_outcome(running.pop(seed))}")
                    failed |= {seed: code} if code else {}
    finally:
        for lab in running.values():
            lab.send(signal.SIGTERM)
        for lab in running.values():
            lab.wait(STOP_S)
    say(f"{len(seeds) - len(failed)} of {len(seeds)} seeds passed. Records are in {out}.")
    if failed:
        say(f"Failed: {' '.join(map(str, sorted(failed)))}")
    return 2 if 2 in failed.values() else 1 if failed else 0


def _start(seed: int, out: Path, options: list[str]) -> Process:
    out.mkdir(parents=True, exist_ok=True)
    log = out / "lab.log"
    for stale in (log, RunFolder(out).report_json):
        stale.unlink(missing_ok=True)
    command = [sys.executable, "-m", "headwater_lab", "chaos", f"--seed={seed}", f"--out={out}"]
    lab = Process(command_line(command + options), log, {})
    lab.start()
    return lab


def _outcome(lab: Process) -> str:
    file = RunFolder(lab.log.parent).report_json
    if not file.exists():
        return last_words(lab.log)
    report = json.loads(file.read_text())
    if problems := findings(report):
        return problems[0] + (f" (and {len(problems) - 1} more)" if problems[1:] else "")
    return f"passed, with {report['versions']} versions"
