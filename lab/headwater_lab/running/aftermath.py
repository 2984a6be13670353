"""Adds to the record what can be learned only once everything has stopped."""

import json
import os
import shutil
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from headwater_lab.errors import RunError
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import append_line, read_lines
from headwater_lab.records.record import only
from headwater_lab.running.backups import open_backups
from headwater_lab.running.process import Argument, Programs, call, flags
from headwater_lab.running.schedule import Say
from headwater_lab.scenarios.scenario import Model, Scenario

EARLIER_MARKS_BYTES = 64_000_000


def examine(scenario: Scenario, folder: RunFolder, programs: Programs, say: Say) -> None:
    open_disks(scenario, folder, programs)
    open_backups(scenario, folder, programs)
    snapshots = snapshots_of(scenario, folder)
    if scenario.model.kind == "synthetic":
        _keep_marks(scenario, folder, snapshots)
    elif snapshots and scenario.model.has_loss:
        say(f"Evaluating {len(snapshots)} versions.")
        losses = losses_of(evaluator(scenario.model, programs, _cores()), list(snapshots.values()))
        for version, loss in zip(snapshots, losses, strict=True):
            append_line(folder.actions, "loss", version=version, loss=loss)


def _keep_marks(scenario: Scenario, folder: RunFolder, snapshots: dict[int, Path]) -> None:
    """The hubs may have been killed between a reader's last snapshot and its ledger entry."""
    lines = (line for r in scenario.regions for line in read_lines(folder.observer_record(r)))
    explained = sorted(snapshots.keys() & {entry["version"] for entry in only(lines, "entry")})
    if not explained:
        return
    last = explained.pop()
    shutil.copy(snapshots[last], folder.marks)
    append_line(folder.actions, "marks", version=last)
    folder.earlier_marks.mkdir(exist_ok=True)
    for version in explained[::-1][: EARLIER_MARKS_BYTES // folder.marks.stat().st_size]:
        shutil.copy(snapshots[version], folder.earlier_marks)


def _cores() -> int:
    return len(os.sched_getaffinity(0))


def open_disks(scenario: Scenario, folder: RunFolder, programs: Programs) -> None:
    """Opens the disks of each replica apart from all others."""
    disks: dict[str, list[Path]] = defaultdict(list)
    for machine in scenario.machines:
        if machine.region in scenario.ever_voting and folder.disk(machine).exists():
            disks[machine.region.hub].append(folder.disk(machine))
    commands: list[list[Argument]] = [
        [programs["headwater"], "verify", *folders, "--json"] for folders in disks.values()
    ]
    with ThreadPoolExecutor(_cores()) as pool:
        for name, result in zip(disks, pool.map(call, commands), strict=True):
            found = json.loads(result.stdout or "{}")
            append_line(folder.actions, "disk", name=name, found=found, error=result.stderr)


def snapshots_of(scenario: Scenario, folder: RunFolder) -> dict[int, Path]:
    files = (file for region in scenario.regions for file in folder.snapshots(region).glob("*.f32"))
    return dict(sorted((int(file.stem), file) for file in files))


def evaluator(model: Model, programs: Programs, threads: int) -> list[Argument]:
    """The command that prints the loss of the snapshots that follow it."""
    if model.kind == "lm":
        return [programs["headwater-eval"], *flags(values=model.values, threads=threads)]
    return [*model.evaluate]


def losses_of(command: list[Argument], files: list[Path]) -> list[float | None]:
    result = call([*command, *files])
    try:
        losses = [json.loads(line)["loss"] for line in result.stdout.splitlines()]
    except (ValueError, KeyError, TypeError):
        losses = []
    if result.returncode or len(losses) != len(files):
        raise RunError(
            f'the evaluation must print one line {{"loss": ...}} for each of {len(files)} files, '
            f"but exited with {result.returncode}: {(result.stderr or result.stdout)[-500:]}"
        )
    return losses
