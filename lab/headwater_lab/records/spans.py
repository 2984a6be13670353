"""Sets of moments, as sorted lists of spans that don't touch."""

import itertools
from collections.abc import Iterable, Iterator, Sequence

Span = tuple[float, float]


def merged(spans: Iterable[Span]) -> list[Span]:
    out: list[Span] = []
    for start, end in sorted(spans):
        if out and start <= out[-1][1]:
            out[-1] = (out[-1][0], max(out[-1][1], end))
        elif end > start:
            out.append((start, end))
    return out


def common(left: Sequence[Span], right: Sequence[Span]) -> list[Span]:
    return merged((max(a[0], b[0]), min(a[1], b[1])) for a in left for b in right)


def length(spans: Iterable[Span]) -> float:
    return sum(end - start for start, end in spans)


def overlap(spans: Iterable[Span], start: float, end: float) -> float:
    return sum(max(0, min(end, span[1]) - max(start, span[0])) for span in spans)


def covers(spans: Iterable[Span], start: float, end: float) -> bool:
    return any(span[0] <= start and end <= span[1] for span in spans)


def gaps(spans: Iterable[Span], moments: Sequence[float]) -> Iterator[Span]:
    """The stretches of `spans` with none of the sorted `moments` in them."""
    for start, end in spans:
        yield from itertools.pairwise([start, *(t for t in moments if start < t < end), end])
