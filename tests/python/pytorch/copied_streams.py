"""Copies of a stream with other names, orders or files, and streams whose maps pack rows."""

import contextlib
import subprocess
import sys
from pathlib import Path

import datasets
import headwater
import torch
from headwater import Data, RefusedError
from headwater.pytorch.feeding.loaders import LeasedLoader, UnclearDataError

FILES, OUT = 40, Path(sys.argv[1], "files")
OUT.mkdir()


def rows_in(paths):
    for path in paths:
        yield from ({"row": int(each)} for each in Path(path).read_text().split())


def stream_of(first, names=range(FILES), order=range(FILES), rows=1):
    paths = [OUT / f"{first}-{name}" for name in names]
    for path, file in zip(paths, order, strict=True):
        path.write_text(" ".join(str(first + rows * file + row) for row in range(rows)))
    return datasets.IterableDataset.from_generator(
        rows_in, gen_kwargs={"paths": [*map(str, paths)]}
    )


def first_row(stream, data=None):
    """That the run hands out."""
    with headwater.join(torch.nn.Linear(2, 2)) as site, contextlib.ExitStack() as undo:
        loader = torch.utils.data.DataLoader(stream)
        if not (leased := LeasedLoader(site, loader, data, undo)).is_leased:
            return None
        leased.begin_epoch()
        return int(next(iter(loader))["row"])


def sets():
    command = sys.argv[2], "data", sys.argv[1], "--json"
    return len(subprocess.check_output(command).splitlines())


def refusal(kind, call, *given):
    try:
        call(*given)
    except kind as error:
        return str(error)
    raise AssertionError("it wasn't refused")


def table(seed):
    return datasets.Dataset.from_dict({"row": range(80)}).shuffle(seed).to_iterable_dataset(FILES)


def pack(batch):
    return {"row": batch["row"][: len(batch["row"]) // 20 * 20]}


def pack_with_rest(batch):
    return {"row": batch["row"][::20]}


unprobed = [0, 2, 1, *range(3, FILES)]  # The likeness has neither of those two files.
for first, data in (0, None), (100, Data("named", FILES)):
    first_row(stream_of(first).shuffle(seed=1), data)
    before = sets()
    for seed in 1, 2:  # Its names sort in another order, but it lists the files alike.
        renamed = stream_of(first, range(2 * FILES, FILES, -1)).shuffle(seed=seed)
        assert first_row(renamed, data) - first in range(FILES)
    for order in unprobed, [0, 99, *range(2, FILES)]:
        assert "another copy" in refusal(
            RefusedError, first_row, stream_of(first, order=order), data
        )
    assert sets() == before


def behind_urls(bucket, order):
    def rows_at(urls):
        yield from ({"row": int(url.rpartition("/")[2])} for url in urls)

    urls = [f"s3://{bucket}/{file}" for file in order]
    return datasets.IterableDataset.from_generator(rows_at, gen_kwargs={"urls": urls})


for bucket in "ab":
    first_row(behind_urls(bucket, range(FILES)), Data("far", FILES))
assert "another copy" in refusal(
    RefusedError, first_row, behind_urls("a", unprobed), Data("far", FILES)
)

first_row(table(0), Data("table", FILES))
assert "check=False" in refusal(RefusedError, first_row, table(1), Data("table", FILES))
first_row(table(1), Data("table", FILES, check=False))

before, large = sets(), stream_of(1000, rows=1010)
for packed in large, large.with_format("arrow"):
    function = pack if packed is large else lambda table: table.slice(0, len(table) // 20 * 20)
    packed = packed.map(function, batched=True).with_format(None)
    assert f'Data("train", {FILES})' in refusal(UnclearDataError, first_row, packed)
assert first_row(large.map(dict, batched=True, drop_last_batch=True)) is None
assert sets() == before
assert first_row(large.map(pack_with_rest, batched=True))
assert first_row(large.map(pack, batched=True), Data("packed", FILES))
