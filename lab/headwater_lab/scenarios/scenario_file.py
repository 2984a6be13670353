"""Reads and validates scenario files. lab/README.md describes the keys."""

import re
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from headwater_lab.errors import UsageError
from headwater_lab.scenarios.faults import ROLES
from headwater_lab.scenarios.scenario import (
    BLOCK_VALUES,
    Event,
    Lan,
    Link,
    Model,
    Region,
    Scenario,
    Site,
)
from headwater_lab.scenarios.table import Table, shown

MAX_FILE_BYTES = 1 << 20
MAX_KEY_DOTS = 5000
MAX_REGIONS = 32
MAX_SITES = 1000
MAX_STRIPES = 64
MAX_SPARES = 8
MAX_RANKS = 256
MAX_SECONDS = 30 * 86400
DEFAULT_REPLICAS = 8

TOP_KEYS = (
    "seed",
    "duration_s",
    "model",
    "disk",
    "promises",
    "wan",
    "lan",
    "hub",
    "region",
    "event",
    "expect",
)
MODEL_KEYS = ("kind", "values", "lr_decay", "snapshots", "command", "evaluate", "options", "ranks")
LINK_KEYS = ("mbit_s", "budget_mbit_s", "loss_percent")
REGION_KEYS = (
    "name",
    "sites",
    "step_ms",
    "slowdown",
    "data_skew",
    "replica",
    "spares",
    "lan_mbit_s",
    *LINK_KEYS,
)
EXPECT_KEYS = (
    "min_busy",
    "min_goodput",
    "max_say_error",
    "min_region_goodput",
    "max_version_gap_s",
    "min_versions",
    "max_final_loss",
    "max_versions_to_name",
)
EVENT_KEYS = {
    "kill": (),
    "pause": (),
    "wipe": (),
    "old_disk": ("age_s",),
    "rot": (),
    "restore": (),
    "promote": (),
    "demote": (),
    "backup": (),
    "partition": ("one_way",),
    "cut": ("one_way",),
    "link": ("mbit_s", "loss_percent", "detour_ms"),
    "slow": ("factor",),
    "poison": ("value",),
    "break": ("value",),
}
EVENT_OPTIONS = sorted({key for keys in EVENT_KEYS.values() for key in keys})
NETWORK_EVENTS = ("partition", "cut", "link")
SITE_EVENTS = ("slow", "poison", "break")
BREAKS = ("flip", "random", "corrupt", "garbage")
NUMBERED_TARGETS = ("site", "stripe", "spare")


def load_scenario(file: Path, overrides: Sequence[str] = ()) -> Scenario:
    try:
        source = read_toml(file)
        for override in overrides:
            apply_override(source, override)
        return parse_scenario(source)
    except UsageError as error:
        raise UsageError(f"{file}: {error}") from None


def read_toml(file: Path) -> dict[str, Any]:
    try:
        with file.open("rb") as stream:
            data = stream.read(MAX_FILE_BYTES + 1)
        if len(data) > MAX_FILE_BYTES:
            raise UsageError("it is over 1 MiB; give a scenario file")
        return parse_toml(data.decode("utf-8-sig"))
    except OSError as error:
        raise UsageError(f"{error.strerror}; give the path of a scenario file") from None
    except UnicodeDecodeError:
        raise UsageError("it is not UTF-8; save it in that encoding") from None
    except (ValueError, RecursionError) as error:
        raise UsageError(f"it is not valid TOML: {error}") from None


def parse_toml(text: str) -> dict[str, Any]:
    # tomllib takes time and memory by the square of a dotted key's parts. A key ends before a `=`
    # or a `]` on its line, so this counts every such dot and some others.
    lines = text.split("\n")
    if sum(line.count(".", 0, max(*map(line.rfind, "=]"), 0)) for line in lines) > MAX_KEY_DOTS:
        raise UsageError(f"its keys and lists have over {MAX_KEY_DOTS} dots; give a scenario file")
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        # The cause may be a character that can't be seen, such as a no-break space.
        if place := re.search(r"line (\d+), column (\d+)", str(error)):
            rest = lines[int(place[1]) - 1][int(place[2]) - 1 :]
            raise ValueError(f"{error}, where it has {rest[:20]!a}") from None
        raise


def apply_override(source: dict[str, Any], override: str) -> None:
    """Applies KEY=VALUE. In a list, a part of KEY is a position, a region's name or `*`."""
    key, equals, text = override.partition("=")
    if not equals or not key.strip():
        raise UsageError(f"--set {override}: write it as KEY=VALUE, such as hub.beat=fastest")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except (ValueError, RecursionError):
        value = text
    *path, last = key.strip().split(".")
    places: list[Any] = [source]
    for part in path:
        places = [child for place in places for child in _children(place, part)]
    if not places or not all(isinstance(place, dict) for place in places):
        raise UsageError(
            f"--set {key}: the scenario has no such table; write keys like model.values, "
            "region.NAME.sites, region.*.step_ms or event.0.at_s"
        )
    for place in places:
        place[last] = value


def _children(place: Any, part: str) -> list[Any]:
    if isinstance(place, dict):
        return [place.setdefault(part, {})]
    if not isinstance(place, list):
        return []
    tables = [item for item in place if isinstance(item, dict)]
    return [t for index, t in enumerate(tables) if part in ("*", str(index), t.get("name"))]


def parse_scenario(source: dict[str, Any]) -> Scenario:
    top = Table(source, "", TOP_KEYS)
    promises = top.table("promises", ("max_staleness", "silence_s"))
    wan = top.table("wan", (*LINK_KEYS, "rtt_ms", "mtu"))
    expect = top.table("expect", EXPECT_KEYS)
    hub = top.scalars("hub")
    stripes = top.table("hub", list(hub)).integer("stripes", 1, MAX_STRIPES, 1)
    regions, sites = _regions(top, wan, stripes)
    model = _model(top.table("model", MODEL_KEYS), len(sites), stripes)
    if "max_final_loss" in expect and not model.has_loss:
        expect.refuse("max_final_loss", "this model has no loss; remove it")
    duration_s = top.number("duration_s", 1, MAX_SECONDS)
    rtt_ms = wan.numbers("rtt_ms", 0, 10_000, (80, 200))
    if len(rtt_ms) not in (1, 2) or rtt_ms[0] > rtt_ms[-1]:
        wan.refuse("rtt_ms", "give the shortest and the longest round trip, such as [80, 200]")
    events = top.tables("event", ("at_s", "do", "target", "for_s", *EVENT_OPTIONS))
    return Scenario(
        source=source,
        seed=top.integer("seed", 0, 2**32 - 1, 1),
        duration_s=duration_s,
        model=model,
        max_staleness=promises.integer("max_staleness", 0, 10**6, 4),
        silence_s=promises.number("silence_s", 0.01, 86400, 5),
        rtt_ms=(rtt_ms[0], rtt_ms[-1]),
        mtu=wan.integer("mtu", 576, 9000, 1500),
        lan=_lan(top.table("lan", ("rtt_ms", "mbit_s", "mtu", "hub"))) if "lan" in top else None,
        disk_mb_s=top.table("disk", ("mb_s",)).optional_number("mb_s", 0.001, 1e6),
        hub=hub,
        regions=regions,
        sites=sites,
        events=tuple(_event(table, regions, sites, model) for table in events),
        expect={key: expect.number(key, 0, 1e9) for key in EXPECT_KEYS if key in expect},
    )


def _lan(table: Table) -> Lan:
    return Lan(
        rtt_ms=table.number("rtt_ms", 0, 10_000, 0),
        mbit_s=table.number("mbit_s", 0.01, 1e6, 1e6),
        mtu=table.integer("mtu", 576, 65_000, 65_000),
        hub=table.choice("hub", ("apart", "at-sites", "together"), "apart"),
    )


def _model(table: Table, sites: int, stripes: int) -> Model:
    kind = table.choice("kind", ("lm", "synthetic", "script"))
    for key in ("command", "evaluate"):
        if key in table and kind != "script":
            table.refuse(key, 'it goes only with kind = "script"')
    if "ranks" in table and kind != "synthetic":
        table.refuse("ranks", 'it goes only with kind = "synthetic"')
    values = table.integer("values", 1, 2**40, 1 if kind == "script" else None)
    least = 2 * sites * stripes * BLOCK_VALUES
    if kind == "synthetic" and values < least:
        table.refuse("values", f"the marks of {sites} sites need at least {least}")
    return Model(
        kind=kind,
        values=values,
        lr_decay=table.flag("lr_decay", False),
        snapshots=table.integer("snapshots", 1, 1000, 60),
        command=table.texts("command", '["python", "train.py"]') if kind == "script" else (),
        evaluate=table.texts("evaluate", '["python", "loss.py"]') if "evaluate" in table else (),
        options=table.scalars("options"),
        ranks=table.integer("ranks", 1, MAX_RANKS, 1),
    )


def _regions(top: Table, wan: Table, stripes: int) -> tuple[tuple[Region, ...], tuple[Site, ...]]:
    tables = top.tables("region", REGION_KEYS)
    if not 1 <= len(tables) <= MAX_REGIONS:
        raise UsageError(f"there are {len(tables)} [[region]] tables; give 1 to {MAX_REGIONS}")
    regions: list[Region] = []
    sites: list[Site] = []
    for table in tables:
        region = _region(table, wan, stripes, regions)
        regions.append(region)
        if region.lan_mbit_s and "lan" not in top:
            table.refuse("lan_mbit_s", "it needs a [lan] table; add one")
        count = table.integer("sites", 0, MAX_SITES)
        step_ms = table.number("step_ms", 1, 3_600_000, 400)
        slowdown = table.numbers("slowdown", 0.01, 1000, ())
        for number in range(count):
            factor = slowdown[number] if number < len(slowdown) else 1
            sites.append(Site(len(sites), region, number, step_ms * factor))
    if not 1 <= len(sites) <= MAX_SITES:
        raise UsageError(f"region.sites add up to {len(sites)}; give 1 to {MAX_SITES} in all")
    if not any(region.replica for region in regions):
        raise UsageError("region.replica is false everywhere; let at least one hub vote")
    return tuple(regions), tuple(sites)


def _region(table: Table, wan: Table, stripes: int, earlier: list[Region]) -> Region:
    name = table.text("name")
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_-]{0,31}", name):
        table.refuse("name", "use up to 32 ASCII letters, digits, - and _")
    if any(region.name == name for region in earlier):
        table.refuse("name", "another region has that name; give each its own")

    def holder(key: str) -> Table:
        return table if key in table else wan

    mbit_s = holder("mbit_s").number("mbit_s", 0.01, 1e6)
    loss_percent = holder("loss_percent").number("loss_percent", 0, 100, 0)
    return Region(
        index=len(earlier),
        name=name,
        link=Link(mbit_s, loss_percent),
        budget_mbit_s=holder("budget_mbit_s").number("budget_mbit_s", 0.01, 1e6, mbit_s),
        data_skew=table.number("data_skew", 0, 1, 0),
        replica=table.flag("replica", sum(r.replica for r in earlier) < DEFAULT_REPLICAS),
        stripes=stripes,
        spares=table.integer("spares", 0, MAX_SPARES, 0),
        lan_mbit_s=table.number("lan_mbit_s", 0.01, 1e6) if "lan_mbit_s" in table else None,
    )


def _event(table: Table, regions: Sequence[Region], sites: Sequence[Site], model: Model) -> Event:
    do = table.choice("do", tuple(EVENT_KEYS))
    for key in EVENT_OPTIONS:
        if key in table and key not in EVENT_KEYS[do]:
            table.refuse(key, f'it does not go with do = "{do}"; remove it')
    if do == "link" and not any(key in table for key in EVENT_KEYS[do]):
        table.refuse("mbit_s", "give the link's new mbit_s, loss_percent or detour_ms")
    if do in SITE_EVENTS and model.kind == "script":
        table.refuse("do", 'a script does not obey that; use kind = "lm" or "synthetic"')
    if do == "break" and model.kind != "lm":
        table.refuse("do", 'a synthetic site has no gradients to break; use kind = "lm"')
    values = BREAKS if do == "break" else ("nan", "huge")
    written = table.texts("target", '["site:oslo/3"]')
    targets = tuple(one for target in written for one in _each_in_range(target))
    known = {site.name for site in sites} | {m.target for r in regions for m in r.machines}
    for target in targets:
        if problem := _target_problem(do, target, regions, known):
            table.refuse("target", problem)
    if do == "cut" and len(set(targets)) < 2 and "all" not in targets:
        table.refuse("target", "name at least two regions to cut from each other")
    return Event(
        at_s=table.number("at_s", 0, MAX_SECONDS),
        do=do,
        targets=targets,
        for_s=table.optional_number("for_s", 0, MAX_SECONDS),
        age_s=table.number("age_s", 0, MAX_SECONDS, None if do == "old_disk" else 0),
        one_way=table.flag("one_way", False),
        mbit_s=table.optional_number("mbit_s", 0.001, 1e6),
        loss_percent=table.optional_number("loss_percent", 0, 100),
        detour_ms=table.optional_number("detour_ms", 0, 2000),
        factor=table.number("factor", 0.01, 1000, None if do == "slow" else 1),
        value=table.choice("value", values, values[0]),
    )


def _each_in_range(target: str) -> list[str]:
    """site:oslo/2-4 is three targets."""
    match = re.fullmatch(r"(.*/)([0-9]{1,4})-([0-9]{1,4})", target)
    numbers = range(int(match[2]), int(match[3]) + 1) if match else ()
    return [f"{match[1]}{number}" for number in numbers] if match and numbers else [target]


def _target_problem(do: str, target: str, regions: Sequence[Region], known: set[str]) -> str:
    kind, _, place = target.partition(":")
    by_role = [f"stripe:{role}/{stripe}" for role in ROLES for stripe in range(regions[0].stripes)]
    if target not in ("leader", "all", *by_role):
        if kind not in (*NUMBERED_TARGETS, "aggregator", "replica", "region"):
            return (
                "use site:REGION/N, stripe:REGION/N, spare:REGION/N, aggregator:REGION, "
                "replica:REGION, region:REGION, leader or all"
            )
        name = place.partition("/")[0] if kind in NUMBERED_TARGETS else place
        names = [region.name for region in regions]
        if name not in names:
            return f"no region is named {shown(name)}; use one of {', '.join(names)}"
        if kind in NUMBERED_TARGETS and target not in known:
            count = sum(other.startswith(f"{kind}:{name}/") for other in known)
            return f"{name} has {count} {kind}s; write {kind}:{name}/N, with N counted from 0"
    if do in NETWORK_EVENTS and kind in NUMBERED_TARGETS:
        return f"{do} acts on regions; use region:REGION or leader"
    if do in SITE_EVENTS and kind not in ("site", "region", "all"):
        return f"{do} acts on sites; use site:REGION/N, region:REGION or all"
    if do == "partition" and target == "all":
        return 'that leaves no rest to be cut from; use do = "cut" to part all regions'
    return ""
