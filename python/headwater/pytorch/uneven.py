"""Lets a site live through DDP's `join()`, in which ranks run out of batches at different steps.

A rank that has run out makes no more steps, so it can't take part in agreeing on their plans. It
tells the others so, once, and the site exchanges nothing until all ranks are level again.
"""

from collections.abc import Callable
from typing import Any

from torch import nn
from torch.distributed.algorithms.join import JoinHook

from headwater.pytorch.ranks import Ranks


class UnevenInputs:
    def __init__(self, model: nn.Module, ranks: Ranks, on_level: Callable[[], None]) -> None:
        """`on_level` is called on every rank, once DDP has made their weights the same."""
        kind = nn.parallel.DistributedDataParallel
        self._wrappers = [module for module in model.modules() if isinstance(module, kind)]
        for wrapper in self._wrappers:

            def join_hook(
                own: Callable[..., JoinHook] = wrapper.join_hook, **given: Any
            ) -> JoinHook:
                return _Hook(own(**given), ranks, on_level)

            vars(wrapper)["join_hook"] = join_hook

    def close(self) -> None:
        for wrapper in self._wrappers:
            vars(wrapper).pop("join_hook", None)


class _Hook(JoinHook):
    def __init__(self, own: JoinHook, ranks: Ranks, on_level: Callable[[], None]) -> None:
        self._own, self._ranks, self._on_level = own, ranks, on_level

    def main_hook(self) -> None:
        self._ranks.step_out()
        self._own.main_hook()

    def post_hook(self, is_last_joiner: bool) -> None:
        self._ranks.step_out()
        self._own.post_hook(is_last_joiner)
        self._ranks.step_in()
        self._on_level()
