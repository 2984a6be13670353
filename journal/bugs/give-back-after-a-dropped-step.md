# With `per_step`, a `give_back` right after a dropped step was ignored

**Found by** the drawn test of loops, `test_drawn_loops.py`.

**How it showed.** The site dropped a step for a load, and the loop gave the next batch back. That batch became done, and was never trained.

**Cause.** A loop may call `give_back` for [a step that its scaler skipped](scaler-skip-counts-as-trained.md), which the site has already given back. So the first call after a skip did nothing.
But the site also took a dropped step for a skip, and still ignored the call once the loop had another batch.

**What went wrong.** The test was first changed to keep its mishaps three steps apart, which hid the bug. That spacing is gone.

**Fix.** A call is ignored only after a scaler's skip, and only until the loop's own thread gets another batch or begins another iteration. It costs nothing.

**What is left.** The site doesn't see a batch leave a queue of the loop's own. With such a queue, `skip; give_back()` and `skip; queue.get(); give_back()` make the same calls on the site.
The first wants nothing more given back, and the second wants the next batch back. The site takes both for the first, so the second loop's batch counts as trained. A loop that calls `give_back` after every skip of its scaler is safe.

**Test.** `test_with_per_step_the_batch_after_a_dropped_step_can_be_given_back`. Seven of its cases fail without the fix. The two with a queue and an overflow are expected to fail.

**Fixed in 0.5.0:** [a step now names its batches](../tickets.md), and `give_back` takes the batch. All cases of the test pass, now as `test_the_batch_after_a_dropped_step_can_be_given_back`.
