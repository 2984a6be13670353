"""A small Llama in Megatron-Core, on the bytes of a text. Nothing here knows of Headwater.

torchrun --nproc-per-node 2 tiny_gpt.py STEPS CHECKPOINT/
"""

import gzip
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import cpu_shims  # It must come before Megatron.
import torch
from megatron.core import dist_checkpointing, parallel_state
from megatron.core.distributed import (
    DistributedDataParallel,
    DistributedDataParallelConfig,
    finalize_model_grads,
)
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.optimizer import OptimizerConfig, get_megatron_optimizer
from megatron.core.optimizer_param_scheduler import OptimizerParamScheduler
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.tensor_parallel import model_parallel_cuda_manual_seed
from megatron.core.transformer import TransformerConfig
from megatron.core.transformer.module import Float16Module
from megatron.core.utils import unwrap_model

DICTIONARY = "/usr/share/dictd/gcide.dict.dz"  # From the Debian package dict-gcide.
WORDS = 259  # Bytes, and three special tokens.
LENGTH, BATCH = 32, 8  # A step's rows are those of all ranks.
LLAMA = {
    "num_layers": 2,
    "hidden_size": 64,
    "ffn_hidden_size": 96,
    "num_attention_heads": 4,
    "num_query_groups": 2,
    "normalization": "RMSNorm",
    "gated_linear_unit": True,
    "activation_func": torch.nn.functional.silu,
    "add_bias_linear": False,
    "hidden_dropout": 0,
    "attention_dropout": 0,
}


@dataclass
class Settings:
    tensor: int = 1  # The degrees of parallelism. Ranks that are left over are replicas.
    pipeline: int = 1
    expert: int = 1
    chunks: int | None = None  # Of a rank, in an interleaved pipeline.
    steps: int = 200
    seed: int = 0
    weight_decay: float = 0.1
    bf16: bool = True
    distributed_optimizer: bool = True
    overlap: bool = False  # Of the gradients' and the weights' exchange with the passes.
    tied: bool = True
    model: dict[str, Any] = field(default_factory=dict)  # Changes to LLAMA.


class Job:
    def __init__(self, settings: Settings) -> None:
        split = {
            "tensor_model_parallel_size": settings.tensor,
            "pipeline_model_parallel_size": settings.pipeline,
            "virtual_pipeline_model_parallel_size": settings.chunks,
            "expert_model_parallel_size": settings.expert,
        }
        parallel_state.destroy_model_parallel()
        parallel_state.initialize_model_parallel(**split)
        model_parallel_cuda_manual_seed(settings.seed, force_reset_rng=True)
        torch.manual_seed(settings.seed)
        dtype = torch.bfloat16 if settings.bf16 else torch.float32
        types = {"bf16": settings.bf16, "params_dtype": dtype}
        config = TransformerConfig(
            **LLAMA | settings.model | split | types,
            pipeline_dtype=dtype,
            use_cpu_initialization=True,
            finalize_model_grads_func=finalize_model_grads,
        )
        stages = range(settings.chunks) if settings.chunks else [None]
        self.model = [_chunk_of(config, settings, stage) for stage in stages]
        config.no_sync_func = (
            [chunk.no_sync for chunk in self.model] if settings.chunks else self.model[0].no_sync
        )
        spread = {"use_distributed_optimizer": settings.distributed_optimizer}
        adam = OptimizerConfig(
            lr=3e-3, min_lr=3e-4, weight_decay=settings.weight_decay, **types | spread
        )
        self.optimizer = get_megatron_optimizer(adam, self.model)
        self.scheduler = OptimizerParamScheduler(
            self.optimizer,
            init_lr=adam.min_lr,
            max_lr=adam.lr,
            min_lr=adam.min_lr,
            lr_warmup_steps=4 * BATCH,
            lr_decay_steps=settings.steps * BATCH,
            lr_decay_style="cosine",
            start_wd=adam.weight_decay,
            end_wd=adam.weight_decay,
            wd_incr_steps=1,
            wd_incr_style="constant",
        )

    def step(self, rows: torch.Tensor) -> float | None:
        """Returns the loss of this replica's rows, on the last stage."""
        for chunk in self.model:
            chunk.zero_grad_buffer()
        self.optimizer.zero_grad()
        replicas = parallel_state.get_data_parallel_group()
        loss = self.run(rows.chunk(replicas.size())[replicas.rank()], forward_only=False)
        self.optimizer.step()
        self.scheduler.step(BATCH)
        return loss

    def run(self, rows: torch.Tensor, forward_only: bool = True) -> float | None:
        halves = rows.cuda().chunk(2)
        losses = get_forward_backward_func()(
            forward_step_func=_forward,
            data_iterator=[iter(halves) for _ in self.model],
            model=self.model,
            num_microbatches=len(halves),
            seq_length=LENGTH,
            micro_batch_size=len(halves[0]),
            forward_only=forward_only,
        )
        return float(sum(losses) / len(losses)) if losses else None

    def save(self, folder: Path, **more: object) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        dist_checkpointing.save(self._state(is_loading=False) | more, folder)

    def load(self, folder: Path) -> dict[str, Any]:
        """Returns all that was saved."""
        cpu_shims.prepare_load(self.optimizer)
        state: dict[str, Any] = dist_checkpointing.load(self._state(is_loading=True), folder)
        for index, chunk in enumerate(self.model):
            chunk.load_state_dict(state[f"model{index}"])
        self.optimizer.load_state_dict(state["optimizer"])
        self.scheduler.step(state["samples"] - self.scheduler.num_steps)
        return state

    def _state(self, is_loading: bool) -> dict[str, Any]:
        metadata = {
            "distrib_optim_sharding_type": "fully_reshardable",
            "dp_cp_group": parallel_state.get_data_parallel_group(with_context_parallel=True),
        }
        chunks = (each.sharded_state_dict(metadata=metadata) for each in unwrap_model(self.model))
        state = {f"model{index}": each for index, each in enumerate(chunks)}
        optimizer = self.optimizer.sharded_state_dict(state, is_loading, metadata=metadata)
        return state | {"optimizer": optimizer, "samples": self.scheduler.num_steps}


def batches(seed: int) -> Iterator[torch.Tensor]:
    with gzip.open(DICTIONARY) as file:
        text = torch.frombuffer(bytearray(file.read(4_000_000)), dtype=torch.uint8)
    windows, random = text.unfold(0, LENGTH + 1, LENGTH), torch.Generator().manual_seed(seed)
    while True:
        yield windows[torch.randint(len(windows), (BATCH,), generator=random)].long()


def _chunk_of(config: TransformerConfig, settings: Settings, stage: int | None) -> Any:
    multiple = 8 * settings.tensor  # Megatron-LM pads to 128 times that degree.
    layers = get_gpt_layer_local_spec(
        config.num_moe_experts, qk_layernorm=config.qk_layernorm, normalization=config.normalization
    )
    model = GPTModel(
        config,
        layers,
        vocab_size=-(-WORDS // multiple) * multiple,
        max_sequence_length=LENGTH,
        pre_process=parallel_state.is_pipeline_first_stage(False, stage),
        post_process=parallel_state.is_pipeline_last_stage(False, stage),
        share_embeddings_and_output_weights=settings.tied,
        position_embedding_type="rope",
        vp_stage=stage,
    ).cuda()
    sharing = DistributedDataParallelConfig(
        grad_reduce_in_fp32=True,
        use_distributed_optimizer=settings.distributed_optimizer,
        overlap_grad_reduce=settings.overlap,
        overlap_param_gather=settings.overlap,
    )
    return DistributedDataParallel(
        config, sharing, Float16Module(config, model) if settings.bf16 else model
    )


def _forward(halves: Iterator[torch.Tensor], chunk: Any) -> tuple[torch.Tensor, Any]:
    rows = next(halves)
    positions = torch.arange(LENGTH, device=rows.device).expand(len(rows), -1)
    future = torch.ones(1, 1, LENGTH, LENGTH, dtype=torch.bool, device=rows.device).triu(1)
    return chunk(rows[:, :-1], positions, future, labels=rows[:, 1:]), _mean_loss


def _mean_loss(losses: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    loss = losses.float().mean()
    return loss, loss.detach().clone()


if __name__ == "__main__":
    cpu_shims.start_ranks()
    job, rows = Job(Settings()), batches(seed=0)
    for _ in range(int(sys.argv[1])):
        job.step(next(rows))
    job.save(Path(sys.argv[2]))
    torch.distributed.destroy_process_group()
