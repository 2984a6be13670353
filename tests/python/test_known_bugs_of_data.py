"""Open bugs of loops that take the run's data."""

import signal
from contextlib import closing, suppress
from itertools import islice

import pytest
from command import output
from headwater import Data, RefusedError
from known_bug import known_bug
from local_run import PATIENCE_S, LocalRun, step_until
from tally import Tally


class StillWaitsError(Exception):
    pass


def after_each_wait(monkeypatch, site, action):
    idle = site._idle
    monkeypatch.setattr(site, "_idle", lambda: (idle(), action()))


def test_a_site_that_has_waited_for_samples_goes_on_from_the_runs_model(plain_run, monkeypatch):
    def train_and_give_way():
        holder.train([[7]])
        if waiter.site.progress.tokens > 0:
            held.close()

    holder, waiter = Tally(plain_run, 8), Tally(plain_run, 8)
    (held := holder.site.batches(Data("rows", 4), 4))._supply.take(may_wait=True)
    after_each_wait(monkeypatch, waiter.site, train_and_give_way)
    assert len(next(iter(waiter.site.batches(Data("rows", 4), 4)))) == 4
    with known_bug("a wait merges nothing"):
        assert waiter.counts[7] > 0


def test_a_site_that_is_refused_while_it_waits_for_samples_says_so(plain_run, monkeypatch):
    def count_wait():
        if not next(waits):
            raise StillWaitsError

    output("issue", plain_run.folder, "--region=north", "--site=a")
    own = plain_run.folder / "credentials/sites/north/a.pem"
    holder, waiter = Tally(plain_run, 4), Tally(plain_run, 4, name="a", credentials=own)
    next(iter(holder.site.batches(Data("rows", 4), 4)))
    batches, waits = waiter.site.batches(Data("rows", 4), 4), reversed(range(10))
    output("revoke", plain_run.folder, "--region=north", "--site=a")
    with pytest.raises(RefusedError):
        step_until(lambda: False, lambda: waiter.site.step(0))
    waiter.site._may_have_open_work = False
    after_each_wait(monkeypatch, waiter.site, count_wait)
    with pytest.raises((RefusedError, StillWaitsError)) as raised:
        next(iter(batches))
    with known_bug("only a step looks at a refusal"):
        assert raised.type is RefusedError


def test_sites_that_hold_the_last_batches_of_two_sets_do_not_both_wait(plain_run, monkeypatch):
    def waits(site, name):
        def count_wait():
            if not next(left):
                raise StillWaitsError

        left = reversed(range(50))
        after_each_wait(monkeypatch, site, count_wait)
        with suppress(StillWaitsError):
            next(iter(site.batches(Data(name, 4), 4)), None)
            return False
        return True

    sites = [Tally(plain_run, 4).site for _ in range(2)]
    for site, name in zip(sites, "ab", strict=True):
        next(iter(site.batches(Data(name, 4), 4)))
    both_wait = all(map(waits, sites, "ba"))
    with known_bug("neither knows that the other waits for it"):
        assert not both_wait


def test_a_new_stream_has_the_rows_of_its_functions_new_arguments(plain_run):
    tally = Tally(plain_run, 2)
    for row in range(2):
        tally.train(islice(tally.site.stream(Data("files", 1), lambda _, x=row: [x] * 8, 1), 1))
    with known_bug("it looks like a new seed for each epoch"):
        assert tally.trained == [0, 1]


def test_a_site_with_hundreds_of_sets_keeps_its_hub(tmp_path, caplog):
    """Each allotment queues a whole claim, which a quick hub may keep up with. So does each opening
    of a set, and no socket holds thousands of claims while the hub is paused."""

    def has_overflowed():
        return "the hub has stopped reading" in caplog.text

    def reopen_and_step():
        for _ in range(10):
            tally.site.batches(sets[0], 1).close()
        tally.train([[0]])

    run = LocalRun(tmp_path / "run", LocalRun.PREDICTABLE, regions=["north"], silence_s=PATIENCE_S)
    with run.served_apart() as hubs:
        tally = Tally(run, 1)
        sets = [Data(f"language {number}", 10**6) for number in range(512)]
        with closing(tally.site.batches(sets, 1024)):
            hubs["north"].send_signal(signal.SIGSTOP)
            try:
                step_until(lambda: has_overflowed() or len(tally.trained) > 1000, reopen_and_step)
            finally:
                hubs["north"].send_signal(signal.SIGCONT)
    with known_bug("it queues a whole claim for each change of one set"):
        assert not has_overflowed()


def test_a_bar_ends_a_file_that_a_site_has_open(plain_run):
    tally = Tally(plain_run, 2)
    rows = iter(tally.site.stream(Data("files", 2, block=2), lambda file: [file] * 100, 1))
    tally.train(islice(rows, 1))
    output("data", "skip", plain_run.folder, "--samples=0-1")
    stream = tally.site.batches(Data("files", 2, block=2), 1)
    step_until(lambda: stream.passes_done == [1], lambda: tally.site.step(0))
    with known_bug("what a site has taken is still trained"):
        assert next(rows, None) is None
