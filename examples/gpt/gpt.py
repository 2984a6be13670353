"""A small GPT that predicts bytes, its text and its optimizer. Nothing here knows of Headwater."""

import gzip
import re
from pathlib import Path

import torch
from torch import nn
from torch.nn import functional

DICTIONARY = Path("/usr/share/dictd/gcide.dict.dz")  # From the Debian package dict-gcide.
TEXT_BYTES = 12_000_000
CONTEXT = 64
WIDTH = 96
WARM_UP_SHARE = 0.05


class Block(nn.Module):
    def __init__(self, width: int, heads: int = 4) -> None:
        super().__init__()
        self.heads = heads
        self.attend = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.project = nn.Linear(width, width)
        self.feed = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        query, key, value = (
            self.attend(hidden).unflatten(2, (3, self.heads, -1)).permute(2, 0, 3, 1, 4)
        )
        mixed = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        hidden = hidden + self.project(mixed.transpose(1, 2).flatten(2))
        return hidden.add(self.feed(hidden))


class GPT(nn.Module):
    def __init__(self, layers: int = 2) -> None:
        super().__init__()
        self.embed = nn.Embedding(256, WIDTH)
        self.position = nn.Parameter(0.02 * torch.randn(CONTEXT, WIDTH))
        self.blocks = nn.Sequential(*(Block(WIDTH) for _ in range(layers)), nn.LayerNorm(WIDTH))
        nn.init.normal_(self.embed.weight, std=0.02)

    def forward(self, text: torch.Tensor) -> torch.Tensor:
        """The loss, in nats a byte, on rows of CONTEXT + 1 bytes."""
        hidden = self.blocks(self.embed(text[:, :-1]) + self.position)
        logits = functional.linear(hidden, self.embed.weight)
        return functional.cross_entropy(logits.flatten(0, 1), text[:, 1:].flatten())


class Text:
    """Rows of a text file, which may be gzipped. One row in 200 is held out."""

    def __init__(self, file: Path = DICTIONARY) -> None:
        if not file.exists():
            raise SystemExit(f"{file} is missing: install dict-gcide, or give any text as --text")
        with gzip.open(file) if file.suffix in (".gz", ".dz") else file.open("rb") as stream:
            text = bytearray(re.sub(rb"\s+", b" ", stream.read(TEXT_BYTES)))
        rows = torch.frombuffer(text, dtype=torch.uint8).unfold(0, CONTEXT + 1, CONTEXT + 1)
        is_held_out = torch.arange(len(rows)) % 200 == 0
        self.training, self.validation = rows[~is_held_out], rows[is_held_out].long()

    def batch(self, rows: int, seed: int) -> torch.Tensor:
        random = torch.Generator().manual_seed(seed)
        return self.training[torch.randint(len(self.training), (rows,), generator=random)].long()


def make_optimizer(
    model: nn.Module, rate: float, steps: int
) -> tuple[torch.optim.AdamW, torch.optim.lr_scheduler.LambdaLR]:
    """The rate warms up, and then falls to zero at `steps`."""
    optimizer = torch.optim.AdamW(
        model.parameters(), rate, (0.9, 0.98), weight_decay=0.1, fused=True
    )

    def factor(step: int) -> float:
        return max(0, min((step + 1) / (WARM_UP_SHARE * steps), 1 - step / steps))

    return optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, factor)
