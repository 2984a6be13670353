"""Runs a user's training script as one site: python script_site.py SCRIPT [ARGUMENT ...]

It writes the events that the `headwater` package logs to the site's record, and pads each step to
the scenario's time. It runs under the script's own Python, so it imports nothing of the lab.
"""

import json
import logging
import os
import runpy
import sys
import time
from pathlib import Path
from typing import Any


class Recorder(logging.Filter):
    """A filter, since a handler's lock would hold up other threads' events while a step sleeps."""

    def __init__(self, record: Path, control: Path, step_s: float) -> None:
        super().__init__()
        self._file = os.open(record, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._control = control
        self._step_s = step_s
        self._began = time.monotonic()
        self._write({"event": "start", "t": self._began})

    def filter(self, record: logging.LogRecord) -> bool:
        line = vars(record)["event"]
        self._write(line | self._pad_step() if line["event"] == "step" else line)
        if line["event"] in ("join", "step"):
            self._began = time.monotonic()
        return False

    def _pad_step(self) -> dict[str, Any]:
        control = json.loads(self._control.read_text()) if self._control.exists() else {}
        nominal_s = self._step_s * control.get("slow", 1)
        time.sleep(max(0, self._began + nominal_s - time.monotonic()))
        times = {"t": time.monotonic(), "began": self._began, "nominal_s": nominal_s}
        return times | {"poisoned": False}

    def _write(self, line: dict[str, Any]) -> None:
        os.write(self._file, json.dumps(line).encode() + b"\n")


def main() -> None:
    record, control, step_ms = (
        os.environ[f"HEADWATER_LAB_{name}"] for name in ("RECORD", "CONTROL", "STEP_MS")
    )
    logger = logging.getLogger("headwater.events")
    logger.setLevel(logging.DEBUG)
    logger.addFilter(Recorder(Path(record), Path(control), float(step_ms) / 1000))
    del sys.argv[0]
    sys.path[0] = str(Path(sys.argv[0]).resolve().parent)
    runpy.run_path(sys.argv[0], run_name="__main__")


if __name__ == "__main__":
    main()
