"""Open bugs of a Trainer that takes the run's data."""

import sys
from contextlib import nullcontext
from pathlib import Path

import pytest
from command import objects
from headwater import Data
from known_bug import known_bug
from local_run import PATIENCE_S, output_of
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
with headwater.join(torch.nn.Linear(2, 2)) as site, contextlib.ExitStack() as undo:
    for names in range(32), range(32, 0, -1):
        LeasedLoader(site, torch.utils.data.DataLoader(stream_of(names)), DATA, undo)
"""
DROPS_TAILS = """
stream = stream_of(range(32)).map(dict, batched=True, batch_size=1, drop_last_batch=True)
with headwater.join(torch.nn.Linear(2, 2)) as site, contextlib.ExitStack() as undo:
    assert not LeasedLoader(site, torch.utils.data.DataLoader(stream), None, undo).is_leased
"""


def start_with_datasets(run, program):
    return run.python("-c", program, python=Path(sys.prefix, "titan/bin/python"))


def with_datasets(run, program):
    return output_of(start_with_datasets(run, program))


@pytest.mark.parametrize("data", ["None", "headwater.Data('named', 32)"])
def test_a_copy_whose_files_sort_in_another_order_is_refused(run, data):
    program = SMALL_FILES + RENAMES.replace("DATA", data)
    told = start_with_datasets(run, program).communicate(timeout=2 * PATIENCE_S)[1]
    assert "Traceback" not in told or "RefusedError" in told, told
    with known_bug("a named set isn't read") if "named" in data else nullcontext():
        assert "numbers it in another way" in told


def test_a_stream_that_is_left_to_the_trainer_makes_no_set(run):
    with_datasets(run, SMALL_FILES + DROPS_TAILS)
    assert not objects("data", run.folder)


def test_a_trainer_that_asks_for_a_single_pass_ends_with_it(plain_run):
    job = Job(plain_run, 80, options={"data": Data("rows", 80, passes=1)}, max_steps=15).train()
    with known_bug("it follows only steps, and no count of steps suits uneven sites"):
        assert sorted(job.model.rows) == [*range(80)]


def test_a_map_that_packs_large_files_drops_no_more_than_in_the_whole_stream(run):
    lost = int(with_datasets(run, PACKS_LARGE_FILES).split("lost")[-1])
    with known_bug("each file has a last, short batch"):
        assert lost == 0
