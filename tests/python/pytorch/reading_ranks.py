"""Two ranks that read a stream's files, alike or not. The model has a cell for each row."""

import threading
from random import Random

import headwater
import pytest
import torch
import torch.distributed as dist
from headwater import Data, HeadwaterError

FILES, FILE_ROWS, RATE = 3, 8, 2**-10
ROWS = FILES * FILE_ROWS


def plain(file):
    return [*range(file * FILE_ROWS, (file + 1) * FILE_ROWS)]


def without(file, position):
    return [row for row in plain(file) if row % FILE_ROWS != position]


def augmented(file):
    return [{"id": row, "image": torch.randn(3)} for row in plain(file)]


def odd(file):
    words = {"each", "rank", "has", "its", "own", "order"}
    return [
        {"id": row, "f": lambda: 0, "words": words, "x": torch.ones(2, 3).bfloat16().T}
        for row in plain(file)
    ]


WRONG = {
    "shuffled": lambda file: Random(rank).sample(plain(file), FILE_ROWS),
    "one lacks a row": lambda file: without(file, 5) if rank else plain(file),
    "each lacks a row": lambda file: without(file, 4 + rank),
    "the first ends early": lambda file: plain(file) if rank else without(file, FILE_ROWS - 1),
    "one finds none": lambda file: [] if rank else plain(file),
    "augmented": augmented,
    "opaque": lambda file: [{"lock": threading.Lock()} for _ in plain(file)],
}
SOUND = {
    "augmented": (augmented, lambda row: row["id"]),
    "odd": (odd, None),
    "one gives back": (plain, None),
    "both give back": (plain, None),
}


class Cells(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.cells = torch.nn.Parameter(torch.ones(len(SOUND) + 1, ROWS))

    def forward(self, case, rows):
        numbers = [row["id"] if isinstance(row, dict) else row for row in rows]
        return -self.cells[case, numbers].sum() * dist.get_world_size()  # DDP takes the mean.


def step(case, rows):
    wrapped(case, rows).backward()
    with site.training(rows):
        optimizer.step()
    optimizer.zero_grad()


def refuse(name, read):
    stream = site.stream(Data(f"wrong: {name}", FILES), read, 2)
    for _ in range(2):  # A loop that goes on gets no more rows.
        with pytest.raises(HeadwaterError, match=r"read different rows.*key=lambda"):
            for rows in stream:
                step(-1, rows)
    stream.close()


def train(case, name, read, key):
    stream, count = site.stream(Data(name, FILES), read, 2, key=key), 0
    while stream.remain():
        for rows in stream:
            count += 1
            if name == "one gives back" and (count, rank) in ((2, 1), (4, 0)):
                stream.give_back(rows)
                step(case, [])
            elif name == "both give back" and count in (2, 7):  # The latter is the last batch.
                stream.give_back(rows)
            else:
                step(case, rows)


if __name__ == "__main__":
    dist.init_process_group("gloo")
    torch.manual_seed(rank := dist.get_rank())
    wrapped = torch.nn.parallel.DistributedDataParallel(Cells())
    optimizer = torch.optim.SGD(wrapped.parameters(), RATE)
    with headwater.join(wrapped, optimizer) as site:
        for name, read in WRONG.items():
            refuse(name, read)
        for case, (name, (read, key)) in enumerate(SOUND.items()):
            train(case, name, read, key)
    dist.destroy_process_group()
