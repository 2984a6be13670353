"""Open bugs of a Trainer that takes the run's data."""

import sys
from pathlib import Path

from command import objects
from headwater import Data
from known_bug import known_bug
from local_run import output_of
from test_trainer import Job

PACKS_LARGE_FILES = """
import datasets
from headwater.pytorch.stream_files import StreamFiles

def rows_in(files):
    yield from ({"row": row} for _ in files for row in range(4210))

def pack(batch):
    return {"row": batch["row"][: len(batch["row"]) // 20 * 20]}

stream = datasets.IterableDataset.from_generator(rows_in, gen_kwargs={"files": [0, 1]})
files = StreamFiles(stream := stream.map(pack, batched=True))
files.check_tails()
print("lost", len([*stream]) - len([*files.file(0), *files.file(1)]))
"""

SMALL_FILES = """
import contextlib, datasets, headwater, torch
from headwater.pytorch.loaders import LeasedLoader
from headwater.pytorch.stream_files import StreamFiles

def stream_of(names):
    rows_in = lambda files, rows: ({"row": row} for row in rows)
    given = {"files": [*map(str, names)], "rows": [*range(32)]}
    return datasets.IterableDataset.from_generator(rows_in, gen_kwargs=given).shuffle(seed=1)
"""
RENAMES = """
print(len({tuple(StreamFiles(stream_of(x)).order) for x in (range(32), range(32, 0, -1))}))
"""
DROPS_TAILS = """
stream = stream_of(range(32)).map(dict, batched=True, batch_size=1, drop_last_batch=True)
with headwater.join(torch.nn.Linear(2, 2)) as site, contextlib.ExitStack() as undo:
    assert not LeasedLoader(site, torch.utils.data.DataLoader(stream), None, undo).is_leased
"""


def with_datasets(run, program):
    return output_of(run.python("-c", program, python=Path(sys.prefix, "titan/bin/python")))


def test_copies_with_unrelated_names_have_one_numbering(run):
    numberings = int(with_datasets(run, SMALL_FILES + RENAMES).split()[-1])
    with known_bug("files are numbered by their names"):
        assert numberings == 1


def test_a_stream_that_is_left_to_the_trainer_makes_no_set(run):
    with_datasets(run, SMALL_FILES + DROPS_TAILS)
    sets = objects("data", run.folder)
    with known_bug("a site can ask for a set only by opening it"):
        assert not sets


def test_a_trainer_that_asks_for_a_single_pass_ends_with_it(plain_run):
    job = Job(plain_run, 80, options={"data": Data("rows", 80, passes=1)}, max_steps=15).train()
    with known_bug("it follows only steps, and no count of steps suits uneven sites"):
        assert sorted(job.model.rows) == [*range(80)]


def test_a_map_that_packs_large_files_drops_no_more_than_in_the_whole_stream(run):
    lost = int(with_datasets(run, PACKS_LARGE_FILES).split("lost")[-1])
    with known_bug("each file has a last, short batch"):
        assert lost == 0
