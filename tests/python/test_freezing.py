"""No site's work reaches a version of a frozen run, on real hubs."""

from itertools import islice

import headwater
import pytest
from command import call, objects, output
from local_run import PATIENCE_S, step_until
from tally import Tally

SAMPLES = 2000


def train_until_applied(tally, batches):
    known = sum(each.verdict == "applied" for each in tally.site.receipts)
    step_until(
        lambda: sum(each.verdict == "applied" for each in tally.site.receipts) > known,
        lambda: tally.train(islice(batches, 1)),
    )


def restore_in_a_drain(run, good):
    output("drain", run.folder)
    assert "still hands its work in" in output("status", run.folder)
    assert "are frozen" in call("restore", run.folder, good, "--rewind").stderr


def freeze(run, _):
    output("drain", run.folder, "--freeze")


@pytest.mark.parametrize("brake", [restore_in_a_drain, freeze])
def test_sites_that_leave_a_frozen_run_change_nothing_and_their_samples_come_again(
    plain_run, brake
):
    run, data = plain_run, headwater.Data("rows", SAMPLES)
    tallies = [Tally(run, SAMPLES, region=region) for region in ("north", "south")]
    loops = [(tally, iter(tally.site.batches(data, 1))) for tally in tallies]
    train_until_applied(*loops[0])
    good = objects("history", run.folder)[0]["recent"][1]
    output("pin", run.folder, good)
    train_until_applied(*loops[1])
    brake(run, good)
    output("drain", run.folder)
    assert "The run is frozen" in output("status", run.folder)
    frozen = run.exported()["counts"].tolist()

    for restarts, (tally, batches) in enumerate(loops):
        if brake is restore_in_a_drain:
            step_until(
                lambda tally=tally: tally.site.progress.rewinds, lambda t=tally: t.site.step(0)
            )
        if restarts:
            run.crash()
            run.start()
        tally.train(islice(batches, 3))
        with pytest.raises(headwater.RefusedError, match="frozen"):
            tally.site.leave(PATIENCE_S)
        output("drain", run.folder)  # Until the books have that refusal.
    assert run.exported()["counts"].tolist() == frozen
    lost = [row["refused_tokens"] for row in objects("members", run.folder)]
    assert len(lost) == 2
    assert min(lost) > 0

    output("resume", run.folder)
    last = Tally(run, SAMPLES)
    last.train(last.site.batches(data, 20))
    last.site.leave(PATIENCE_S)
    assert run.exported()["counts"].min() > 0
    [state] = objects("data", run.folder)
    assert (state["passes_done"], state["repeats"]) == (1, 0)
    assert sum(row["in_model_tokens"] for row in objects("members", run.folder)) == SAMPLES
