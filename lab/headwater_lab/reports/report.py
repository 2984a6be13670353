"""Makes report.json, report.html and the summary from a run's record."""

import json
import operator
from pathlib import Path
from typing import Any

from headwater_lab.checks import unchecked_in, violations_in
from headwater_lab.errors import UsageError
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import Line
from headwater_lab.records.record import Record, only
from headwater_lab.reports.figures import figures_of
from headwater_lab.reports.page import page_of
from headwater_lab.reports.summary import Report
from headwater_lab.scenarios.scenario import Scenario
from headwater_lab.scenarios.scenario_file import read_toml
from headwater_lab.scenarios.table import Table

EXPECTATIONS = {
    "min_busy": ("busy", operator.ge),
    "min_goodput": ("goodput", operator.ge),
    "min_region_goodput": ("worst_region_goodput", operator.ge),
    "max_say_error": ("say_error", operator.le),
    "max_version_gap_s": ("max_version_gap_s", operator.le),
    "min_versions": ("versions", operator.ge),
    "max_final_loss": ("final_loss", operator.le),
    "max_versions_to_name": ("versions_to_name", operator.le),
}


def shared_target_loss(scenario_file: Path | None) -> float | None:
    """From target.toml beside the scenario file, or else in the checkout's scenarios/."""
    folders = [scenario_file.parent] if scenario_file else []
    for folder in (*folders, Path(__file__).resolve().parents[3] / "scenarios"):
        if (file := folder / "target.toml").exists():
            try:
                return Table(read_toml(file), "", ["loss"]).number("loss", 0, 1e9)
            except UsageError as error:
                raise UsageError(f"{file}: {error}") from None
    return None


def write_report(folder: RunFolder, target_loss: float | None) -> Report:
    record = Record.load(folder)
    report = report_of(record, target_loss)
    folder.report_json.write_text(json.dumps(report, indent=1) + "\n")
    folder.report_html.write_text(page_of(record, report), encoding="utf-8")
    return report


def report_of(record: Record, target_loss: float | None) -> Report:
    figures = figures_of(record, target_loss if record.losses else None)
    return {
        "violations": violations_in(record),
        "unmet": _unmet(record.scenario, figures),
        "unchecked": unchecked_in(record),
        "network": _network(only(record.actions, "begin")[0]),
        **figures,
    }


def _network(begin: Line) -> str:
    return "hosts" if "hosts" in begin else "emulated" if begin["emulated"] else "loopback"


def _unmet(scenario: Scenario, figures: dict[str, Any]) -> list[str]:
    def met(key: str) -> bool:
        field, compare = EXPECTATIONS[key]
        return figures[field] is not None and compare(figures[field], scenario.expect[key])

    return [key for key in scenario.expect if not met(key)]
