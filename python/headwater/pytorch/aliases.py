"""The names that a site's tied tensors have in the whole model."""

import numpy as np

from headwater.batches import digest_of
from headwater.errors import HeadwaterError
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.samples import Values, as_values, spread_over
from headwater.pytorch.tensors import ModelTensor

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
    firsts: dict[int, tuple[str, str]] = {}
    for theirs in ranks.gather(own):
        names = {run_name for _, run_name, _, _ in theirs}
        for digest, run_name, kind, name in theirs:
            first, first_kind = firsts.setdefault(digest, (run_name, kind))
            if first not in names and kind != first_kind:
                raise HeadwaterError(_complaint(name, first))


class EqualMatrices:
    """Those of two stages at joining. Only a tied pair gets one gradient, and stays equal."""

    def __init__(self, ranks: Ranks, parameters: list[ModelTensor]) -> None:
        self._ranks = ranks
        self._first = self._now = _undeclared(parameters) if ranks.count > 1 else {}
        self._has_equal = True
        self.check()

    def look(self) -> None:
        """Between steps, when each rank has the whole of its parameters."""
        self._now = {each: _sample_of(each) for each in self._now}

    def check(self) -> None:
        """All ranks must call it."""
        if not self._has_equal:
            return
        # Weight decay alone keeps any two equal, but makes no value grow.
        own = [
            (_digest(now), each.run_name, each.name, (abs(now) > abs(self._first[each])).any())
            for each, now in self._now.items()
        ]
        firsts: dict[int, str] = {}
        equal = set()
        for theirs in self._ranks.gather(own):
            names = {run_name for _, run_name, _, _ in theirs}
            for digest, run_name, name, has_grown in theirs:
                if (first := firsts.setdefault(digest, run_name)) not in names:
                    if has_grown:
                        raise HeadwaterError(f"{_complaint(name, first)}. A tie needs a new run")
                    equal.add(digest)
        self._now = {each: now for each, now in self._now.items() if _digest(now) in equal}
        self._has_equal = bool(equal)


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
