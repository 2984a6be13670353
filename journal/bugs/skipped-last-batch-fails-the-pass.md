# If a batch's second skip came last, `remain()` raised

**Found by** an independent test of the clients.

**How it showed.** The manual's loop called `give_back()` for a batch with a bad sample, which was the last but one. `remain()` raised that no step had followed the last batches. Uncaught, that also dropped the unsent work.

**Cause.** A batch that was skipped twice waited for the next step to hold it, and at the end none came.

**Fix.** Such a batch now [fails](second-skip-counts-as-trained.md), which needs no step. The finder's loop ends with no error. Its pass isn't done while it has failed samples.

**Test.** `test_a_batch_that_is_skipped_twice_fails_until_the_operator_bars_it` covers the mechanism, but doesn't put the batch last.
