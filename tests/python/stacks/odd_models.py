"""Runs of both stacks, and what can't be checked against transformers. Under torchrun."""

import time
from contextlib import ExitStack
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import patch

import cpu_shims  # noqa: F401  It must come before Megatron.
import headwater.megatron
import pytest
import torch
import torch.distributed as dist
import with_deepspeed
from headwater.huggingface import HeadwaterCallback
from headwater.megatron.published import config_of
from local_run import PATIENCE_S, as_site
from megatron.core.models.gpt import GPTModel
from megatron.core.optimizer import get_megatron_optimizer
from megatron.core.optimizer.layer_wise_optimizer import LayerWiseDistributedOptimizer
from megatron.core.process_groups_config import ProcessGroupCollection
from megatron.core.utils import unwrap_model
from safetensors.torch import load_file
from tiny_gpt import WORDS, Settings
from transformers import AutoConfig, AutoModelForCausalLM, Trainer, TrainingArguments
from transformers.integrations.deepspeed import unset_hf_deepspeed_config
from trials import DECAY, IN_FP32, ROWS, SPREAD, STEPS, Hub, distance, llama, try_run, whole_logits
from with_megatron import MIXTURE, Job

PLAIN = Settings(
    bf16=False, weight_decay=DECAY, model={"init_method_std": SPREAD, "layernorm_epsilon": 1e-6}
)
GPT = {"normalization": "LayerNorm", "activation_func": torch.nn.functional.gelu}
BIASED = {"moe_router_score_function": "sigmoid", "moe_router_enable_expert_bias": True}
BIASED |= MIXTURE | {"moe_shared_expert_intermediate_size": 32, "moe_router_bias_update_rate": 0.1}


def another_architecture_keeps_megatrons_names(changes, split, tensor):
    settings = replace(PLAIN, model=PLAIN.model | changes)
    with ExitStack() as stack:
        hub, first = Hub(stack), Job(replace(settings, pipeline=2))
        with first.join(**as_site("first", hub.options)):
            first.step(ROWS[0])
            logits = first.logits(ROWS[-1])
        dist.broadcast_object_list(shared := [logits], 1)
        with pytest.raises(headwater.HeadwaterError, match=f"has {next(iter(changes))}="):
            headwater.megatron.save_config(first.model, hub.folder)
        second = Job(replace(settings, seed=1, **split))
        with second.join(**as_site("second", hub.options)):
            assert distance(second, shared[0][0][..., :WORDS]) < IN_FP32[1]
        names = load_file(hub.write() / "model.safetensors")
        assert f"decoder.layers.1.{tensor}" in names
        dist.barrier()


def a_ruined_range_is_reset_on_all_ranks():
    def ruin(adam, *_):
        if dist.get_rank() == 1:
            adam.param_groups[0]["params"][0].grad[0] = torch.nan

    with ExitStack() as stack:
        hub, job = Hub(stack), Job(PLAIN)
        site = job.join(**as_site("ruined", hub.options))
        job.save_config(hub.folder)
        job.freeze()
        first, deadline = hub.export(), time.monotonic() + PATIENCE_S
        with job.optimizer.optimizer.register_step_pre_hook(ruin):
            job.step(ROWS[0])
        assert distance(job, first) > 1
        while distance(job, first) > IN_FP32[1]:
            assert time.monotonic() < deadline
            job.step(ROWS[0])
        for _ in range(3):
            job.step(ROWS[0])
        site.leave()
        assert distance(job, hub.export()) < IN_FP32[1]


def scaled_rope_is_in_the_configuration():
    model = unwrap_model(Job(PLAIN).model[0])
    rope = {"position_embedding_type": "rope", "rope_scaling": True, "rope_scaling_factor": 32}
    scaled = GPTModel(model.config, model.transformer_layer_spec, 264, 32, rotary_base=5e5, **rope)
    assert config_of(model, WORDS)["rope_scaling"] is None
    table = model.rotary_pos_emb
    table.inv_freq = table._apply_scaling(table.inv_freq)  # By the job itself.
    for each in (scaled, model):
        config = AutoConfig.for_model(**config_of(each, WORDS))
        theirs = AutoModelForCausalLM.from_config(config).model.rotary_emb.inv_freq
        torch.testing.assert_close(theirs, each.rotary_pos_emb.inv_freq, rtol=1e-5, atol=0)
    table.inv_freq = table.inv_freq / 2
    with pytest.raises(headwater.HeadwaterError, match="this scaling of RoPE"):
        config_of(model, WORDS)


def a_tied_head_can_be_exported_under_both_names(stages):
    with ExitStack() as stack:
        hub = Hub(stack)
        Job(replace(PLAIN, pipeline=stages)).join(**as_site("tied", hub.options)).leave()
        llama(0).load_state_dict(load_file(hub.write("--repeat-tied") / "model.safetensors"))
        dist.barrier()


def ranks_that_step_whole_layers_all_get_the_runs_weights():
    def layer_wise(config, model):
        parts = get_megatron_optimizer(config, model).chained_optimizers
        groups = ProcessGroupCollection.use_mpu_process_groups()
        return LayerWiseDistributedOptimizer(parts, config, groups)

    with ExitStack() as stack, patch("tiny_gpt.get_megatron_optimizer", layer_wise):
        hub = Hub(stack, llama(1).model.state_dict(prefix="model."))
        job = Job(replace(PLAIN, distributed_optimizer=False))
        with job.join(**as_site("layers", hub.options)):
            assert distance(job, llama(1)) < IN_FP32[1]
        dist.barrier()


def mistakes_are_named():
    job = Job(PLAIN)
    with pytest.raises(headwater.HeadwaterError, match=r"vocabulary is 300, but .* has 264 rows"):
        headwater.megatron.join(job.model, job.optimizer, vocabulary=300)
    sinkhorn = Job(replace(PLAIN, model=MIXTURE | {"moe_router_load_balancing_type": "sinkhorn"}))
    with pytest.raises(headwater.HeadwaterError, match="has moe_router_load_balancing_type="):
        config_of(unwrap_model(sinkhorn.model[0]), WORDS)
    job.optimizer.config.optimizer_cpu_offload = True
    with pytest.raises(headwater.HeadwaterError, match="has optimizer_cpu_offload"):
        job.join()


def the_trainer_steps_deepspeed():
    with ExitStack() as stack:
        hub = Hub(stack)
        zero = {"zero_optimization": {"stage": 3}, "train_micro_batch_size_per_gpu": "auto"}
        arguments = TrainingArguments(
            hub.folder.parent / "trainer",
            max_steps=STEPS,
            per_device_train_batch_size=2,
            gradient_accumulation_steps=2,
            learning_rate=3e-3,
            save_strategy="no",
            use_cpu=True,
            deepspeed=zero | {"gradient_accumulation_steps": "auto"},
        )
        model, callback = llama(0), HeadwaterCallback(**as_site("trainer", hub.options))
        rows = [{"input_ids": row, "labels": row} for row in ROWS.flatten(0, 1)]
        trainer = Trainer(model, arguments, train_dataset=rows, callbacks=[callback])
        trainer.train()
        if dist.get_rank() == 0:
            model.config.save_pretrained(hub.folder)
        job = SimpleNamespace(logits=lambda _: (whole_logits(trainer.deepspeed), 0))
        unset_hf_deepspeed_config()
        assert distance(job, hub.export()) < IN_FP32[0] < 0.1 < distance(job, llama(0))
        with headwater.join(llama(1), **as_site("late", hub.options)) as late:
            assert (late.progress.tokens, late.progress.unit) == (ROWS[:STEPS].numel(), "tokens")
        dist.barrier()


def a_second_phase_under_deepspeed_has_its_own_rate():
    def train(start, rate, checkpoint=None):
        zero = {"stage": 1, "reduce_bucket_size": 100_000}
        config = {"zero_optimization": zero, "train_micro_batch_size_per_gpu": "auto"}
        config["optimizer"] = {"type": "AdamW", "params": {"lr": "auto", "torch_adam": True}}
        phase = {"max_steps": 2, "learning_rate": rate, "lr_scheduler_type": "constant"}
        arguments = TrainingArguments(hub.folder, use_cpu=True, deepspeed=config, **phase)
        callback = HeadwaterCallback(start_step=start, **as_site("trainer", hub.options))
        rows = [{"input_ids": row, "labels": row} for row in ROWS.flatten(0, 1)]
        trainer = Trainer(llama(0), arguments, train_dataset=rows, callbacks=[callback])
        trainer.train(checkpoint)
        return trainer.optimizer.param_groups[0]["lr"]

    with ExitStack() as stack:
        hub = Hub(stack)
        assert (train(0, 1e-3), train(2, 1e-4, checkpoint=True)) == (1e-3, 1e-4)
        dist.barrier()


def megatron(seed):
    return Job(replace(PLAIN, pipeline=2, seed=seed))


if __name__ == "__main__":
    with_deepspeed.start_ranks()
    another_architecture_keeps_megatrons_names(
        GPT, {"tensor": 2}, "self_attention.linear_qkv.weight"
    )
    another_architecture_keeps_megatrons_names(BIASED, {"expert": 2}, "mlp.router.expert_bias")
    scaled_rope_is_in_the_configuration()
    mistakes_are_named()
    for stages in (1, 2):
        a_tied_head_can_be_exported_under_both_names(stages)
    ranks_that_step_whole_layers_all_get_the_runs_weights()
    a_ruined_range_is_reset_on_all_ranks()
    try_run(megatron, with_deepspeed.job(3), IN_FP32)
    try_run(with_deepspeed.job(2), megatron, IN_FP32)
    the_trainer_steps_deepspeed()
    a_second_phase_under_deepspeed_has_its_own_rate()
    print("passed")
    dist.destroy_process_group()
