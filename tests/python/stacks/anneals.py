"""Anneals from a checkpoint, with the schedulers of DeepSpeed and Megatron-Core."""

import tempfile
from itertools import product
from pathlib import Path

from deepspeed.runtime.lr_schedules import WarmupDecayLR
from headwater.megatron import Schedule
from local_run import LocalRun
from megatron.core.optimizer_param_scheduler import OptimizerParamScheduler
from phases import ANNEAL, Phase, check_anneal


def with_deepspeed():
    return Phase(lambda optimizer: WarmupDecayLR(optimizer, ANNEAL, warmup_num_steps=2))


def with_megatron():
    settings = 0, 0.001, 0, 0, ANNEAL, "linear", 0, 0, ANNEAL, "constant"
    return Phase(
        lambda optimizer: OptimizerParamScheduler(optimizer, *settings),
        lambda scheduler: Schedule(scheduler, 1),
        step_by=[1],
    )


CASES = [("with state", 10), ("with state", 30), ("without state", 30), ("with state", 10, 5)]

for make, case in product([with_deepspeed, with_megatron], CASES):
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalRun(Path(folder, "run"), LocalRun.PREDICTABLE, regions=["north"]) as run,
    ):
        check_anneal(run, make(), make, *case)
print("passed")
