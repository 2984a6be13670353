"""torchtitan's debug Llama on the bytes of a text. Nothing here knows of Headwater."""

import gzip
import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torchtitan.components.dataloader import BaseDataLoader
from torchtitan.components.tokenizer import BaseTokenizer
from torchtitan.models.common.attention import ScaledDotProductAttention
from torchtitan.models.llama3.config_registry import llama3_debugmodel
from torchtitan.trainer import Trainer

DICTIONARY = "/usr/share/dictd/gcide.dict.dz"  # From the Debian package dict-gcide.
TEXT_BYTES = 12_000_000


class Bytes(BaseTokenizer):
    @dataclass(kw_only=True, slots=True)
    class Config(BaseTokenizer.Config):
        pass

    def __init__(self, config: Config, **_: object) -> None:
        super().__init__()

    def encode(self, text: str) -> list[int]:
        return list(text.encode())

    def decode(self, tokens: list[int]) -> str:
        return bytes(tokens).decode(errors="replace")

    def get_vocab_size(self) -> int:
        return 256


class Windows(BaseDataLoader):
    """Windows of the text. `order` gives the rows of each batch. It saves no state."""

    @dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):
        pass

    def __init__(self, config: Config, **given: Any) -> None:
        with gzip.open(Path(config.dataset_path or DICTIONARY)) as file:
            text = torch.frombuffer(bytearray(file.read(TEXT_BYTES)), dtype=torch.uint8)
        self._length, self.batch = given["seq_len"], given["local_batch_size"]
        self.part = rank, ranks = given["dp_rank"], given["dp_world_size"]
        self.windows = text.unfold(0, self._length + 1, self._length)
        own = np.random.default_rng(0).permutation(len(self.windows))[rank::ranks]
        self.order = itertools.cycle(np.resize(own, (len(own) // self.batch, self.batch)))

    def __iter__(self) -> Iterator[tuple[dict[str, torch.Tensor], torch.Tensor]]:
        for rows in self.order:
            windows = self.windows[rows].long()
            positions = torch.arange(self._length).repeat(len(rows), 1)
            yield {"input": windows[:, :-1], "positions": positions}, windows[:, 1:]

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        pass


def tiny_llama() -> Trainer.Config:
    config = llama3_debugmodel()
    model = config.model_spec.model
    model.layers = model.layers[:2]
    for layer in model.layers:  # FlexAttention has no backward pass on a CPU.
        layer.attention.inner_attention = ScaledDotProductAttention.Config()
    config.tokenizer, config.dataloader = Bytes.Config(), Windows.Config()
    config.training.seq_len, config.training.local_batch_size = 64, 4
    config.training.steps, config.lr_scheduler.warmup_steps = 200, 10
    config.training.disable_cuda_graphs = True
    config.parallelism.spmd_backend = "partial_dtensor"  # The default needs a newer torch.
    config.checkpoint.enable = True
    return config
