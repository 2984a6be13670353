"""Open bugs of loops that take the run's data."""

from contextlib import suppress
from itertools import islice

from headwater import Data
from known_bug import known_bug
from tally import StillWaitsError, Tally, after_each_wait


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
