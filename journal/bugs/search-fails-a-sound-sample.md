# The search lists sound samples of a zipped set as failed (partly open)

**Found by** an independent test of the clients.

**How it showed.** Each step took a batch of each of two sets of 120 samples, and three samples of one set gave NaN. In 8 of 8 runs, 1 to 12 samples of the other set were listed as failed.

**Cause.** The bad samples were [released from the search](search-never-ends-in-zipped-sets.md), and then rode along with every trial of the sound set.

**Fix.** They stay in the search. With two or three bad samples, 32 of 32 runs listed them all, and 13 of those also listed one to four sound ones. With one bad sample, 6 of 6 runs of the first form listed just that one.

**What is left.** When a set is down to its last sound sample, and the other has only bad ones, every step holds one of each. No step can tell which is at fault.

**Test.** `test_a_sound_sample_does_not_fail_for_being_in_every_step_with_a_bad_one` is expected to fail.
