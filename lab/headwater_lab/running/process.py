"""Child processes that never outlive the lab."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from headwater_lab.errors import UsageError

Argument = str | Path | int | float

# Hubs and the network have machines of their own in reality, so trainers must not starve them.
PRIORITY_GAP = 10
YIELDING = ("nice", "-n", str(PRIORITY_GAP))
# The signal comes when the starting thread ends, so a thread must outlive what it starts.
TIED_TO_LAB = ("setpriv", "--pdeathsig", "KILL")


@dataclass(frozen=True)
class Programs:
    """Finds the built programs: in `folder`, or else in a checkout, a wheel or on PATH."""

    folder: Path | None = None

    def __getitem__(self, name: str) -> Path:
        packages = Path(__file__).resolve().parents[2]
        wheels = [packages / "headwater_lab/bin", packages / "headwater/bin"]
        usual = [packages.parent / "build/bin", *wheels, *os.get_exec_path()]
        folders = [self.folder] if self.folder else [*usual, Path(sys.executable).parent]
        found = shutil.which(name, path=os.pathsep.join(str(folder) for folder in folders))
        if not found:
            raise UsageError(f"{name} was not found; run `make build`, or give its folder as --bin")
        return Path(found).absolute()


@contextlib.contextmanager
def raised_priority() -> Iterator[None]:
    """Where that is allowed, puts YIELDING children level with the machine's other work."""
    before = os.nice(0)
    with contextlib.suppress(PermissionError):
        os.nice(-PRIORITY_GAP)
    try:
        yield
    finally:
        os.nice(before - os.nice(0))


def flags(**values: Argument) -> list[str]:
    """flags(step_ms=400) is ["--step-ms", "400"]."""
    pairs = (("--" + name.replace("_", "-"), str(value)) for name, value in values.items())
    return [word for pair in pairs for word in pair]


def command_line(command: Sequence[Argument], enter: Sequence[str] = ()) -> list[str]:
    """`enter` comes first, since a change of namespace may clear the tie to the lab."""
    return [*enter, *TIED_TO_LAB, *(str(argument) for argument in command)]


def call(
    command: Sequence[Argument], enter: Sequence[str] = (), timeout_s: float | None = None
) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        command_line(command, enter),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout_s,
        check=False,
    )


def last_words(log: Path) -> str:
    return " | ".join(log.read_text(errors="replace").strip().splitlines()[-3:])[-500:]


class Process:
    """One program, which can be started again after it has ended."""

    def __init__(self, argv: Sequence[str], log: Path, environment: Mapping[str, str]) -> None:
        self.log = log
        self._argv = argv
        self._environment = {**os.environ, **environment}
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        return self._child.pid if self._child else None

    def start(self) -> None:
        with self.log.open("ab") as log:
            self._child = subprocess.Popen(
                self._argv,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self._environment,
                process_group=0,
            )

    def send(self, number: signal.Signals) -> None:
        if self._child and self._child.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._child.pid, number)

    def hold(self) -> None:
        """Returns once all its threads have stopped, with none in the middle of a write."""
        self.send(signal.SIGSTOP)
        if self._child and self._child.returncode is None:
            os.waitid(os.P_PID, self._child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def exit_code(self) -> int | None:
        """Set once it has ended by itself."""
        return self._child.poll() if self._child else None

    def wait(self, timeout_s: float) -> None:
        if self._child:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._child.wait(timeout_s)

    def kill(self) -> None:
        self.send(signal.SIGKILL)
        if self._child:
            self._child.wait()
            self._child = None
