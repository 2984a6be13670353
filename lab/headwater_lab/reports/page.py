"""report.html: one file, with no scripts and nothing to fetch."""

from collections import defaultdict
from html import escape
from importlib import resources

from headwater_lab.records import links, spans
from headwater_lab.records.record import Record, only
from headwater_lab.reports.chart import BOTTOM, TOP, Chart
from headwater_lab.reports.summary import Report, findings, key_figures, passed
from headwater_lab.scenarios.faults import DOWN, PAUSED
from headwater_lab.scenarios.scenario import Region, Site

WIDTH = 1000
MOST_POINTS = 600
STATES = {
    "counted": "work in a version",
    "uncounted": "work in none",
    "waiting": "no steps",
    "connected": "hub connected",
    "cut": "hub without a majority",
    "paused": "paused",
    "poisoned": "poisoned or broken",
    "down": "down",
}

Layers = dict[str, list[spans.Span]]


def page_of(record: Record, report: Report) -> str:
    scenario = record.scenario
    style = resources.files(__package__).joinpath("page.css").read_text()
    figures = "".join(
        f"<div><dt>{escape(name)}</dt><dd>{escape(value)}</dd></div>"
        for name, value in key_figures(report).items()
    )
    return f"""<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>Headwater run</title><style>{style}</style>
<h1>Headwater run</h1>
<p>{len(scenario.regions)} regions, {len(scenario.sites)} sites, {scenario.model.kind} model,
{scenario.duration_s:g} s, seed {scenario.seed}, {report["network"]} network</p>
{_verdict(report)}<dl>{figures}</dl>
{_loss(record, report)}{_timeline(record)}{_links(record, report)}{_events(record)}
</html>
"""


def _list(items: list[str]) -> str:
    return "<ul>" + "".join(f"<li>{escape(item)}</li>" for item in items) + "</ul>"


def _legend(names: dict[str, str]) -> str:
    keys = " ".join(f'<span class="key {style}">{name}</span>' for style, name in names.items())
    return f"<p>{keys}</p>"


def _verdict(report: Report) -> str:
    notes = "".join(f"<p>Not checked: {escape(note)}.</p>" for note in report["unchecked"])
    if passed(report):
        return f'<div class="verdict"><b>No promise or expectation was broken.</b>{notes}</div>'
    return (
        f'<div class="verdict failed"><b>The run failed.</b>{_list(findings(report))}{notes}</div>'
    )


def _loss(record: Record, report: Report) -> str:
    points = [(t, loss) for t, loss in report["loss"] if loss is not None]
    if not points:
        return ""
    target = report["target_loss"]
    # The untrained model's loss would flatten all the rest.
    values = [loss for _, loss in points[1:] or points] + ([] if target is None else [target])
    margin = 0.08 * (max(values) - min(values)) + 0.01
    chart = Chart(
        (WIDTH, 320), record.end - record.begin, min(values) - margin, max(values) + margin
    )
    chart.y_axis(".2f")
    for line in only(record.actions, "fault"):
        chart.rule(line["t"] - record.begin, "fault", line["text"])
    if target is not None:
        chart.level(target, "limit", f"target {target:g}")
    chart.line(points[1:], "curve")
    for t, loss in points[1:] or points:
        chart.dot(t, loss, f"{loss:.4f} at {t:.0f} s")
    note = f"Of acknowledged versions, from {points[0][1]:.2f} at first. Dotted lines are events."
    note += "" if target is None else " The dashed line is the target."
    return f"<h2>Validation loss</h2><p>{note}</p>{chart.svg('Validation loss over time')}"


def _timeline(record: Record) -> str:
    scenario = record.scenario
    rows = len(scenario.sites) + 2 * len(scenario.regions)
    height = TOP + BOTTOM + rows * max(6, min(14, 500 // rows))
    chart = Chart((WIDTH, height), record.end - record.begin, rows, 0)
    work = _work(record)
    row = 0
    for region in scenario.regions:
        sites = scenario.sites_of(region)
        chart.label(row + (len(sites) + 1) / 2, region.name)
        strips = {region.hub: _hub_layers(record, region)}
        strips |= {site.name: _site_layers(record, site, work[site]) for site in sites}
        for name, layers in strips.items():
            layers |= {state: record.history.in_state(name, state) for state in (PAUSED, DOWN)}
            for style, layer in layers.items():
                for start, end in layer:
                    title = f"{name}: {STATES[style]}, {record.at(start)} to {record.at(end)}"
                    chart.bar((start - record.begin, end - record.begin), row, style, title)
            row += 1
        row += 1
    note = "<p>Each region's first row is its hub. The last work of a run is still on its way.</p>"
    return (
        f"<h2>Hubs and sites</h2>{note}{_legend(STATES)}{chart.svg('Timeline of hubs and sites')}"
    )


def _work(record: Record) -> dict[Site, Layers]:
    out: dict[Site, Layers] = defaultdict(lambda: {"uncounted": [], "counted": []})
    pixel_s = (record.end - record.begin) / WIDTH
    for update in record.updates:
        style = "counted" if record.kept.get(update.delta or "", 0) > 0.5 else "uncounted"
        for step in update.steps:
            end = step["began"] + 1.1 * step["nominal_s"] + pixel_s
            out[update.site][style].append((step["began"], end))
    return out


def _hub_layers(record: Record, region: Region) -> Layers:
    return {"cut": [(record.begin, record.end)], "connected": record.history.connected(region)}


def _site_layers(record: Record, site: Site, work: Layers) -> Layers:
    return {
        "waiting": [(record.begin, record.end)],
        **{style: spans.merged(steps) for style, steps in work.items()},
        "poisoned": record.history.when(
            lambda phase: site.name in phase.conditions.poison | phase.conditions.broken
        ),
    }


def _links(record: Record, report: Report) -> str:
    if not record.wan:
        return ""
    top = max(1.1, *(link["peak_budget_share"] for link in report["wan"].values()))
    figures = []
    for region in record.scenario.regions:
        chart = Chart((WIDTH // 2, 150), record.end - record.begin, 0, top)
        chart.y_axis(".0%")
        chart.level(1, "limit", "budget")
        for direction in ("in", "out"):
            shares = links.budget_shares(record, region, f"offered_{direction}")
            points = [(t - record.begin, s) for t, s in shares if record.begin <= t <= record.end]
            chart.line(points[:: 1 + len(points) // MOST_POINTS], direction)
        peak = report["wan"][region.name]["peak_budget_share"]
        caption = f"{region.name}: budget {region.budget_mbit_s:g} Mbit/s, peak {peak:.0%}"
        figures.append(
            f"<figure><figcaption>{escape(caption)}</figcaption>{chart.svg(caption)}</figure>"
        )
    return (
        "<h2>Links</h2><p>Wire bytes offered over the last 5 s, as a share of the budget.</p>"
        + _legend({"out": "out", "in": "in", "limit": "budget"})
        + f'<div class="links">{"".join(figures)}</div>'
    )


def _events(record: Record) -> str:
    lines = [f"{record.at(line['t'])}: {line['text']}" for line in only(record.actions, "fault")]
    return f"<h2>Events</h2>{_list(lines)}" if lines else ""
