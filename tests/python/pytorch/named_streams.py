"""Two copies of a stream that the user has named, whose files may come in other orders."""

import contextlib
import itertools
import os
import random

import datasets
import headwater
import pyarrow
import torch
from datasets.utils.file_utils import FilesIterable
from headwater.pytorch.feeding.loaders import LeasedLoader
from headwater.pytorch.feeding.stream_files import StreamFiles

FILES = 12
# Each gives a file's path at the first site or at the second.
NAMES = {
    "same": lambda site, file: f"/{'ab'[site]}/part-{file:0{1 + site}}",
    "in folders": lambda site, file: f"/{'ab'[site]}/{file // 2}/part-{file % 2}",
    "other": lambda site, file: f"/{'ab'[site] * 2}-{file}",
    "reversed": lambda site, file: f"/a/{FILES - file if site else file}",
}
ROWS = {
    "same": lambda site, file: file,
    "by site": lambda site, file: f"{site} {file}",
    "random": lambda site, file: os.urandom(8),
    "a header": lambda site, file: "text",
    "unreadable": lambda site, file: 1 / 0,
}


def stream_of(site, names, rows, listed, shuffles):
    def rows_in(paths):
        yield from ({"row": row_of(site, file_at[path])} for path in paths)

    file_at, row_of = {NAMES[names](site, file): file for file in listed}, ROWS[rows]
    stream = datasets.IterableDataset.from_generator(rows_in, gen_kwargs={"paths": [*file_at]})
    stream = stream.shuffle(seed=site) if shuffles else stream
    return stream.map(lambda row: {"row": os.urandom(8)})


def table_of(site):
    """Its rows have the site's folder, and its shards have no names."""
    rows = {"path": [f"/{site}/{row}" for row in range(FILES)], "row": range(FILES)}
    table = datasets.Dataset(pyarrow.table(rows), fingerprint=f"at{site}").shuffle(seed=0)
    return table.to_iterable_dataset(FILES)


def archives_of(site):
    """The package wraps each path with the site's settings."""

    def rows_in(paths):
        yield from ({"row": site} for _ in paths)

    settings = datasets.DownloadConfig(cache_dir=f"/cache-{site}")
    paths = [FilesIterable.from_urlpaths(f"/{site}/{file}", settings) for file in range(FILES)]
    return datasets.IterableDataset.from_generator(rows_in, gen_kwargs={"paths": paths})


def is_taken(site, stream, name, workers, check):
    loader = torch.utils.data.DataLoader(stream, num_workers=workers)
    with contextlib.suppress(headwater.RefusedError), contextlib.ExitStack() as undo:
        data = headwater.Data(name, FILES, check=check)
        return LeasedLoader(site, loader, data, undo).is_leased


dice = random.Random(0)
with headwater.join(torch.nn.Linear(2, 2)) as site:
    for case in itertools.product(NAMES, ROWS, [False, True], [False, True]):
        names, rows, is_sorted, shuffles = case
        lists = range(FILES), range(FILES) if is_sorted else dice.sample(range(FILES), FILES)
        first, second = (stream_of(at, names, rows, lists[at], shuffles) for at in range(2))
        is_alike = is_sorted and not (shuffles and names == "reversed")
        is_alike |= shuffles and names in ("same", "other")
        can_tell = names in ("same", "in folders") or rows == "same"
        is_alike |= shuffles and is_sorted and rows == "same"  # It then counts them as listed.
        check = rows != "by site"
        assert is_taken(site, first, str(case), 0, check), case
        found = is_taken(site, second, str(case), int(dice.random() < 0.2), check)
        assert bool(found) == (is_alike and can_tell), case
    for make, at in itertools.product([table_of, archives_of], range(2)):
        assert is_taken(site, make(at), make.__name__, 0, check=False), make
        assert is_taken(site, make(at).shuffle(seed=at), make.__name__, 0, check=False), make

shuffled = StreamFiles(table_of(0).shuffle())
assert [row for index in shuffled.order for row in shuffled.file(index)] == [*table_of(0)]
