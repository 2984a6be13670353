# A loader that the loop had left kept other sites waiting

**Found by** an independent test of the clients.

**How it showed.** One site broke out of a loader with workers, and went on to another set. A second site waited 70 s for the first set's end, against 5 s with no workers.

**Cause.** The batches that the workers had read ahead stayed with the site until its next iteration over that set.

**Fix.** Once the loader's iterator is gone, the site's next step or wait gives them back. It costs nothing. Persistent workers keep their iterator, so the hub still takes their batches back only after five minutes.

**Test.** `test_a_loader_that_the_loop_has_left_holds_no_samples`.
