"""The names that a site's tied tensors have in the whole model."""

import numpy as np

from headwater.batches import digest_of
from headwater.errors import HeadwaterError
from headwater.pytorch.model.sampled import as_values, spread_over
from headwater.pytorch.model.tensors import ModelTensor
from headwater.pytorch.ranks import Ranks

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
    """Two stages' equal matrices may be tied, or have one seed. Tied copies would drift apart."""
    if ranks.count == 1:
        return
    own = [
        (digest_of([sample.tobytes()]), each.run_name, each.name)
        for each in parameters
        if len(each.shape) > 1 and not (each.place and each.place.name)
        if len(np.unique(sample := as_values(spread_over(each.parameter)))) >= FEWEST_DISTINCT
    ]
    firsts: dict[int, str] = {}
    copies: dict[str, str] = {}
    for theirs in ranks.gather(own):
        held = {run_name for _, run_name, _ in theirs}
        for digest, run_name, name in theirs:
            if (first := firsts.setdefault(digest, run_name)) not in held:
                copies[name] = first
    for name, first in copies.items():
        others = f". All such copies are {copies!s:.2000}" * (len(copies) > 1)
        raise HeadwaterError(
            f"{name!r} is a copy of another stage's {first!r}. If they are tied, pass "
            f"places={{{name!r}: headwater.Place(name={first!r})}} on its rank, so that they stay "
            f"equal. If they train apart, give that place the name {name!r}, or give each stage "
            f"its own seed{others}"
        )
