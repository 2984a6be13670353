"""Members' orders of streams of the package `datasets`."""

import datasets
from accelerate import Accelerator
from datasets.distributed import split_dataset_by_node
from headwater.pytorch.feeding.reseeding import reshuffle
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset


def rows_in(files):
    for file in files:
        yield from ({"row": row} for row in range(100 * file, 100 * file + 100))


class Packed(IterableDataset):
    def __init__(self, rows):
        self.rows = rows

    def set_epoch(self, epoch):
        self.rows.set_epoch(epoch)

    def __iter__(self):
        return iter(self.rows)


def in_order():
    return datasets.IterableDataset.from_generator(rows_in, gen_kwargs={"files": [*range(8)]})


def shuffled():
    return in_order().shuffle(seed=42, buffer_size=200)


def read(stream, seed, epoch=0, sampler=None, others=()):
    loader = Accelerator(cpu=True).prepare(DataLoader(stream, 4, sampler=sampler))
    reshuffle(loader, seed, lambda own: [own, *others])
    loader.set_epoch(epoch)
    return [row for batch in loader for row in batch["row"].tolist()]


for split in (
    lambda: shuffled().skip(100).map(dict),
    lambda: shuffled().take(700),
    lambda: shuffled().filter(lambda _, index: index % 8 > 0, with_indices=True),
    lambda: Packed(shuffled().skip(100)),
):
    own = {each["row"] for each in split()}
    assert len(own) == 700
    assert set(read(split(), 1)) == set(read(split(), 2, epoch=1)) == own

for whole in in_order, lambda: in_order().map(dict), lambda: Packed(in_order()):
    assert read(whole(), 1) == read(whole(), 2) == [*range(800)]

for whole in shuffled, lambda: Packed(shuffled()), lambda: shuffled().map(dict):
    one, other = read(whole(), 1), read(whole(), 2)
    assert one[:100] != other[:100] and sorted(one) == sorted(other)

rows = list(rows_in(range(8)))
for read_half in (
    lambda rank, seed, **more: read(split_dataset_by_node(shuffled(), rank, 2), seed, **more),
    lambda rank, seed, **more: read(rows, seed, sampler=DistributedSampler(rows, 2, rank), **more),
):
    for epoch in (0, 1):
        both = read_half(0, 1, epoch=epoch) + read_half(1, 2, epoch=epoch)
        assert sorted(both) == [*range(800)]
    # The other half is that of this site's other rank, so the site gets an order of its own.
    assert read_half(0, 1, others=[{(1, 2)}]) != read_half(0, 2, others=[{(1, 2)}])
