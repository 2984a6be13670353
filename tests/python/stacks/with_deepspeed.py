"""Trials of DeepSpeed. Under torchrun with four ranks: with_deepspeed.py CASE..."""

import os
from functools import partial
from importlib import import_module
from unittest.mock import patch

os.environ |= {"DS_ACCELERATOR": "cpu", "TORCHDYNAMO_DISABLE": "1"}

import deepspeed
import headwater
import torch
import torch.distributed as dist
from deepspeed.pipe import LayerSpec, PipelineModule, TiedLayerSpec
from headwater import Place
from torch import nn
from trials import DECAY, IN_BF16, IN_FP32, SPREAD, WORDS, llama, try_runs

WARMUP = {"warmup_min_lr": 1e-3, "warmup_max_lr": 3e-3, "warmup_num_steps": 20}


class Job:
    def __init__(self, seed, zero, **settings):
        deepspeed.utils.groups.mpu = None  # An earlier pipeline leaves its own.
        self.model = self.make_model(seed)
        groups = [
            {
                "params": [x for x in self.model.parameters() if x.ndim == ndim],
                "weight_decay": decay,
            }
            for ndim, decay in [(2, DECAY), (1, 0)]
        ]
        settings |= {"train_batch_size": 8, "zero_optimization": zero}
        settings["scheduler"] = {"type": "WarmupLR", "params": WARMUP}
        adam = torch.optim.AdamW(groups)
        self.engine, *_ = deepspeed.initialize(model=self.model, optimizer=adam, config=settings)

    make_model = staticmethod(llama)

    def join(self, **options):
        return headwater.join(self.engine, **options)

    def step(self, rows):
        own = rows.chunk(dist.get_world_size())[dist.get_rank()]
        for part in own.chunk(self.engine.gradient_accumulation_steps()):
            self.engine.backward(self.engine(part, labels=part).loss)
            self.engine.step()

    def follow(self, site):
        step = site.catch_up(self.engine.lr_scheduler)
        assert self.engine.lr_scheduler.last_batch_iteration == step - 1
        return step

    def freeze(self):
        self.engine.lr_scheduler.get_lr = lambda: [0, 0]
        self.engine.lr_scheduler.step()

    def save_config(self, folder):
        if dist.get_rank() == 0:
            self.model.config.save_pretrained(folder)

    @torch.no_grad()
    def logits(self, rows):
        return self.engine(rows[:, :-1]).logits.float(), 0


class Layer(nn.Module):
    def __init__(self, whole, index):
        super().__init__()
        self.inner, self.rope = whole.model.layers[index], whole.model.rotary_emb

    def forward(self, x):
        positions = self.rope(x, torch.arange(x.shape[1])[None])
        return self.inner(x, position_embeddings=positions)


class Pipeline(Job):
    """Two stages, which tie an embedding that is padded to 264 rows."""

    def make_model(self, seed):
        whole = llama(seed)
        self.config, table = whole.config, partial(TiedLayerSpec, "words", nn.Embedding, 264, 64)
        layers = [table(), *(LayerSpec(Layer, whole, index) for index in range(2))]
        layers += [whole.model.norm, table(forward_fn=lambda own, x: x @ own.weight[:WORDS].T)]
        model = PipelineModule(layers, 2, loss_fn=self.loss, partition_method="uniform")
        torch.manual_seed(seed)
        model.tied_modules["words"].weight.data.normal_(0, SPREAD)
        return model

    @staticmethod
    def loss(logits, labels):
        return nn.functional.cross_entropy(logits.flatten(0, 1).float(), labels.flatten())

    def join(self, **options):
        names = {"1.inner": "model.layers.0", "2.inner": "model.layers.1", "3.": "model.norm."}
        places = {
            name: Place(name=name.replace(own, whole, 1))
            for name, _ in self.model.named_parameters()
            for own, whole in names.items()
            if name.startswith(own)
        }
        table = Place((WORDS, 64), slice(264), "model.embed_tokens.weight")
        return super().join(places=places | {"tied_modules.words.weight": table}, **options)

    def step(self, rows):
        own = rows.chunk(2)[self.engine.grid.get_data_parallel_rank()]
        self.engine.reset_activation_shape()
        self.engine.train_batch(iter([(own[:, :-1], own[:, 1:])]))

    def save_config(self, folder):
        if dist.get_rank() == 0:
            self.config.save_pretrained(folder)

    def logits(self, rows):
        self.engine.reset_activation_shape()
        _, logits = self.engine.eval_batch(iter([(rows[:, :-1], rows[:, 1:])]), return_logits=True)
        return None if logits is None else (logits.float(), 0)


class Fused(Job):
    """Without ZeRO, DeepSpeed gives only its FusedAdam flat masters. That would be compiled."""

    def __init__(self, *given, **settings):
        with patch("deepspeed.runtime.engine.FusedAdam", torch.optim.AdamW):
            super().__init__(*given, **settings)
        assert type(self.engine.optimizer).__name__ == "FP16_Optimizer"


def job(stage, kind=Job, zero=None, **settings):
    return partial(kind, zero={"stage": stage, **(zero or {})}, **settings)


BF16 = {"bf16": {"enabled": True}}
# Norms stay gathered, and the matrices are stepped in several parts.
SMALL_PARTS = {"stage3_param_persistence_threshold": 100, "sub_group_size": 5000}
OFFLOAD = {"zero": {"offload_optimizer": {"device": "cpu"}}, "zero_force_ds_cpu_optimizer": False}
ROUND_ROBIN = {"round_robin_gradients": True}  # It reorders the flat buffers.
CASES = {
    "stages-1-and-3": (job(1), job(3, zero=SMALL_PARTS), IN_FP32),
    "stages-3-and-2": (job(3, zero=SMALL_PARTS), job(2, gradient_accumulation_steps=2), IN_FP32),
    "bf16": (job(2, **BF16), job(3, zero=SMALL_PARTS, **BF16), IN_BF16),
    "other-bf16": (
        job(0, **BF16),
        job(1, data_types={"grad_accum_dtype": "fp32"}, **BF16),
        IN_BF16,
    ),
    "fused": (job(0, Fused, **BF16), job(0, Fused, **BF16), IN_BF16),
    "offload": (job(2, **OFFLOAD), job(3, **OFFLOAD), IN_FP32),
    "round-robin": (job(2, zero=ROUND_ROBIN), job(1, zero=ROUND_ROBIN), IN_FP32),
    "tied-stages": (job(1, Pipeline), job(0), IN_FP32),
    "tied-stages-follow": (job(0), job(1, Pipeline), IN_FP32),
}


def start_ranks():
    import_module("deepspeed.comm.torch").build_shm_op = lambda: None  # Gloo needs no compiler.
    deepspeed.init_distributed("gloo")


if __name__ == "__main__":
    start_ranks()
    try_runs(CASES)
