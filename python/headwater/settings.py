"""Where a site finds its hub, its credential and its name. An argument always comes first."""

import json
import os
import re
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import SupportsFloat

from headwater import _native
from headwater.clock import Note
from headwater.errors import HeadwaterError

USUAL_CREDENTIALS = "~/.config/headwater/site.pem"

FilePath = str | os.PathLike[str]


Seen = tuple[int, int, int, int]  # A version's number, its digest's two halves, and its lineage.


@dataclass(frozen=True)
class Settings:
    hub: str
    credentials: str
    name: str
    region: str
    newest_seen: Seen | None
    notes: tuple[Note, ...] = ()


def positive(name: str, figure: SupportsFloat | None) -> float:
    """Zero for None. It may be infinite."""
    if figure is not None and not (isinstance(figure, SupportsFloat) and float(figure) > 0):
        raise HeadwaterError(f"{name} is {figure!r:.80}; give a positive number")
    return float(figure or 0)


def find_settings(
    hub: str | None,
    credentials: FilePath | None,
    name: str | None,
    state: Mapping[str, object] | None,
) -> Settings:
    for key, value in {"hub": hub, "name": name}.items():
        if value is not None and not isinstance(value, str):
            raise HeadwaterError(f"{key} is {value!r}; give a str")
    hub = hub or os.environ.get("HEADWATER_HUB")
    if not hub:
        raise HeadwaterError('no hub was given: pass hub="host:port", or set HEADWATER_HUB')
    file = Path(credentials or os.environ.get("HEADWATER_CREDENTIALS") or USUAL_CREDENTIALS)
    file = file.expanduser()
    if not file.exists():
        raise HeadwaterError(
            f"there is no credential at {file}. `headwater issue` and `headwater up` write each "
            "site's as RUN/credentials/sites/REGION/NAME.pem: pass it as credentials=, name it in "
            f"HEADWATER_CREDENTIALS, or copy it to {USUAL_CREDENTIALS}"
        )
    region, own_name = _native.holder_of(str(file))
    name = name or os.environ.get("HEADWATER_SITE") or own_name
    seen, notes = (None, ()) if state is None else read_state(state)
    return Settings(hub, str(file), name, region, seen, notes)


def read_state(state: Mapping[str, object]) -> tuple[Seen, tuple[Note, ...]]:
    """The newest version seen, and the notes of the site's schedules."""
    match state:
        case {"seen": str(seen)}:
            pass
        case {"version": int(number), "digest": str(digest)}:  # As release 0.1 saved it.
            seen = f"{number} {digest}"
        case _:
            seen = ""
    word = "([0-9a-f]{16})"
    if found := re.fullmatch(f"([0-9]{{1,19}}) {word}{word}(?:-{word})?( .+)?", seen):
        with suppress(ValueError, TypeError):
            notes = tuple(Note(*each) for each in json.loads(found[5] or "[]"))
            lineage = int(found[4] or "0", 16)
            return (int(found[1]), int(found[2], 16), int(found[3], 16), lineage), notes
    raise HeadwaterError("state= must be what a site's state_dict() returned")
