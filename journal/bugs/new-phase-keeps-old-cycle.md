# A schedule that began again kept an old cycle

**Found by** an independent test of the clients.

**How it showed.** With a warm-up and then `CosineAnnealingWarmRestarts`, 61 of a second phase's 75 steps had another rate than in the first.

**Cause.** `_restart` reset a cycle's length only in the first part of a `SequentialLR`.

**Fix.** It resets every part. That mends rewinds too.

**Test.** `test_a_scheduler_of_the_first_phase_repeats_its_rates_in_the_second`.
