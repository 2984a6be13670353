"""Members' orders of streams of the package `datasets`."""

import datasets
from accelerate import Accelerator
from headwater.pytorch.loaders import reshuffle
from torch.utils.data import DataLoader, IterableDataset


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


def shuffled():
    stream = datasets.IterableDataset.from_generator(rows_in, gen_kwargs={"files": [*range(8)]})
    return stream.shuffle(seed=42, buffer_size=200)


def read(stream, seed, epoch=0):
    loader = Accelerator(cpu=True).prepare(DataLoader(stream, 4))
    reshuffle(loader, seed)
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

for whole in shuffled, lambda: Packed(shuffled()):
    one, other = read(whole(), 1), read(whole(), 2)
    assert one[:100] != other[:100] and sorted(one) == sorted(other)
