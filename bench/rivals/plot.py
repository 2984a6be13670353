"""Draws the recorded calm runs as docs/loss-against-time.svg."""

from headwater_lab.reports.chart import ticks
from report import Run, seconds
from setting import ROOT, TARGETS

PLOT = ROOT / "docs/loss-against-time.svg"
CURVES = {
    "limit": ("Synchronous AdamW, if links cost nothing", "#777", "2 4"),
    "headwater": ("Headwater", "#1468a8", "none"),
    "whitened": ("torchft by regions, whitened, 4 bits", "#c8500a", "none"),
    "regions": ("torchft by regions, 8 bits", "#c8500a", "9 4"),
    "streaming": ("torchft by sites, 8 bits", "#c8500a", "3 3"),
}
WIDTH, HEIGHT = 760, 380
LEFT, RIGHT, TOP, BOTTOM = 64, 744, 16, 330
LAST_S, LOWEST, HIGHEST = 340, 2.25, 3.0
TARGET = TARGETS["calm"]


def _x(time_s: float) -> float:
    return round(LEFT + (RIGHT - LEFT) * time_s / LAST_S, 1)


def _y(loss: float) -> float:
    return round(TOP + (BOTTOM - TOP) * (HIGHEST - loss) / (HIGHEST - LOWEST), 1)


def _text(x: float, y: float, text: str, anchor: str) -> str:
    return f'<text x="{x:g}" y="{y:g}" dy="5" text-anchor="{anchor}">{text}</text>'


def _axes() -> list[str]:
    parts = []
    for time_s in ticks(0, LAST_S, 8):
        parts.append(_text(_x(time_s), BOTTOM + 14, f"{time_s:g}", "middle"))
    for loss in ticks(LOWEST, HIGHEST, 4):
        parts.append(f'<path d="M{LEFT} {_y(loss)}H{RIGHT}" stroke="#eee"/>')
        parts.append(_text(LEFT - 8, _y(loss), f"{loss:.1f}", "end"))
    upright = _text(-(TOP + BOTTOM) / 2, 16, "Validation loss", "middle")
    return [
        *parts,
        f'<path d="M{LEFT} {TOP}V{BOTTOM}H{RIGHT}M{LEFT} {_y(TARGET)}H{RIGHT}" '
        'stroke="#999" fill="none"/>',
        _text(LEFT + 8, _y(TARGET) + 12, "Target", "start"),
        _text((LEFT + RIGHT) / 2, BOTTOM + 36, "Seconds", "middle"),
        f'<g transform="rotate(-90)">{upright}</g>',
    ]


def _curve(run: Run, row: int) -> list[str]:
    name, colour, dashes = CURVES[run["system"]]
    pen = f'fill="none" stroke="{colour}" stroke-width="2.5" stroke-dasharray="{dashes}"'
    points = " ".join(f"{_x(time_s)},{_y(loss)}" for time_s, loss in run["loss"])
    y = TOP + 18 + 22 * row
    return [
        f'<polyline points="{points}" {pen} clip-path="url(#inside)"/>',
        f'<path d="M{RIGHT - 400} {y}h32" {pen}/>',
        _text(RIGHT - 360, y, name, "start"),
        _text(RIGHT - 4, y, f"{seconds(run):.0f} s", "end"),
    ]


def draw(runs: list[Run]) -> None:
    """Each system's curve is its run with the median time."""
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="14">',
        "<title>Validation loss against time, for Headwater and other systems</title>",
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="#fff"/>',
        f'<clipPath id="inside"><path d="M{LEFT} {TOP}H{RIGHT}V{BOTTOM}H{LEFT}z"/></clipPath>',
        *_axes(),
    ]
    for row, system in enumerate(CURVES):
        own = [run for run in runs if (run["system"], run["condition"]) == (system, "calm")]
        parts += _curve(sorted(own, key=seconds)[len(own) // 2], row)
    PLOT.write_text("\n".join([*parts, "</svg>\n"]))
