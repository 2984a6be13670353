"""A torchtitan job as a site. Kill it and start it again: it goes on from the run's weights.

    pip install torchtitan==0.3.0
    export HEADWATER_HUB=... HEADWATER_CREDENTIALS=... HEADWATER_SITE=titan
    torchrun --nproc-per-node 4 site_trainer.py --parallelism.tensor_parallel_degree 2

It takes torchtitan's options. Each site of a run, and each launch, may split the model differently.
"""

import sys
from collections.abc import Iterator
from typing import Any

import headwater
import shims  # noqa: F401  It must come before torchtitan.
import torch.distributed as dist
from torchtitan.config import ConfigManager
from torchtitan.tools.logging import init_logger
from torchtitan.trainer import Trainer


class SiteTrainer(Trainer):
    def __init__(self, config: Trainer.Config) -> None:
        super().__init__(config)
        dims, training = self.parallel_dims, config.training
        batches = dims.dp_replicate * dims.dp_shard * self.gradient_accumulation_steps
        self.step_tokens = batches * training.local_batch_size * training.seq_len
        self.site = headwater.join(
            self.model_parts, self.optimizers, tokens_per_step=self.step_tokens
        )
        self.checkpointer.states["site"] = self.site

    def batch_generator(self, data_iterable: Any) -> Iterator[Any]:
        """Comes after the checkpoint is loaded, so the batches go on from its step."""
        data_iterable.seek(self.site.seed, self.step * self.step_tokens)
        return iter(super().batch_generator(data_iterable))

    def should_continue_training(self) -> bool:
        """All sites follow the run's schedule, and end together."""
        steps: int = self.config.training.steps
        return self.site.catch_up(self.lr_schedulers, end=steps - 1) < steps


def main() -> None:
    init_logger()
    options = ["--module=tiny_llama", "--config=tiny_llama", *sys.argv[1:]]
    trainer = SiteTrainer(ConfigManager().parse_args(options))
    with trainer.site:
        trainer.train()
    trainer.close()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
