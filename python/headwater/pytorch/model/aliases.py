"""The names that a site's tied tensors have in the whole model."""

import logging
from collections.abc import Iterator
from typing import Any

import numpy as np

from headwater.batches import digest_of
from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.model.sampled import Values, as_values, spread_over
from headwater.pytorch.model.tensors import ModelTensor
from headwater.pytorch.ranks import Ranks

WATCHED_VALUES = 32
TIED_WITHIN = 0.01  # Of their move. Two stages with one seed may get much the same gradient.
SIMILAR_WITHIN = 0.5  # Unrelated moves end further apart than either is long.
FEWEST_DISTINCT = 16  # Of sampled values. Zeros, ones and the like are equal with no tie.


def aliases_of(ranks: Ranks, tensors: list[ModelTensor]) -> dict[str, list[str]]:
    """The other names, by name in the run, of every rank's tensors. All ranks must call it."""
    uncut = (x for x in tensors if not x.saved and not (x.place and x.place.parts))
    own = [(x.run_name, x.name, x.aliases) for x in uncut]
    own += [(y.name, y.name, list(y.aliases)) for x in tensors for y in x.saved or ()]
    own += [(y, y, []) for x in tensors for y in (x.place and x.place.parts) or ()]
    held = [each for theirs in ranks.gather(own) for each in theirs]
    unrenamed = {run_name for run_name, name, _ in held if name == run_name}
    found: dict[str, list[str]] = {run_name: [] for run_name, _, _ in held}
    taken = set(found)
    for run_name, name, aliases in held:
        # A place that names another stage's tensor declares a tie. Any other renames its tensor.
        for alias in [name, *aliases] if run_name in unrenamed else aliases:
            if alias not in taken:
                taken.add(alias)
                found[run_name].append(alias)
    return found


def check_ties(ranks: Ranks, parameters: list[ModelTensor]) -> None:
    """Two stages' copies of a tied matrix would drift apart as two tensors. Stages with one seed
    have equal matrices too, but in modules of one kind."""
    if ranks.count == 1:
        return
    own = [
        (_digest(sample), each.run_name, type(each.owner).__name__, each.name)
        for each, sample in _undeclared(parameters).items()
    ]
    for _, (_, first, first_kind, _), (*_, kind, name) in _pairs(ranks.gather(own)):
        if kind != first_kind:
            raise HeadwaterError(_complaint(name, first))


class EqualMatrices:
    """Those of two stages at joining. Only a tied pair gets one gradient, and moves alike.

    Merges may part a pair a little before its first gradient, so it needn't stay equal. But if
    several pairs move alike, the stages may have one seed and blocks that begin as the identity.
    """

    def __init__(self, ranks: Ranks, parameters: list[ModelTensor]) -> None:
        self._ranks = ranks
        samples = _undeclared(parameters) if ranks.count > 1 else {}
        self._kinds = {each: _digest(sample) for each, sample in samples.items()}
        own = [(kind, each.run_name) for each, kind in self._kinds.items()]
        paired = {kind for kind, *_ in _pairs(ranks.gather(own))}
        self._first = {x: _few(samples[x]) for x, kind in self._kinds.items() if kind in paired}
        self._now, self._has_equal = self._first, bool(paired)

    def look(self) -> None:
        """Between steps, when each rank has the whole of its parameters."""
        self._now = {each: _few(_sample_of(each)) for each in self._now}

    def check(self) -> None:
        """All ranks must call it."""
        if not self._has_equal:
            return
        own = [
            (self._kinds[x], x.run_name, x.name, self._first[x], y) for x, y in self._now.items()
        ]
        near, similar, tied = set(), set(), []
        for kind, (_, other, *_, theirs), (*_, name, first, now) in _pairs(self._ranks.gather(own)):
            apart, moved = np.linalg.norm(now - theirs), np.linalg.norm(now - first)
            # Weight decay alone moves any two alike, but makes no value grow.
            if (abs(now) > abs(first)).any() and apart < SIMILAR_WITHIN * moved:
                similar.add(name)
                tied += [_complaint(name, other)] if apart < TIED_WITHIN * moved else []
            # A merge's noise is no larger than the decay that it carries.
            if apart * np.linalg.norm(first) <= 2 * abs(np.dot(now - first, first)):
                near.add(kind)
        if len(similar) > 1:
            near.clear()
            if tied and self._ranks.rank == 0:
                line = "several matrices of two stages move alike, perhaps only from one seed"
                say(logging.WARNING, f"{line}: {tied[0]}")
        elif tied:
            raise HeadwaterError(f"{tied[0]}. A tie needs a new run")
        self._now = {each: now for each, now in self._now.items() if self._kinds[each] in near}
        self._has_equal = bool(near)


def _pairs(of_ranks: list[list[Any]]) -> Iterator[tuple[int, Any, Any]]:
    """Entries begin with a kind and a name.

    Pairs each with another stage's first of its kind."""
    firsts: dict[int, Any] = {}
    for theirs in of_ranks:
        names = {name for _, name, *_ in theirs}
        for entry in theirs:
            if (first := firsts.setdefault(entry[0], entry))[1] not in names:
                yield entry[0], first, entry


def _few(sample: Values) -> Values:
    few: Values = sample[:: max(1, len(sample) // WATCHED_VALUES)].copy()
    return few


def _sample_of(tensor: ModelTensor) -> Values:
    return as_values(spread_over(tensor.parameter))


def _digest(sample: Values) -> int:
    return digest_of([sample.tobytes()])


def _undeclared(parameters: list[ModelTensor]) -> dict[ModelTensor, Values]:
    """Samples of the matrices of which no place says whether they are tied."""
    return {
        each: sample
        for each in parameters
        if len(each.shape) > 1 and not (each.place and each.place.name)
        if len(np.unique(sample := _sample_of(each))) >= FEWEST_DISTINCT
    }


def _complaint(name: str, first: str) -> str:
    return (
        f"{name!r} is a copy of another stage's {first!r}. If they are tied, pass "
        f"places={{{name!r}: headwater.Place(name={first!r})}}, so that they stay "
        f"equal. If they train apart, give that place the name {name!r}"
    )
