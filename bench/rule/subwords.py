"""An English dictionary as subword tokens. The vocabulary is learned once, and kept in build/."""

import functools
import gzip
import os
import re
from pathlib import Path

import torch
from jobs import TEXTS, seeded
from tokenizers import Tokenizer, models, pre_tokenizers, trainers
from torch import Tensor

WORDS = 2048
CONTEXT = 32
TEXT_BYTES = 24_000_000
PAGE = 4000
HELD_OUT_ROWS = 256
CACHE = Path(f"build/subwords-{WORDS}-{TEXT_BYTES}.pt")


def tokenize() -> Tensor:
    """By byte-pair encoding, which makes no random choice."""
    raw = gzip.decompress(Path(*TEXTS["english"]).read_bytes())
    text = re.sub(rb"\s+", b" ", raw)[:TEXT_BYTES].decode("ascii", "ignore")
    pages = [text[first : first + PAGE] for first in range(0, len(text), PAGE)]
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    trainer = trainers.BpeTrainer(vocab_size=WORDS, show_progress=False)  # type: ignore[no-untyped-call]
    tokenizer.train_from_iterator(pages, trainer)
    ids = [token for page in pages for token in tokenizer.encode(page).ids]
    return torch.tensor(ids, dtype=torch.int16)


@functools.cache
def rows() -> Tensor:
    """In a fixed, shuffled order. Each has a context and one more token."""
    if not CACHE.exists():
        draft = CACHE.with_suffix(f".{os.getpid()}")
        torch.save(tokenize(), draft)
        draft.rename(CACHE)
    tokens: Tensor = torch.load(CACHE)
    whole = tokens.unfold(0, CONTEXT + 1, CONTEXT + 1)
    return whole[torch.randperm(len(whole), generator=seeded(0))].long()


def held_out() -> Tensor:
    return rows()[:HELD_OUT_ROWS]


def batches(steps: int, sites: int, site_rows: int, seed: int) -> Tensor:
    """The rows of each step and site. No row comes twice."""
    source, needed = rows()[HELD_OUT_ROWS:], steps * sites * site_rows
    if needed > len(source):
        raise ValueError(f"the run needs {needed} rows, and the text has {len(source)}")
    order = torch.randperm(len(source), generator=seeded(1000 + seed))
    return source[order[:needed]].view(steps, sites, site_rows, -1)
