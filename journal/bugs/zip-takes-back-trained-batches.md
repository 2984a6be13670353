# `zip` of two sets had the second set's last batches taken back, though they were trained

**Found by** an independent test of [the fix for a `break` before another set](break-before-another-set.md), which had caused it. No release had it.

**How it showed.** With the manual's loop for accumulating, the second set stayed at 192 of 200 samples, though the export had all 200. A loop that asked `remain` spun for ever.

**Cause.** `zip` ends with its first iterator, and drops the second before that has met its end. At the next step, the site took that for a `break`.

**Fix.** The site no longer decides at a step. It looks for a dropped iterator only before it hands out a batch of another set.

**Test.** `test_a_step_holds_the_last_batches_of_two_sets`.
