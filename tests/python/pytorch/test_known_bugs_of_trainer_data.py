"""Open bugs of a Trainer that takes the run's data."""

import sys
from pathlib import Path

import pytest
from command import objects
from headwater import Data
from known_bug import known_bug
from local_run import PATIENCE_S, LocalRun, output_of, step_until
from loops import Climber
from test_trainer import LENGTH, Job

PACKS_LARGE_FILES = """
import datasets
from headwater.pytorch.feeding.stream_files import StreamFiles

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
from headwater.pytorch.feeding.loaders import LeasedLoader
from headwater.pytorch.feeding.stream_files import StreamFiles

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
SHUFFLES_TABLE = """
table = datasets.Dataset.from_dict({"row": range(64)})
with headwater.join(torch.nn.Linear(2, 2)) as site, contextlib.ExitStack() as undo:
    for seed in range(2):
        loader = torch.utils.data.DataLoader(table.shuffle(seed).to_iterable_dataset(32))
        LeasedLoader(site, loader, headwater.Data("named", 32), undo)
"""
PLAIN_LOADER = """
import contextlib, headwater, torch
from headwater.pytorch.feeding.loaders import LeasedLoader

torch.distributed.init_process_group("gloo")
torch.manual_seed(0)
with headwater.join(torch.nn.Linear(2, 2)) as site, contextlib.ExitStack() as undo:
    loader = LeasedLoader(site, torch.utils.data.DataLoader(range(80), 4), None, undo)
    print(f"handed out: {loader.is_leased}")
torch.distributed.destroy_process_group()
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
    assert "numbers it in another way" in told


def test_a_renamed_copy_that_is_listed_and_shuffled_alike_may_train(run):
    program = SMALL_FILES + RENAMES.replace("DATA", "None")
    told = start_with_datasets(run, program).communicate(timeout=2 * PATIENCE_S)[1]
    assert "Traceback" not in told or "numbers it in another way" in told, told
    with known_bug("the run's numbers follow the first site's names, which no other site knows"):
        assert "Traceback" not in told


def test_a_named_table_whose_rows_are_in_another_order_is_refused(run):
    program = SMALL_FILES + SHUFFLES_TABLE
    told = start_with_datasets(run, program).communicate(timeout=2 * PATIENCE_S)[1]
    assert "Traceback" not in told or "numbers it in another way" in told, told
    with known_bug("its shards have no names, and a sound copy's rows may differ too"):
        assert "numbers it in another way" in told


def test_a_stream_that_is_left_to_the_trainer_makes_no_set(run):
    with_datasets(run, SMALL_FILES + DROPS_TAILS)
    assert not objects("data", run.folder)


def test_a_map_that_packs_large_files_drops_no_more_than_in_the_whole_stream(run):
    lost = int(with_datasets(run, PACKS_LARGE_FILES).split("lost")[-1])
    with known_bug("each file has a last, short batch"):
        assert lost == 0


def test_a_plain_loader_on_two_ranks_gets_the_runs_samples(run):
    launch = "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"
    words = "--nproc-per-node=2", "--no-python", sys.executable, "-c", PLAIN_LOADER
    told = output_of(run.python(*launch, *words))
    assert "handed out" in told
    with known_bug("the callback can't know how that loader is meant to be split"):
        assert "handed out: True" in told


def test_the_schedule_ends_with_the_last_pass(plain_run):
    job = Job(plain_run, 80, options={"data": Data("rows", 80, passes=1)}, max_steps=20).train()
    with known_bug("a site doesn't hear how much of a pass is done"):
        assert job.rates[-1] == pytest.approx(job.rates[0] / 10)


def test_a_trainer_that_others_have_outrun_ends_well_and_its_receipt_says_stale(tmp_path):
    def let_another_finish(*_, **__):
        with (other := Climber(run, tokens_per_step=8 * LENGTH)).site:
            step_until(lambda: other.site.version.number > 45, lambda: other.climb(1))
        job.callback._last_step = other.site.progress.steps + 1
        job.trainer.control.should_training_stop = True

    with LocalRun(tmp_path / "run", LocalRun.QUICK, regions=["north"]) as run:
        job = Job(run, max_steps=100)
        job.on_step_end = let_another_finish
        job.train()
    assert job.callback.site.receipts[-1].is_stale
