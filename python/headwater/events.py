"""Turns a site's events into log lines, receipts and a record."""

import dataclasses
import json
import logging
import os
import sys
import threading
import time
from collections import deque
from contextlib import suppress
from typing import Any

from headwater import _native
from headwater.errors import HeadwaterError
from headwater.records import Receipt

KEPT_RECEIPTS = 1000
TRANSFER_LINE_EVERY_S = 2.0

_logger = logging.getLogger("headwater")


def say(level: int, line: str) -> None:
    """A program that hasn't set up logging still sees why it waits."""
    if _logger.hasHandlers():
        _logger.log(level, "%s", line)
    elif level >= (_logger.level or logging.INFO):
        with suppress(OSError, ValueError):  # Its reader may have gone, or it is closed.
            print(f"headwater: {line}", file=sys.stderr, flush=True)


class Record:
    """Appends each event, as a line of JSON, to the file that $HEADWATER_RECORD names."""

    def __init__(self, rank: int) -> None:
        path = os.environ.get("HEADWATER_RECORD") if rank == 0 else None
        try:
            self._file = open(path, "ab", buffering=0) if path else None  # noqa: SIM115
        except OSError as error:
            raise HeadwaterError(f"HEADWATER_RECORD={path}: {error.strerror}") from None

    def add(self, event: str, **fields: object) -> None:
        if file := self._file:
            line = json.dumps({"event": event, "t": time.monotonic(), **fields})
            try:
                file.write(f"{line}\n".encode())
            except OSError as error:
                self._file = None
                say(logging.WARNING, f"the record {file.name} ends here: {error.strerror}")

    def close(self) -> None:
        if self._file:
            self._file.close()


def _receipt_of(event: dict[str, Any]) -> Receipt:
    return Receipt(
        event["first_update"],
        event["last_update"],
        event["delta"],
        event["refusal"],
        verdict=event.get("verdict", "pending"),
        kept=event["discount"] * event["cap"] * event["limit"],
        reason=event["reason"],
    )


class EventPump(threading.Thread):
    """Runs until the native site is closed."""

    def __init__(self, native: _native.Site, record: Record, rank: int) -> None:
        super().__init__(name="headwater-events", daemon=True)
        self.receipts: deque[Receipt] = deque(maxlen=KEPT_RECEIPTS)
        self.judged_steps = 0  # The site's steps up to this one have their fates.
        self._unjudged: deque[tuple[int, int]] = deque()  # Updates, each with its last step.
        self._native = native
        self._record = record
        self._news_level = logging.INFO if rank == 0 else logging.DEBUG
        self._transfer_line_at = 0.0
        self._transferred_bytes: int | None = None

    def run(self) -> None:
        while (event := self._native.next_event()) is not None:
            if event["event"] == "transfer":
                self._on_transfer(event)
                continue
            self._record.add(**event)
            if event["event"] == "log":
                say(logging.WARNING if event["warning"] else self._news_level, event["line"])
            elif event["event"] == "update":
                self._unjudged.append((event["update"], event["last_step"]))
            elif event["event"] == "receipt":
                self.receipts.append(_receipt_of(event))
            elif event["event"] == "fate":
                self._on_fate(_receipt_of(event))

    def _on_fate(self, fate: Receipt) -> None:
        """Brings the receipts up to date. One that was lost with its hub is added."""
        while self._unjudged and self._unjudged[0][0] <= fate.last_update:
            self.judged_steps = self._unjudged.popleft()[1]
        places = [
            place
            for place, receipt in enumerate(self.receipts)
            if fate.first_update <= receipt.last_update <= fate.last_update
        ]
        for place in places:
            receipt = self.receipts[place]
            self.receipts[place] = dataclasses.replace(
                receipt,
                refusal=fate.refusal,
                verdict=fate.verdict,
                kept=receipt.kept * fate.kept,
                reason="; ".join(filter(None, [receipt.reason, fate.reason])),
            )
        if not places:
            self.receipts.append(fate)

    def _on_transfer(self, event: dict[str, Any]) -> None:
        done, total = event["done_bytes"], event["total_bytes"]
        if self._transferred_bytes is None or done < self._transferred_bytes:
            self._transfer_line_at = event["t"]  # A new transfer. A short one needs no line.
        self._transferred_bytes = done if done < total else None
        if event["t"] - self._transfer_line_at >= TRANSFER_LINE_EVERY_S:
            self._transfer_line_at = event["t"]
            line = f"moving the model: {done / 1e6:,.0f} of {total / 1e6:,.0f} MB"
            say(self._news_level, line)
