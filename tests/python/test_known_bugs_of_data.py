"""Open bugs of loops that take the run's data."""

from contextlib import suppress
from itertools import islice

import numpy as np
from headwater import Data, RefusedError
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


def test_a_site_leaves_well_after_its_last_try_of_a_bad_sample(plain_run):
    tally = Tally(plain_run, 4)
    for batch in tally.site.batches(Data("rows", 4, block=4), 1):
        tally.site.before_update()
        tally.counts[batch] += np.nan if 3 in batch else 1
        tally.site.step(1)
    with known_bug("a site that has broken down ends in the same way", RefusedError):
        tally.site.leave()
