"""Notices a reference model, a teacher or a moving average that has weights from before `join`.

Such a copy may be meant to keep those weights, so only the loop can say what is right.
"""

import gc
import hashlib
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import TypeGuard
from weakref import WeakSet

import numpy as np
import torch
from torch import nn
from torch.distributed.tensor import DTensor
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)
from torch.optim.swa_utils import AveragedModel

from headwater.errors import HeadwaterError
from headwater.pytorch.model.sampled import plain
from headwater.pytorch.model.tensors import modules_of
from headwater.reader import Reader
from headwater.site import Site

VALUES = 16  # Of each parameter. They are its first, which the first rank has however it is split.
# What saving in a type of 16 bits may change.
ROUNDING = 2**-8, 2**-24  # In relative terms, and at least.
NEAR = 0.25  # Of their norm. A site's weights are far nearer than that to their version's.
STALE = (
    "was made from the weights that this site had before it joined, and the run has others. Make a "
    "moving average after join. Build a reference model or a teacher from an export of the version "
    "that it should have, at every site: `headwater export DIR FOLDER/`. If it is meant to keep "
    "these weights, pass keep_copies=True"
)

_of_sites: WeakSet[nn.Module] = WeakSet()


class Copies:
    """Make it while the model has the weights that copies would have, and `watch` after joining."""

    def __init__(self, model: nn.Module) -> None:
        # An adapter begins at zero, whatever its random half is.
        self._old = {name: _start_of(x) for name, x in _trained_in(model) if "lora_A" not in name}
        self._steps = 0
        self._shapes = {each.shape for _, each in _trained_in(model)}

    def watch(
        self,
        model: nn.Module,
        site: Site,
        undo: ExitStack,
        phase: Callable[[], int],
        is_used: bool = False,
    ) -> None:
        """Only a site's first rank calls it. `phase` gives the start of the job's schedule, and
        `is_used` is whether `use` may come with no copy."""
        _of_sites.update(model.modules())
        now = {name: _start_of(each) for name, each in _trained_in(model)}
        self._pairs = [(old, now.get(name, old)) for name, old in self._old.items()]
        self._pairs = [(old, new) for old, new in self._pairs if old.shape == new.shape]
        self._native, self._phase, self._used = site._native, phase, ""
        # A parameter that stays at the site shows nothing of which weights another model has.
        telling = [pair for pair in self._pairs if not torch.equal(*pair)] or self._pairs
        by_values = {_key_of(old): (old, new) for old, new in telling if len({*old.tolist()}) > 4}
        own = {each.untyped_storage().data_ptr() for each in map(plain, model.parameters())}
        self._found = [
            (module, each, *pair)
            for module in _other_modules()
            for each in module._parameters.values()
            if _has_values(each) and each.shape in self._shapes
            if plain(each).untyped_storage().data_ptr() not in own
            if (pair := by_values.get(_key_of(_start_of(each))))
        ]
        undo.callback(self._found.clear)
        self._is_stale = bool(self._found or is_used) and not _are_the_runs(self._pairs, site)
        modules = {module for module, *_ in self._found}
        self._hooks = {each: each.register_forward_pre_hook(self._before_pass) for each in modules}
        for hook in self._hooks.values():
            undo.callback(hook.remove)
        undo.callback(self._hooks.clear)
        if self._found:
            undo.callback(register_optimizer_step_pre_hook(self._before_step).remove)
        if self._found and self._is_stale:
            undo.callback(register_optimizer_step_post_hook(self._after_step).remove)

    def are_in(self, model: nn.Module) -> bool:
        return not self._hooks.keys().isdisjoint(model.modules())

    def use(self, what: str, is_only: bool = False) -> None:
        """The job needs the old weights. The recipe notes them, for the sites that come later.

        If they are the phase's `only` such weights, all sites must have the same.
        """
        digest = hashlib.blake2b(b"".join(_key_of(old) for old, _ in self._pairs), digest_size=8)
        prefix = f"reference.from_step_{max(0, self._phase())}."
        name = prefix + digest.hexdigest()
        noted = [each for each in self._native.run_settings() if each.startswith(prefix)]
        if name in noted:
            return
        if self._is_stale or (is_only and noted):
            raise HeadwaterError(f"{what} {STALE}")
        self._native.state_recipe([], [(name, "used", False)])

    def _before_pass(self, module: nn.Module, _: object) -> None:
        found = [each for each in self._found if each[0] is module and module not in _of_sites]
        if any(_key_of(_start_of(each)) == _key_of(old) for _, each, old, _ in found):
            self._used = f"a model that the job runs, with a {type(module).__name__},"
            self.use(self._used)
        if module in self._hooks:  # A copy of the module has its hooks too.
            self._hooks.pop(module).remove()

    def _before_step(self, *_: object) -> None:
        """A loop may tell its phase only after its first pass."""
        if self._used:
            self.use(self._used)
            self._used = ""

    def _after_step(self, *_: object) -> None:
        self._steps += 1
        for module, each, old, new in self._found if self._steps.bit_count() == 1 else ():
            values = _start_of(each)
            has_moved = _key_of(values) != _key_of(old) and module not in _of_sites
            if has_moved and torch.dist(values, old) < torch.dist(values, new):
                raise HeadwaterError(f"a moving average of a {type(module).__name__} {STALE}")


def _are_the_runs(pairs: list[tuple[torch.Tensor, torch.Tensor]], site: Site) -> bool:
    """A site gets its weights in a lossy code, so only the version itself can show an export's."""
    if all(torch.allclose(old, new, *ROUNDING) for old, new in pairs):
        return True
    olds, news = map(torch.cat, zip(*pairs, strict=True))
    if torch.dist(olds, news) > NEAR * news.norm():
        return False
    with Reader(site._settings.hub, site._settings.credentials) as reader, reader.hold() as version:
        starts = [x.values[:VALUES].astype("f4") for x in version.shards() if x.first == 0]
    # The run may have a tensor under another name, or in another order.
    runs = torch.from_numpy(np.array([x for x in starts if len(x) == VALUES]).reshape(-1, VALUES))
    agree = [
        bool(torch.isclose(old, runs.float(), *ROUNDING).all(1).any())
        for old, new in pairs
        if len(new) == VALUES and ((runs - new).norm(dim=1) <= NEAR * new.norm()).any()
    ]
    return bool(agree) and all(agree)


def _other_modules() -> Iterator[nn.Module]:
    """torch's own average begins anew at its first update."""
    modules = [each for each in gc.get_objects() if issubclass(type(each), nn.Module)]
    modules = [each for each in modules if type(vars(each).get("_parameters")) is dict]
    averages = (each for each in modules if isinstance(each, AveragedModel) and not each.n_averaged)
    exempt = {module for each in averages for module in each.modules()}
    return (each for each in modules if each not in exempt and each not in _of_sites)


def _trained_in(model: nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    for prefix, module in modules_of(model):
        for name, each in module._parameters.items():
            if _has_values(each) and each.requires_grad:
                yield prefix + name, each


def _has_values(tensor: torch.Tensor | None) -> TypeGuard[torch.Tensor]:
    return tensor is not None and type(tensor) in (nn.Parameter, DTensor) and not tensor.is_meta


def _start_of(tensor: torch.Tensor) -> torch.Tensor:
    return plain(tensor).reshape(-1)[:VALUES].to("cpu", torch.float32, copy=True)


def _key_of(values: torch.Tensor) -> bytes:
    """The same for a copy in bf16."""
    return values.bfloat16().float().numpy().tobytes()
