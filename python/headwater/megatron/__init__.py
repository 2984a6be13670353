"""Joins a Megatron-Core model and its optimizer to a run.

site = headwater.megatron.join(model, optimizer, "hub.example:7401", vocabulary=32000)
schedule = headwater.megatron.Schedule(scheduler, global_batch_size)
while site.catch_up(schedule) < steps:
    ...
"""

import functools
import json
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any

import torch
from megatron.core.optimizer import ChainedOptimizer, DistributedOptimizer
from megatron.core.utils import unwrap_model
from torch import nn

import headwater.pytorch
from headwater.errors import HeadwaterError
from headwater.megatron.layout import places_of
from headwater.megatron.published import NoCounterpartError, config_of, publish
from headwater.pytorch import TorchSite
from headwater.pytorch.model.masters import Master
from headwater.pytorch.model.tensors import ROPE_TABLE
from headwater.pytorch.steps.schedules import Computed
from headwater.pytorch.steps.skips import follow_skips
from headwater.records import Place
from headwater.settings import FilePath

__all__ = ["Schedule", "join", "save_config"]

PUBLISHED_ROPE = f"model.rotary_emb.{ROPE_TABLE}"
# With any of these, a merge into the masters wouldn't reach the model whole.
REFUSED_SETTINGS = (
    "use_precision_aware_optimizer",
    "optimizer_cpu_offload",
    "overlap_param_gather_with_optimizer_step",
    "use_megatron_fsdp",
    "fp8_param_gather",
    "fp8_param",
    "fp4_param",
)


def join(
    model: nn.Module | list[nn.Module],
    optimizer: Any,
    hub: str | None = None,
    *,
    vocabulary: int | None = None,
    **options: Any,
) -> TorchSite:
    """Call it on every rank, after loading any checkpoint. `options` are `headwater.join`'s.

    Args:
        model: This rank's chunk, or a list of them, wrapped or not.
        optimizer: From `get_megatron_optimizer`.
        vocabulary: The number of words without Megatron's padding. The default is the model's.
    """
    given = model if isinstance(model, list) else [model]
    parts = list(_parts_of(optimizer))
    configs = [each.config for each in (*parts, *given)]
    for config in [*configs, *(getattr(each, "ddp_config", None) for each in given)]:
        for setting in REFUSED_SETTINGS:
            if getattr(config, setting, False):
                raise HeadwaterError(f"Headwater can't merge into a model that has {setting}")
    chunks = unwrap_model(given)
    whole = chunks[0] if len(chunks) == 1 else nn.ModuleList(chunks)
    places = places_of(whole, vocabulary)
    with suppress(NoCounterpartError):
        places = publish(chunks[0], places)
        ropes = [name for name, _ in whole.named_modules() if name.endswith("rotary_pos_emb")]
        places |= {f"{name}.{ROPE_TABLE}": Place(name=PUBLISHED_ROPE) for name in ropes[:1]}
    masters = dict(each for part in parts for each in _masters_of(part))
    stepped = {each for part in parts for group in part.param_groups for each in group["params"]}
    options["masters"] = {
        name: masters.get(each) or Master(each.new_empty(0, dtype=torch.float32))
        for name, each in whole.named_parameters()
        if each.requires_grad and each not in stepped
    }
    # Those that aren't saved are counts of this step, and tables that follow the settings.
    unsaved = [name for name, _ in whole.named_buffers() if name not in places]
    options["local"] = [*options.get("local", ()), *unsaved]
    inner = [x.optimizer for x in parts] if stepped else [torch.optim.SGD(whole.parameters(), lr=0)]
    site = headwater.pytorch.join(whole, inner, hub, places=places, **options)
    if not stepped:
        _step_along(inner[0], optimizer)
    follow_skips(optimizer, site._optimizers)
    return site


class Schedule(Computed):
    """An `OptimizerParamScheduler` for `catch_up`. The loop steps it by `increment` samples."""

    def __init__(self, scheduler: Any, increment: int) -> None:
        super().__init__(scheduler)
        self._increment = increment

    @property
    def step(self) -> int:
        return int(self.key.num_steps // self._increment)

    def move_to(self, step: int) -> None:
        self.key.step(step * self._increment - self.key.num_steps)


def save_config(
    model: nn.Module | list[nn.Module], folder: FilePath, vocabulary: int | None = None
) -> None:
    """Writes the `config.json` with which transformers loads an export to that folder."""
    chunk = unwrap_model(model[0] if isinstance(model, list) else model)
    text = json.dumps(config_of(chunk, vocabulary), indent=2)
    Path(folder).mkdir(parents=True, exist_ok=True)
    Path(folder, "config.json").write_text(text)


def _step_along(idle: torch.optim.Optimizer, optimizer: Any) -> None:
    """A wholly frozen stage steps none of its parameters, but its rank must take part."""
    step = optimizer.step

    @functools.wraps(step)
    def followed(*given: Any, **named: Any) -> Any:
        has_stepped, *_ = found = step(*given, **named)
        if has_stepped:
            idle.step()
        return found

    optimizer.step = followed


def _parts_of(optimizer: Any) -> Iterator[Any]:
    if isinstance(optimizer, ChainedOptimizer):
        for part in optimizer.chained_optimizers:
            yield from _parts_of(part)
    elif not optimizer.is_stub_optimizer:
        yield optimizer


def _masters_of(part: Any) -> Iterator[tuple[torch.Tensor, Master]]:
    if isinstance(part, DistributedOptimizer):
        groups = part.model_float16_groups + part.model_fp32_groups
        copies = part.shard_fp32_from_float16_groups + part.shard_fp32_groups
        for each, copy in zip(chain(*groups), chain(*copies), strict=True):
            yield each, Master(copy, part._get_model_param_range_map(each)["param"].start)
    elif hasattr(part, "float16_groups"):
        copies = map(Master, chain(*part.fp32_from_float16_groups))
        yield from zip(chain(*part.float16_groups), copies, strict=True)
