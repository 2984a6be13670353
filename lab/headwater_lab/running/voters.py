"""Changes a run's voters as an operator would: one at a time, and each until it is confirmed."""

from headwater_lab.records.lines import append_line
from headwater_lab.running.commands import Commands
from headwater_lab.running.process import Process
from headwater_lab.scenarios.scenario import Region

# What the command says if an earlier try of it took effect.
DONE_BEFORE = {"promote": "votes already", "demote": "doesn't vote"}


class VoterChanges:
    def __init__(self, commands: Commands) -> None:
        self._commands = commands
        self._voters = {region.index for region in commands.scenario.replicas}
        self._queue: list[tuple[str, Region]] = []
        self._process: Process | None = None

    def add(self, do: str, region: Region) -> None:
        self._queue.append((do, region))

    def advance(self) -> None:
        if not self._queue:
            return
        do, region = self._queue[0]
        after = self._voters | {region.index} if do == "promote" else self._voters - {region.index}
        if not self._process:
            self._note(self._voters, after)
            self._process = self._commands.change_voters(do, region)
        elif (code := self._process.exit_code()) is None:
            return
        elif code == 0 or DONE_BEFORE[do] in self._last_line(self._process):
            self._voters, self._process = after, None
            self._queue.pop(0)
            self._note(after)
            return
        self._process.start()

    def close(self) -> None:
        if self._process:
            self._process.kill()

    @staticmethod
    def _last_line(process: Process) -> str:
        return process.log.read_text(errors="replace").strip().rpartition("\n")[2]

    def _note(self, *sets: set[int]) -> None:
        """Any of these may be in force from now on."""
        append_line(self._commands.folder.actions, "voters", sets=[sorted(one) for one in sets])
