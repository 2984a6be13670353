"""Trials of FSDP1. Under torchrun: with_fsdp1.py CASE..."""

from functools import partial

import headwater
import torch
import torch.distributed as dist
from torch.distributed.fsdp import FullyShardedDataParallel, ShardingStrategy
from torch.distributed.fsdp.wrap import ModuleWrapPolicy
from trials import DECAY, IN_FP32, llama, try_runs


class Job:
    def __init__(self, seed, **options):
        model = llama(seed)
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
}

if __name__ == "__main__":
    dist.init_process_group("gloo")
    try_runs(CASES)
