"""Records what a run's backups were said to hold, and what a new run gets from each."""

import json
import re
import shutil
from pathlib import Path

from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import Line, append_line
from headwater_lab.running.ports import reserve_ports
from headwater_lab.running.process import Argument, Process, Programs, call, command_line, flags
from headwater_lab.scenarios.scenario import Scenario

PATIENCE_S = 120
WROTE = re.compile(r"wrote version (\d+) \((\w+)\) to ([^\n]*?)(: step|$)", re.MULTILINE)


class _FailedError(Exception):
    pass


def open_backups(scenario: Scenario, folder: RunFolder, programs: Programs) -> None:
    """Of each that a command confirmed, or that looks finished though its command was killed."""
    for region in scenario.regions:
        log = folder.backup_log(region)
        said = WROTE.findall(log.read_text(errors="replace")) if log.exists() else []
        finished = (file.parent for file in folder.backups(region).glob("*/backup.hw"))
        for backup in sorted({*finished, *(Path(words[2]) for words in said)}):
            try:
                found = _start_from(backup, folder, programs)
            except _FailedError as error:
                found = {"error": str(error)}
            version = int(backup.name.split("-")[1])
            append_line(folder.actions, "backup", name=region.hub, version=version, **found)


def _start_from(backup: Path, folder: RunFolder, programs: Programs) -> Line:
    run = folder.scratch / "from-backup"

    def words(command: str, *more: Argument) -> list[Argument]:
        return [programs["headwater"], command, run, *more, "--region=new"]

    def output(command: str, *more: Argument) -> str:
        result = call(words(command, *more), timeout_s=3 * PATIENCE_S)
        if result.returncode:
            raise _FailedError(result.stderr.strip())
        return result.stdout

    serve = words("serve", *flags(runtime=run / "runtime"))
    hub = Process(command_line(serve), folder.log("from-backup"), {})
    patiently = flags(timeout_s=PATIENCE_S)
    try:
        output("init", *flags(from_backup=backup, base_port=reserve_ports(2)[0]))
        call([programs["headwater"], "begin", run, "--offline"])
        hub.start()
        digest = WROTE.findall(output("export", run / "model", *patiently))[0][1]
        members = map(json.loads, output("members", "--json", *patiently).splitlines())
        return {"digest": digest, "tokens": sum(each["applied_tokens"] for each in members)}
    finally:
        hub.kill()
        shutil.rmtree(run, ignore_errors=True)
