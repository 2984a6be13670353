"""Trials of Megatron-Core. Under torchrun with four ranks: with_megatron.py CASE..."""

from dataclasses import replace

import tiny_gpt
import torch
import torch.distributed as dist
from megatron.core import parallel_state
from megatron.core.utils import unwrap_model
from tiny_gpt import BATCH, WORDS, Settings
from trials import DECAY, IN_BF16, IN_FP32, SPREAD, try_runs

import headwater.megatron  # isort: skip


class Job(tiny_gpt.Job):
    def join(self, **options):
        return headwater.megatron.join(self.model, self.optimizer, vocabulary=WORDS, **options)

    def follow(self, site):
        step = site.catch_up(headwater.megatron.Schedule(self.scheduler, BATCH))
        assert self.scheduler.num_steps == step * BATCH
        return step

    def freeze(self):
        self.scheduler.get_lr = lambda _: 0
        self.scheduler.step(0)

    def save_config(self, folder):
        if dist.get_rank() == 0:
            headwater.megatron.save_config(self.model, folder, WORDS)

    def logits(self, rows):
        last, found = unwrap_model(self.model[-1]), []
        if not last.post_process:
            return self.run(rows)
        # The loss is taken in place.
        with last.output_layer.register_forward_hook(lambda *x: found.append(x[2][0].clone())):
            self.run(rows)
        logits = torch.cat(found, 1).transpose(0, 1).float()
        return logits, logits.shape[-1] * parallel_state.get_tensor_model_parallel_rank()


def case(first, second, **both):
    def maker(split):
        settings = Settings(**{"bf16": False, "weight_decay": DECAY} | both | split)
        settings.model = settings.model | {"init_method_std": SPREAD}
        return lambda seed: Job(replace(settings, seed=seed))

    return maker(first), maker(second), IN_BF16 if both.get("bf16") else IN_FP32


MIXTURE = {"num_moe_experts": 4, "moe_token_dispatcher_type": "alltoall"}
CASES = {
    "tied-stages": case({"pipeline": 2}, {"tensor": 2}),
    "bf16": case({"tensor": 2}, {"pipeline": 2}, bf16=True),
    "whole-masters": case({}, {"tensor": 2, "pipeline": 2}, bf16=True, distributed_optimizer=False),
    "interleaved": case(
        {"pipeline": 2, "chunks": 2},
        {"distributed_optimizer": False},
        tied=False,
        model={"num_layers": 4, "add_qkv_bias": True},
    ),
    "biases": case({"tensor": 2}, {}, overlap=True, model={"add_bias_linear": True}),
    "qwen3": case({}, {"tensor": 2}, model={"qk_layernorm": True, "kv_channels": 24}),
    "mixtral": case({"expert": 2}, {"expert": 2, "pipeline": 2}, model=MIXTURE),
    "qwen3-mixture": case(
        {"expert": 4},
        {"expert": 2},
        model=MIXTURE | {"qk_layernorm": True, "moe_router_pre_softmax": True},
    ),
}

if __name__ == "__main__":
    dist.init_process_group("gloo")
    try_runs(CASES)
