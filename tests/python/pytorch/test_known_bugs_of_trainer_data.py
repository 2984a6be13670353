"""Open bugs of a Trainer that takes the run's data."""

import sys
from pathlib import Path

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


def test_a_trainer_that_asks_for_a_single_pass_ends_with_it(plain_run):
    job = Job(plain_run, 80, options={"data": Data("rows", 80, passes=1)}, max_steps=15).train()
    with known_bug("it follows only steps, and no count of steps suits uneven sites"):
        assert sorted(job.model.rows) == [*range(80)]


def test_a_map_that_packs_large_files_drops_no_more_than_in_the_whole_stream(run):
    python = Path(sys.prefix, "titan/bin/python")
    lost = int(output_of(run.python("-c", PACKS_LARGE_FILES, python=python)).split("lost")[-1])
    with known_bug("each file has a last, short batch"):
        assert lost == 0
