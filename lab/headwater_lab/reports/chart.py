"""Small SVG charts over a run's time. All text is escaped here."""

import math
from collections.abc import Iterable
from html import escape

LEFT, RIGHT, TOP, BOTTOM = 84, 16, 10, 26


def ticks(low: float, high: float, most: int) -> list[float]:
    rough = (high - low) / most
    power = 10 ** math.floor(math.log10(rough))
    step = next(power * factor for factor in (1, 2, 5, 10) if power * factor >= rough)
    return [step * i for i in range(math.ceil(low / step), math.floor(high / step) + 1)]


class Chart:
    """x is seconds of the run. y runs from `bottom` to `top`, which may be the smaller."""

    def __init__(self, size: tuple[int, int], seconds: float, bottom: float, top: float) -> None:
        self._width, self._height = size
        self._seconds, self._bottom, self._top = seconds, bottom, top
        self._parts: list[str] = []
        for t in ticks(0, seconds, self._width // 90):
            self.rule(t, "grid")
            self._text(self._x(t), self._height - 8, f"{t:g} s", "middle")

    def y_axis(self, style: str) -> None:
        for value in ticks(self._bottom, self._top, self._height // 35):
            self.level(value, "grid")
            self.label(value, format(value, style))

    def label(self, value: float, text: str) -> None:
        short = text if len(text) <= 11 else text[:10] + "…"
        self._text(LEFT - 8, self._y(value) + 4, short, "end")

    def line(self, points: Iterable[tuple[float, float]], style: str, title: str = "") -> None:
        path = " ".join(f"{self._x(t):.1f},{self._y(value):.1f}" for t, value in points)
        self._parts.append(f'<polyline class="{style}" points="{path}">{_title(title)}</polyline>')

    def level(self, value: float, style: str, title: str = "") -> None:
        self.line([(0, value), (self._seconds, value)], style, title)

    def rule(self, t: float, style: str, title: str = "") -> None:
        self.line([(t, self._bottom), (t, self._top)], style, title)

    def dot(self, t: float, value: float, title: str) -> None:
        where = f'cx="{self._x(t):.1f}" cy="{self._y(value):.1f}"'
        self._parts.append(f'<circle {where} r="3">{_title(title)}</circle>')

    def bar(self, span: tuple[float, float], row: float, style: str, title: str) -> None:
        """Fills most of the row from y = `row` to `row` + 1."""
        x, y = self._x(span[0]), self._y(row + 0.1)
        size = f'width="{self._x(span[1]) - x:.1f}" height="{self._y(row + 0.9) - y:.1f}"'
        self._parts.append(
            f'<rect class="{style}" x="{x:.1f}" y="{y:.1f}" {size}>{_title(title)}</rect>'
        )

    def svg(self, description: str) -> str:
        box = f'viewBox="0 0 {self._width} {self._height}"'
        return (
            f'<svg {box} role="img" aria-label="{escape(description)}">{"".join(self._parts)}</svg>'
        )

    def _x(self, t: float) -> float:
        return LEFT + (self._width - LEFT - RIGHT) * min(1, max(0, t / self._seconds))

    def _y(self, value: float) -> float:
        share = (self._top - value) / (self._top - self._bottom)
        return TOP + (self._height - TOP - BOTTOM) * min(1, max(0, share))

    def _text(self, x: float, y: float, text: str, anchor: str) -> None:
        self._parts.append(
            f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}">{escape(text)}</text>'
        )


def _title(text: str) -> str:
    return f"<title>{escape(text)}</title>" if text else ""
