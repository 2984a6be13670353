"""Files of JSON lines, which is what every record is."""

import json
import time
from pathlib import Path
from typing import Any

Line = dict[str, Any]


def append_line(file: Path, event: str, **fields: object) -> None:
    with file.open("a") as stream:
        stream.write(json.dumps({"t": time.monotonic(), "event": event, **fields}) + "\n")


class Tail:
    """Reads a file that another process is still writing."""

    def __init__(self, file: Path) -> None:
        self._file = file
        self._offset = 0

    def read(self) -> list[Line]:
        """The whole lines that are new since the last call."""
        try:
            with self._file.open("rb") as stream:
                stream.seek(self._offset)
                data = stream.read()
        except FileNotFoundError:
            return []
        data = data[: data.rfind(b"\n") + 1]
        self._offset += len(data)
        return [json.loads(line) for line in data.splitlines()]


def read_lines(file: Path) -> list[Line]:
    return Tail(file).read()
