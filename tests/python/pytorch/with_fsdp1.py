"""Trials of FSDP1. Under torchrun: with_fsdp1.py CASE..."""

from contextlib import ExitStack
from functools import partial

import headwater
import pytest
import torch
import torch.distributed as dist
from local_run import as_site
from torch.distributed.fsdp import FullyShardedDataParallel, ShardingStrategy
from torch.distributed.fsdp.wrap import ModuleWrapPolicy
from trials import DECAY, IN_FP32, ROWS, Hub, llama, try_runs


class Job:
    def __init__(self, seed, prepare=id, **options):
        prepare(model := llama(seed))
        options["auto_wrap_policy"] = ModuleWrapPolicy([type(model.model.layers[0])])
        self.model = FullyShardedDataParallel(model, device_id=torch.device("cpu"), **options)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 3e-3, weight_decay=DECAY)

    def join(self, **options):
        return headwater.join(self.model, self.optimizer, **options)

    def step(self, rows):
        own = rows.chunk(dist.get_world_size())[dist.get_rank()]
        self.optimizer.zero_grad()
        self.model(own, labels=own).loss.backward()
        self.optimizer.step()

    def follow(self, site):
        return site.catch_up()

    def freeze(self):
        self.optimizer.param_groups[0]["lr"] = 0

    def save_config(self, folder):
        if dist.get_rank() == 0:
            self.model.config.save_pretrained(folder)

    @torch.no_grad()
    def logits(self, rows):
        return self.model(rows[:, :-1]).logits, 0


ORIGINAL = partial(Job, use_orig_params=True)
CASES = {
    "flat": (Job, partial(ORIGINAL, sharding_strategy=ShardingStrategy.SHARD_GRAD_OP), IN_FP32),
    "original": (ORIGINAL, Job, IN_FP32),
    "unsharded": (partial(Job, sharding_strategy=ShardingStrategy.NO_SHARD), Job, IN_FP32),
}


def frozen_shards_are_compared_as_a_whole():
    def freeze(model, change=0):
        model.model.layers[0].requires_grad_(False)
        model.model.layers[0].mlp.up_proj.weight.data[-1, -1] += change

    with ExitStack() as stack:
        hub, plain = Hub(stack), llama(0)
        freeze(plain)
        headwater.join(plain, **as_site("plain", hub.options)).leave()
        job = ORIGINAL(0, freeze)
        with job.join(**as_site("same", hub.options)):
            for rows in ROWS[:3]:
                job.step(rows)
        job = ORIGINAL(0, partial(freeze, change=1))
        site = job.join(**as_site("other", hub.options))
        with pytest.raises(headwater.RefusedError, match=r"up_proj\.weight' differs"):
            job.step(ROWS[0])
        site.close()
        dist.barrier()


if __name__ == "__main__":
    dist.init_process_group("gloo")
    frozen_shards_are_compared_as_a_whole()
    try_runs(CASES)
