# A loop that accumulated `next(iter(batches))` got one batch several times

**Found by** a reading of the manual against P9.

**How it showed.** Its first step trained the same batch each time, and the ledger recorded no repeat.

**Cause.** Each iteration took back the batch of the one before, as after a look.

**Fix.** Those batches are recorded repeats. If the next step does the same, the site raises an error, which says to keep one iterator.

**Test.** `test_a_loop_that_accumulates_batches_of_an_iteration_each_is_told_the_cure`.

**Why it is refused.** `show(next(iter(b))); train(next(iter(b))); step()` and `train(next(iter(b))); train(next(iter(b))); step()` make the same calls. To name both batches loses samples in the first loop.
To hand out other batches and name only the last would train the first ones again in every step.

**A bug of the fix.** An independent test found that a loop which takes one batch of each iteration, and drops a bad one, got that batch for ever. The second such iteration now counts as a skip.

**Cost.** 0.3.0 served the second loop from its second step on, and lost samples in the first loop.
