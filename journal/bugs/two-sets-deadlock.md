# Two sites that each read two sets waited for each other

**Found by** an independent test of the clients.

**How it showed.** Each held the last batch of one set, and waited in the other set's iterator for ever.

**Cause.** An iterator waited if its own batches were all trained.

**Fix.** It ends without a wait while the loop has a batch of any set.

**Test.** `test_a_loop_that_holds_a_batch_of_one_set_does_not_wait_for_another_set`.
