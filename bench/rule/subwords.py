"""An English dictionary as tokens. Each vocabulary is learned once, and kept in build/."""

import functools
import gzip
import os
import re
from dataclasses import dataclass
from pathlib import Path

import torch
from jobs import TEXTS, seeded
from tokenizers import Tokenizer, models, pre_tokenizers, trainers
from torch import Tensor

CONTEXT = 32
PAGE = 4000
LETTERS = 96  # A vocabulary of this size is the printable characters.


@dataclass(frozen=True)
class Text:
    words: int
    size: int  # In bytes.
    held_out_rows: int

    def held_out(self) -> Tensor:
        return rows(self)[: self.held_out_rows].long()

    def batches(self, steps: int, sites: int, site_rows: int, seed: int) -> Tensor:
        """The rows of each step and site. No row comes twice."""
        source, needed = rows(self)[self.held_out_rows :], steps * sites * site_rows
        if needed > len(source):
            raise ValueError(f"the run needs {needed} rows, and the text has {len(source)}")
        order = torch.randperm(len(source), generator=seeded(1000 + seed))
        return source[order[:needed]].view(steps, sites, site_rows, -1).long()


def tokenize(text: Text) -> Tensor:
    """By byte-pair encoding, which makes no random choice."""
    raw = re.sub(rb"\s+", b" ", gzip.decompress(Path(*TEXTS["english"]).read_bytes()))[: text.size]
    if text.words == LETTERS:
        return (torch.frombuffer(bytearray(raw), dtype=torch.uint8).clamp(32, 127) - 32).short()
    letters = raw.decode("ascii", "ignore")
    pages = [letters[first : first + PAGE] for first in range(0, len(letters), PAGE)]
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    trainer = trainers.BpeTrainer(vocab_size=text.words, show_progress=False)  # type: ignore[no-untyped-call]
    tokenizer.train_from_iterator(pages, trainer)
    ids = [token for page in pages for token in tokenizer.encode(page).ids]
    return torch.tensor(ids, dtype=torch.int16)


@functools.cache
def rows(text: Text) -> Tensor:
    """In a fixed, shuffled order. Each has a context and one more token."""
    cache = Path(f"build/subwords-{text.words}-{text.size}.pt")
    if not cache.exists():
        draft = cache.with_suffix(f".{os.getpid()}")
        torch.save(tokenize(text), draft)
        draft.rename(cache)
    tokens: Tensor = torch.load(cache)
    whole = tokens.unfold(0, CONTEXT + 1, CONTEXT + 1)
    return whole[torch.randperm(len(whole), generator=seeded(0))]
