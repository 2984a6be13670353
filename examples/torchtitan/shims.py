"""Lets torchtitan 0.3 run with torch 2.13, and on CPUs with gloo. Import it before the rest."""

import sys
from types import SimpleNamespace
from typing import Any
from unittest.mock import MagicMock

import torch
from torch.distributed.fsdp import FSDPModule
from torch.distributed.pipelining import schedules
from torchtitan.tools import utils

_set_factor = FSDPModule.set_gradient_divide_factor


def _nothing(*_: object, **__: object) -> None:
    pass


def _set_factor_for_gloo(self: FSDPModule, factor: float) -> None:
    _set_factor(self, factor)
    self.set_force_sum_reduction_for_comms(True)  # Gloo can't scale while it sums.


def _taking_microbatches(step: Any) -> Any:
    """torch 2.13 cuts a batch into microbatches itself."""

    def joined(self: Any, arg_mbs: Any, kwarg_mbs: Any, target_mbs: Any, **options: Any) -> Any:
        args = [torch.cat(each) for each in zip(*arg_mbs or (), strict=True)]
        options |= {key: torch.cat([each[key] for each in kwarg_mbs]) for key in kwarg_mbs[0]}
        return step(self, *args, target=target_mbs and torch.cat(target_mbs), **options)

    return joined


if not torch.accelerator.is_available():
    sys.modules["torchtitan.distributed.minimal_async_ep.kernels"] = MagicMock()  # Needs Triton.
    FSDPModule.set_gradient_divide_factor = _set_factor_for_gloo  # type: ignore[method-assign]
    utils.device_type = "cpu"
    utils.get_local_device = lambda: torch.device("cpu")
    utils.device_module = SimpleNamespace(
        set_device=_nothing,
        empty_cache=_nothing,
        reset_peak_memory_stats=_nothing,
        current_device=lambda: 0,
        memory_stats=lambda _: {},
        get_device_name=lambda _: "CPU",
        get_device_properties=lambda _: SimpleNamespace(total_memory=1),
    )

if torch.__version__.startswith("2.13."):
    from torchtitan.distributed import utils as distributed_utils

    distributed_utils.set_pg_timeouts = _nothing
    for kind in (schedules.PipelineScheduleSingle, schedules.PipelineScheduleMulti):
        kind.step = _taking_microbatches(kind.step)  # type: ignore[method-assign]
