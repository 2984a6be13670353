# Two sites that each read two sets wait for each other (open)

**Found by** an independent test of the clients.

**How it showed.** Each held the last batch of one set, and waited in the other set's iterator. By the code, the hub takes such a batch back after five minutes.

**Cause.** An iterator waits if its own batches are all trained.

**Tried.** The iterator ended without a wait while the loop had a batch of any set. An independent test then showed that `zip(replay, batches)` ended, and left with success, while another site held samples and crashed.
That is worse than the wait, so it was undone. Only hubs could see that both sites wait.

**Test.** `test_sites_that_hold_the_last_batches_of_two_sets_do_not_both_wait` is expected to fail.
