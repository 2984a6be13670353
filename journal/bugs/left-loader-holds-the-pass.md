# A loader that the loop had left kept other sites waiting

**Found by** an independent test of the clients.

**How it showed.** One site broke out of a loader with workers, and went on to another set. A second site waited 70 s for the first set's end, against 5 s with no workers.

**Cause.** The batches that the workers had read ahead stayed with the site until its next iteration over that set.

**Fix.** Once the loader's iterator is gone, the site gives them back with its next batch of another set, [as after a `break`](break-before-another-set.md). If the iterator is kept, or the site goes on with data of its own, the hub takes them back only after five minutes.

**Test.** `test_a_loader_that_the_loop_has_left_holds_no_samples`.

**Since 0.5.0,** a dropped iterator's batches go back after eight steps on any other data. One that is kept still holds them.
