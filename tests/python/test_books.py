"""`headwater members` says what the model holds, and faint work's samples come again."""

import headwater
import numpy as np
from command import objects, output
from local_run import PATIENCE_S, LocalRun, step_until
from tally import Tally


def books_of(run):
    rows = objects("members", run.folder)
    return {row["site"]: (row["in_model_tokens"], row["undone_tokens"]) for row in rows}


def test_the_books_follow_a_rewind_and_its_undo(tmp_path):
    with LocalRun(tmp_path, f"{LocalRun.QUICK}\ncheckpoint_every = 100", regions=["north"]) as run:

        def work(name, batches):
            tally = Tally(run, 8, name=name)
            tally.train([[0, 1]] * batches)
            tally.site.leave(PATIENCE_S)
            run.exported()
            version = objects("history", run.folder)[0]["recent"][1]
            output("pin", run.folder, version)
            return version

        first, second = work("first", 10), work("second", 20)
        output("restore", run.folder, first, "--rewind")
        assert books_of(run) == {"first": (20, 0), "second": (0, 40)}
        third = work("third", 30)
        assert books_of(run) == {"first": (20, 0), "second": (0, 40), "third": (60, 0)}
        output("restore", run.folder, second)
        assert books_of(run) == {"first": (20, 0), "second": (40, 0), "third": (0, 60)}
        output("restore", run.folder, third)
        assert books_of(run) == {"first": (20, 0), "second": (0, 40), "third": (60, 0)}
        row = output("members", run.folder).splitlines()[2]
        assert row.split() == ["north", "second", "0", "0", "40", "0", "20"]


def test_the_samples_of_a_step_that_counts_for_under_a_half_come_again(tmp_path):
    with LocalRun(tmp_path, LocalRun.QUICK, regions=["north"]) as run:
        slow, quick = Tally(run, 400, name="slow"), Tally(run, 400, name="quick")
        batches = iter(slow.site.batches(headwater.Data("rows", 400), 8))
        late = next(batches)
        base = slow.site.version.number
        step_until(lambda: quick.site.version.number > base + 12, lambda: quick.train([[0]]))
        quick.site.leave(PATIENCE_S)
        slow.train([late])
        step_until(lambda: [each for each in slow.site.receipts if each.verdict == "applied"])
        slow.train(batches)
        slow.site.leave(PATIENCE_S)

        times = np.bincount(slow.trained)
        assert np.flatnonzero(times == 2).tolist() == sorted(late)
        assert (times.size, times.min(), times.max()) == (400, 1, 2)
        [state] = objects("data", run.folder)
        assert (state["passes_done"], state["repeats"]) == (1, 8)
        row = next(row for row in objects("members", run.folder) if row["site"] == "slow")
        assert row["in_model_tokens"] == 408
        assert row["discounted_tokens"] > 4
