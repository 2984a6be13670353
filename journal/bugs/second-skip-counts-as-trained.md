# A batch that was skipped twice counted as trained

**Found by** a reading of the manual against P9.

**How it showed.** The site warned, and the next step named the batch, so its pass was done without it.

**Cause.** The ledger had no state for a sample that sites give up on.

**Fix.** Such samples are failed. See [the design](../trained-samples.md).
At first, a loss scale's early overflows used up the tries of sound batches, as an independent test showed. The skips before a site's first step now use up none.

**Test.** `test_a_batch_that_is_skipped_twice_fails_until_the_operator_bars_it`, `test_rows_that_are_skipped_twice_make_their_file_fail` and `AFailedBatch.*`.
