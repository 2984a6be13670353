"""The model, text and inner optimizer that every system trains."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np
import torch
from torch import nn
from torch.nn import functional

CORPUS = Path(__file__).resolve().parents[2] / "build/share/corpus.txt"
ALPHABET = 128
CONTEXT = 32
WIDTH = 192
HEADS = 4
ROWS = 2  # In one site's batch.
VALIDATION_ROWS = 256
WARM_UP_STEPS = 30

torch.set_num_threads(1)


class Block(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.attend = nn.Sequential(nn.LayerNorm(WIDTH, bias=False), _linear(WIDTH, 3 * WIDTH))
        self.project = _linear(WIDTH, WIDTH)
        self.feed = nn.Sequential(
            nn.LayerNorm(WIDTH, bias=False),
            _linear(WIDTH, 4 * WIDTH),
            nn.ReLU(),
            _linear(4 * WIDTH, WIDTH),
        )

    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        heads = self.attend(hidden).unflatten(2, (3, HEADS, -1)).permute(2, 0, 3, 1, 4)
        mixed = functional.scaled_dot_product_attention(
            heads[0], heads[1], heads[2], is_causal=True
        )
        hidden = hidden + self.project(mixed.transpose(1, 2).flatten(2))
        return hidden.add(self.feed(hidden))


class Transformer(nn.Module):
    def __init__(self, seed: int) -> None:
        super().__init__()
        torch.manual_seed(seed)
        self.position = nn.Parameter(0.3 * torch.randn(CONTEXT, WIDTH))
        self.embed = nn.Parameter(0.3 * torch.randn(ALPHABET, WIDTH))
        self.layers = nn.Sequential(
            Block(), Block(), nn.LayerNorm(WIDTH, bias=False), _linear(WIDTH, ALPHABET)
        )

    def forward(self, text: torch.Tensor) -> torch.Tensor:
        """The loss, in nats a byte, on rows of CONTEXT + 1 bytes."""
        logits = self.layers(functional.embedding(text[:, :-1], self.embed) + self.position)
        return functional.cross_entropy(logits.flatten(0, 1), text[:, 1:].flatten())


def _linear(inputs: int, outputs: int) -> nn.Linear:
    return nn.Linear(inputs, outputs, bias=False)


def flat(tensors: Iterable[torch.Tensor]) -> torch.Tensor:
    return torch.cat([tensor.detach().flatten() for tensor in tensors])


@torch.no_grad()
def assign(tensors: Iterable[torch.Tensor], values: torch.Tensor) -> None:
    targets = list(tensors)
    for target, part in zip(
        targets, torch.split(values, [t.numel() for t in targets]), strict=True
    ):
        target.copy_(part.view_as(target))


def fragments_of(model: nn.Module, count: int) -> list[list[nn.Parameter]]:
    """Whole tensors, dealt so that the fragments are of nearly one size."""
    fragments: list[list[nn.Parameter]] = [[] for _ in range(count)]
    for tensor in sorted(model.parameters(), key=lambda tensor: -tensor.numel()):
        min(fragments, key=lambda fragment: sum(t.numel() for t in fragment)).append(tensor)
    return fragments


def _rows() -> tuple[np.ndarray, int]:
    """The corpus, and the distance between its held-out rows."""
    text = np.memmap(CORPUS, np.uint8, "r")
    rows = text[: len(text) - len(text) % (CONTEXT + 1)].reshape(-1, CONTEXT + 1)
    return rows, len(rows) // VALIDATION_ROWS


@torch.no_grad()
def validation_loss(model: Transformer, weights: torch.Tensor) -> float:
    rows, stride = _rows()
    assign(model.parameters(), weights)
    text = torch.from_numpy(rows[::stride][:VALIDATION_ROWS].astype(np.int64))
    return float(np.mean([model(part).item() for part in torch.split(text, 16)]))


class Learner:
    """One site's model, its stream of text and AdamW, whose rate warms up and then holds."""

    def __init__(self, seed: int, stream: tuple[int, ...], rate: float, rows: int = ROWS) -> None:
        self.model = Transformer(seed)
        self.optimizer = torch.optim.AdamW(
            self.model.parameters(), rate, (0.9, 0.99), weight_decay=0.1, fused=True
        )
        self._random = np.random.default_rng((seed, *stream))
        self._rate, self._count, self._steps = rate, rows, 0
        self._rows, self._stride = _rows()

    def find_gradients(self) -> None:
        self._steps += 1
        for group in self.optimizer.param_groups:
            group["lr"] = self._rate * min(1, self._steps / WARM_UP_STEPS)
        picks = self._random.integers(len(self._rows) - 1, size=self._count)
        picks += picks % self._stride == 0
        self.optimizer.zero_grad()
        self.model(torch.from_numpy(self._rows[picks].astype(np.int64))).backward()
