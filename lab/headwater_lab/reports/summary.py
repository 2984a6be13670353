"""A report in words, for the terminal and the page alike."""

from typing import Any

Report = dict[str, Any]


def passed(report: Report) -> bool:
    return not report["violations"] and not report["unmet"]


def number(value: float | None, digits: int, unit: str = "") -> str:
    return "none" if value is None else f"{value:,.{digits}f}{unit}"


def key_figures(report: Report) -> dict[str, str]:
    def quantiles(field: str, digits: int = 1) -> str:
        return " / ".join(number(report[field][name], digits, " s") for name in ("p50", "p99"))

    def worst_link(field: str) -> float | None:
        values = [link[field] for link in report["wan"].values() if link[field] is not None]
        return max(values, default=None)

    rows = {
        "Versions": number(report["versions"], 0),
        "Tokens": number(report["tokens"], 0),
        "Busy": number(report["busy"], 3),
        "Goodput / worst region": " / ".join(
            number(report[field], 3) for field in ("goodput", "worst_region_goodput")
        ),
        "Discount / worst region": " / ".join(
            number(report.get(field), 3) for field in ("discount", "worst_region_discount")
        ),
        "Say off by": number(report.get("say_error"), 3),
        "Period p50 / p99": quantiles("period_s"),
        "Round p50 / p99": quantiles("round_s", 2),
        "Longest gap": number(report["max_version_gap_s"], 1, " s"),
        "Freshness p50 / p99": quantiles("freshness_s"),
        "Peak share of a budget": number(worst_link("peak_budget_share"), 3),
        "Queue delay p99": number(worst_link("queue_delay_ms_p99"), 0, " ms"),
        "Hub memory / disk": " / ".join(
            number(report[field], 0, " MB") for field in ("hub_peak_rss_mb", "hub_peak_disk_mb")
        ),
        "Hub CPU": number(report["hub_cpu_s"], 1, " s"),
    }
    if hosts := report.get("hosts"):
        busiest, fullest = hosts["busiest_cpu"], hosts["fullest_memory"]
        rows["Busiest host's CPU"] = f"{busiest['cpu_share']:.0%} of {busiest['cores']} cores"
        rows["Fullest host's memory"] = "{peak_used_mb:,.0f} of {memory_mb:,.0f} MB".format(
            **fullest
        )
    if report["loss"]:
        first, last = number(report["loss"][0][1], 3), number(report["final_loss"], 4)
        rows["Validation loss"] = f"{first} to {last}"
    if report["target_loss"] is not None:
        seconds = report["time_to_target_s"]
        reached = "not reached" if seconds is None else number(seconds, 1, " s")
        rows[f"Time to loss {report['target_loss']:g}"] = reached
    return rows


def findings(report: Report) -> list[str]:
    violations = [f"{v['promise']} violated: {v['detail']}" for v in report["violations"]]
    return violations + [f"Expectation not met: {key}" for key in report["unmet"]]


def summary_of(report: Report) -> str:
    lines = [f"  {name:<24}{value}" for name, value in key_figures(report).items()]
    lines += [f"Not checked: {note}." for note in report["unchecked"]]
    return "\n".join(lines + (findings(report) or ["No promise or expectation was broken."]))
