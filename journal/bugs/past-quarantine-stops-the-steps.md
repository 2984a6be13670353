# A region's past quarantine stopped the run's count of steps

**Found by** an independent test of weighing. Versions took over 300 steps, and `progress.steps` rose by 0.

**Cause.** A region in quarantine still reported that it had sites. The leader booked that time as a pause, which the region had to make up.

**Fix.** A region whose sites are all in quarantine reports none. The count now rises by 295 for 303 steps.

**Test.** `test_a_past_quarantine_is_no_pause_that_a_region_must_make_up`.

**Cost.** None.
