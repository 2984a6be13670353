"""The names that a site's tied tensors have in the whole model."""

from headwater.pytorch.ranks import Ranks
from headwater.pytorch.tensors import ModelTensor


def aliases_of(ranks: Ranks, tensors: list[ModelTensor]) -> dict[str, list[str]]:
    """The other names, by name in the run, of every rank's tensors. All ranks must call it."""
    own = [(tensor.run_name, tensor.name, tensor.aliases) for tensor in tensors]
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
