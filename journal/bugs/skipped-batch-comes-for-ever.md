# A loop with one `next(iter(batches))` for each step got a batch that it dropped for ever

**Found by** an independent test of the clients' fixes, one of which caused it. No release had it.

**How it showed.** The same batch came 5,000 times, with no step, error or warning.

**Cause.** Each iteration took back the batch of the one before. [The check for such loops](iteration-for-each-batch-repeats-it.md) looked only at the step before, so repeats within one step had no limit.

**Fix.** The second such iteration counts as a skip. The finder's loop now ends with the error that says to keep one iterator.

**Test.** `test_a_loop_that_takes_one_batch_of_each_iteration_gets_past_one_that_it_drops`.
