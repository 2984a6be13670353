"""The names that a site's tied tensors have in the whole model."""

import numpy as np

from headwater.batches import digest_of
from headwater.errors import HeadwaterError
from headwater.pytorch.ranks import Ranks
from headwater.pytorch.samples import as_values, spread_over
from headwater.pytorch.tensors import ModelTensor

FEWEST_DISTINCT = 16  # Of sampled values. Zeros, ones and the like are equal with no tie.


def aliases_of(ranks: Ranks, tensors: list[ModelTensor]) -> dict[str, list[str]]:
    """The other names, by name in the run, of every rank's tensors. All ranks must call it."""
    own = [(x.run_name, x.name, x.aliases) for x in tensors if not x.saved]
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
        (digest_of([sample.tobytes()]), each.run_name, type(each.owner).__name__, each.name)
        for each in parameters
        if len(each.shape) > 1 and not (each.place and each.place.name)
        if len(np.unique(sample := as_values(spread_over(each.parameter)))) >= FEWEST_DISTINCT
    ]
    firsts: dict[int, tuple[str, str]] = {}
    for theirs in ranks.gather(own):
        names = {run_name for _, run_name, _, _ in theirs}
        for digest, run_name, kind, name in theirs:
            first, first_kind = firsts.setdefault(digest, (run_name, kind))
            if first not in names and kind != first_kind:
                raise HeadwaterError(
                    f"{name!r} is a copy of another stage's {first!r}. If they are tied, pass "
                    f"places={{{name!r}: headwater.Place(name={first!r})}}, so that they stay "
                    f"equal. If they train apart, give that place the name {name!r}"
                )
