"""Turns a site's events into log lines and receipts.

The logger `headwater` gets lines for people. The logger `headwater.events` gets every event at
level DEBUG, as a dict in the record's `event` attribute.
"""

import logging
import sys
import threading
import time
from collections import deque
from typing import Any

from headwater import _native
from headwater.records import Receipt

KEPT_RECEIPTS = 1000
TRANSFER_LINE_EVERY_S = 2.0

_logger = logging.getLogger("headwater")
_event_logger = logging.getLogger("headwater.events")


def say(level: int, line: str) -> None:
    """A program that hasn't set up logging still sees why it waits."""
    if _logger.hasHandlers():
        _logger.log(level, "%s", line)
    elif level >= (_logger.level or logging.INFO):
        print(f"headwater: {line}", file=sys.stderr, flush=True)


def record(event: str, **fields: object) -> None:
    if _event_logger.isEnabledFor(logging.DEBUG):
        fields = {"event": event, "t": time.monotonic(), **fields}
        _event_logger.debug("%s", fields, extra={"event": fields})


class EventPump(threading.Thread):
    """Runs until the native site is closed."""

    def __init__(self, native: _native.Site, quiet: bool) -> None:
        super().__init__(name="headwater-events", daemon=True)
        self.receipts: deque[Receipt] = deque(maxlen=KEPT_RECEIPTS)
        self._native = native
        self._news_level = logging.DEBUG if quiet else logging.INFO
        self._transfer_line_at = 0.0
        self._transferred_bytes: int | None = None

    def run(self) -> None:
        while (event := self._native.next_event()) is not None:
            if event["event"] == "transfer":
                self._on_transfer(event)
                continue
            record(**event)
            if event["event"] == "log":
                say(logging.WARNING if event["warning"] else self._news_level, event["line"])
            elif event["event"] == "receipt":
                fields = ("first_update", "last_update", "delta", "refusal")
                self.receipts.append(Receipt(*(event[field] for field in fields)))

    def _on_transfer(self, event: dict[str, Any]) -> None:
        done, total = event["done_bytes"], event["total_bytes"]
        if self._transferred_bytes is None or done < self._transferred_bytes:
            self._transfer_line_at = event["t"]  # A new transfer. A short one needs no line.
        self._transferred_bytes = done if done < total else None
        if event["t"] - self._transfer_line_at >= TRANSFER_LINE_EVERY_S:
            self._transfer_line_at = event["t"]
            line = f"moving the model: {done / 1e6:,.0f} of {total / 1e6:,.0f} MB"
            say(self._news_level, line)
