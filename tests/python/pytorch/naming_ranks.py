"""Two ranks that name their own samples. The model has a cell for each sample of each set."""

import headwater
import numpy as np
import torch
import torch.distributed as dist
from headwater import Data

ROWS, RATE = 48, 2**-10
SETS = ["whole", "uneven", "uneven stream", "with a bad sample"]
BAD = ROWS - 1


class Cells(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.cells = torch.nn.Parameter(torch.ones(len(SETS), ROWS))

    def forward(self, name, rows):
        factor = dist.get_world_size()  # DDP takes the mean.
        if name == SETS[-1]:  # Both ranks have each of its batches.
            factor = torch.nan if BAD in rows else 1
        return -self.cells[SETS.index(name), rows].sum() * factor


def train(name, batches, cut=lambda batch: (batch, batch)):
    """Returns how often the ranks gathered their tickets."""
    before = sum(gathered)
    while batches.remain():
        for batch in batches:
            rows, ticket = cut(batch)
            wrapped(name, rows).backward()
            with site.training(ticket):
                optimizer.step()
            optimizer.zero_grad()
    return sum(gathered) - before


def drop_some(batch):
    """Each rank drops other rows, and sometimes all of its part. None is dropped twice."""
    kept = [at for at, row in enumerate(batch) if row % 5 > 2 * dist.get_rank() or row in seen]
    seen.update(batch)
    rows = [batch[at] for at in kept]
    return rows, batch.ticket[kept] if hasattr(batch, "ticket") else rows


if __name__ == "__main__":
    dist.init_process_group("gloo")
    wrapped = torch.nn.parallel.DistributedDataParallel(Cells())
    optimizer = torch.optim.SGD(wrapped.parameters(), RATE)
    with headwater.join(wrapped, optimizer) as site:
        gathered, gather = [], site._ranks.gather
        site._ranks.gather = lambda thing: (
            gathered.append(isinstance(thing, np.ndarray)) or gather(thing)
        )
        assert train(SETS[0], site.batches(Data(SETS[0], ROWS), 2)) == 0
        seen = set()
        assert train(SETS[1], site.batches(Data(SETS[1], ROWS), 2), drop_some) > 0
        seen = set()
        files = Data(SETS[2], ROWS // 8)
        train(SETS[2], site.stream(files, lambda at: range(8 * at, 8 * at + 8), 2), drop_some)
        train(SETS[3], site.batches(Data(SETS[3], ROWS, block=ROWS), 1, part=(0, 1)))
    dist.destroy_process_group()
