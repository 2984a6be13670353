"""Tells a running scenario that it has passed a loss, so that a timed run can end early."""

import json
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Self

from headwater_lab.errors import RunError
from headwater_lab.running.process import Argument, command_line

# The kernel gives such a process only the CPU time that no site or hub wants.
WHEN_IDLE = ("chrt", "--idle", "0")


class TargetWatch:
    """Evaluates the newest snapshot in the background, one at a time. The run's figures don't come
    from here: all snapshots are evaluated once it has ended."""

    def __init__(
        self, loss: float | None, evaluator: Sequence[Argument], snapshots: Callable[[], list[Path]]
    ) -> None:
        self.loss = loss
        self._evaluator, self._snapshots = evaluator, snapshots
        self._file: Path | None = None
        self._child: subprocess.Popen[bytes] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._child:
            self._child.kill()
            self._child.communicate()

    def passed(self) -> bool:
        """Never waits."""
        if self.loss is None or (self._child and self._child.poll() is None):
            return False
        if self._child:
            output, self._child = self._child.communicate()[0], None
            try:
                loss = json.loads(output)["loss"]
            except (ValueError, KeyError, TypeError):
                raise RunError(f"the evaluation of {self._file} printed no loss") from None
            if loss is not None and loss <= self.loss:
                return True
        if (files := self._snapshots()) and files[-1] != self._file:
            self._file = files[-1]
            command = command_line([*WHEN_IDLE, *self._evaluator, self._file])
            self._child = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
            )
        return False
