"""Writes the little of TOML that cluster and scenario files need."""

import json
import re
from collections.abc import Mapping
from typing import Any


def toml_of(document: Mapping[str, Any], path: str = "") -> str:
    """Values are scalars, lists of them, tables and lists of tables."""
    top, sections = {}, []
    for key, value in document.items():
        if isinstance(value, dict) and not path:
            sections.append(f"[{key}]\n{_pairs(value)}")
        elif isinstance(value, list) and (not path or (value and isinstance(value[0], dict))):
            sections += [f"[[{path}{key}]]\n{toml_of(table, f'{path}{key}.')}" for table in value]
        else:
            top[key] = value
    return "\n".join([_pairs(top), *sections])


def _pairs(table: Mapping[str, Any]) -> str:
    return "".join(f"{_pair(key, value)}\n" for key, value in table.items())


def _pair(key: str, value: object) -> str:
    """JSON and TOML write scalars and their lists alike."""
    name = key if re.fullmatch(r"[\w-]+", key, re.ASCII) else json.dumps(key)
    if isinstance(value, dict):
        return f"{name} = {{{', '.join(_pair(*each) for each in value.items())}}}"
    return f"{name} = {json.dumps(value)}"
