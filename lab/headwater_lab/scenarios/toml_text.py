"""Writes the little of TOML that cluster and scenario files need."""

import json
import re
from collections.abc import Mapping
from typing import Any


def toml_of(document: Mapping[str, Any], path: str = "") -> str:
    """Values are scalars, lists of them, flat tables and lists of tables."""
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
    """JSON and TOML write scalars and their lists alike."""
    keys = (key if re.fullmatch(r"[\w-]+", key, re.ASCII) else json.dumps(key) for key in table)
    return "".join(
        f"{key} = {json.dumps(v)}\n" for key, v in zip(keys, table.values(), strict=True)
    )
