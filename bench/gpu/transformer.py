"""A transformer of any size, and text that every machine has."""

import sysconfig
from pathlib import Path
from typing import NamedTuple

import torch
from gpt import Block
from torch import nn
from torch.nn import functional

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
HEAD_WIDTH = 64


class Shape(NamedTuple):
    layers: int
    width: int
    vocabulary: int
    context: int
    rows: int  # Of one pass.


class Transformer(nn.Module):
    def __init__(self, shape: Shape) -> None:
        super().__init__()
        width = shape.width
        self.embed = nn.Embedding(shape.vocabulary, width)
        self.position = nn.Parameter(0.02 * torch.randn(shape.context, width))
        blocks = (Block(width, width // HEAD_WIDTH) for _ in range(shape.layers))
        self.blocks = nn.Sequential(*blocks, nn.LayerNorm(width))
        nn.init.normal_(self.embed.weight, std=0.02)

    def forward(self, rows: torch.Tensor) -> torch.Tensor:
        hidden = self.blocks(self.embed(rows[:, :-1]) + self.position)
        logits = functional.linear(hidden, self.embed.weight).flatten(0, 1)
        return functional.cross_entropy(logits.float(), rows[:, 1:].flatten())


class Text:
    """The source of Python's own library, on the device. One row in 50 is held out."""

    def __init__(self, shape: Shape) -> None:
        library = Path(sysconfig.get_path("stdlib"))
        files = sorted([*library.glob("*.py"), *library.glob("[a-r]*/*.py")])
        text = bytearray(b" ".join(b"".join(file.read_bytes() for file in files).split()))
        length = shape.context + 1
        rows = torch.frombuffer(text, dtype=torch.uint8).unfold(0, length, length).to(DEVICE)
        is_held_out = torch.arange(len(rows), device=DEVICE) % 50 == 0
        self._training, self.validation = rows[~is_held_out], rows[is_held_out].long()
        self._rows = shape.rows

    def batch(self) -> torch.Tensor:
        chosen = torch.randint(len(self._training), (self._rows,), device=DEVICE)
        return self._training[chosen].long()


def wait_for_device() -> None:
    if DEVICE == "cuda":
        torch.cuda.synchronize()
