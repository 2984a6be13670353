"""Typed access to a TOML table, with errors that name the key and the fix."""

import difflib
import json
import math
from collections.abc import Sequence
from typing import Any, NoReturn

from headwater_lab.errors import UsageError


def shown(value: object) -> str:
    text = json.dumps(value, default=str, ensure_ascii=False)
    return text if len(text) <= 60 else text[:57] + "..."


class Table:
    """A getter without a default makes its key required."""

    def __init__(self, values: object, path: str, keys: Sequence[str]) -> None:
        if not isinstance(values, dict):
            raise UsageError(f"{path} is {shown(values)}; write it as a table, under [{path}]")
        self._values: dict[str, Any] = values
        self._prefix = f"{path}." if path else ""
        for key in values:
            if key not in keys:
                close = difflib.get_close_matches(key.lower(), keys, n=1)
                fix = f"did you mean {close[0]}?" if close else f"use one of {', '.join(keys)}"
                raise UsageError(f"{self._prefix}{key} is not a known key; {fix}")

    def __contains__(self, key: str) -> bool:
        return key in self._values

    def refuse(self, key: str, fix: str) -> NoReturn:
        found = shown(self._values[key]) if key in self._values else "missing"
        raise UsageError(f"{self._prefix}{key} is {found}; {fix}")

    def number(self, key: str, low: float, high: float, default: float | None = None) -> float:
        value: Any = self._values.get(key, default)
        if not _is_number(value, low, high):
            self.refuse(key, f"give a number from {low:g} to {high:g}")
        return float(value)

    def optional_number(self, key: str, low: float, high: float) -> float | None:
        return self.number(key, low, high) if key in self else None

    def integer(self, key: str, low: int, high: int, default: int | None = None) -> int:
        value: Any = self._values.get(key, default)
        if not _is_number(value, low, high) or value != int(value):
            self.refuse(key, f"give a whole number from {low} to {high}")
        return int(value)

    def numbers(
        self, key: str, low: float, high: float, default: Sequence[float]
    ) -> tuple[float, ...]:
        value: Any = self._values.get(key, default)
        values = value if isinstance(value, list | tuple) else [value]
        if not all(_is_number(item, low, high) for item in values):
            self.refuse(key, f"give a list of numbers from {low:g} to {high:g}")
        return tuple(float(item) for item in values)

    def flag(self, key: str, default: bool) -> bool:
        value: Any = self._values.get(key, default)
        if not isinstance(value, bool):
            self.refuse(key, "write true or false, without quotes")
        return value

    def text(self, key: str) -> str:
        value = self._values.get(key)
        if not isinstance(value, str):
            self.refuse(key, "give a text in quotes")
        return value

    def texts(self, key: str, example: str) -> tuple[str, ...]:
        value = self._values.get(key)
        values = [value] if isinstance(value, str) else value
        if not (isinstance(values, list) and values and all(isinstance(v, str) for v in values)):
            self.refuse(key, f"give a list of texts, such as {example}")
        return tuple(values)

    def choice(self, key: str, choices: Sequence[str], default: str | None = None) -> str:
        value: Any = self._values.get(key, default)
        if value not in choices:
            self.refuse(key, f"use one of {', '.join(shown(choice) for choice in choices)}")
        return str(value)

    def table(self, key: str, keys: Sequence[str]) -> "Table":
        return Table(self._values.get(key, {}), self._prefix + key, keys)

    def tables(self, key: str, keys: Sequence[str]) -> list["Table"]:
        values = self._values.get(key, [])
        if not isinstance(values, list):
            self.refuse(key, f"write each one under [[{key}]], with double brackets")
        return [Table(value, f"{key}.{index}", keys) for index, value in enumerate(values)]

    def scalars(self, key: str) -> dict[str, str | float | bool]:
        """A table whose keys another program checks."""
        values = self._values.get(key, {})
        table = Table(values, self._prefix + key, list(values) if isinstance(values, dict) else [])
        for name, value in values.items():
            if not (isinstance(value, str | bool) or _is_number(value, -math.inf, math.inf)):
                table.refuse(name, "give a number, a text in quotes, true or false")
        return dict(values)


def _is_number(value: object, low: float, high: float) -> bool:
    if isinstance(value, bool) or not isinstance(value, int | float):
        return False
    return low <= value <= high and abs(value) != math.inf
