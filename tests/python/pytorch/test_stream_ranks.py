"""A stream on several ranks."""

import reading_ranks
from command import objects
from local_run import output_of
from loops import exported
from reading_ranks import FILES, RATE, SOUND, WRONG


def test_ranks_that_read_alike_train_each_row_once_and_others_finish_no_file(plain_run):
    launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    output_of(plain_run.python(*launcher, "--nproc-per-node=2", reading_ranks.__file__))
    counts = ((exported(plain_run)["cells"][:-1] - 1) / RATE).round()
    assert counts.eq(1).all(), counts
    done = [each["open_passes"][0]["done"] for each in objects("data", plain_run.folder)]
    assert done == [0] * len(WRONG) + [FILES] * len(SOUND)
