# The search lists sound samples of a zipped set as failed (open for streams)

**Found by** an independent test of the clients.

**How it shows.** Each step takes a batch of each of two sets of 120 samples, and three samples of one set give NaN. In 8 of 8 runs, 1 to 12 samples of the other set were listed as failed. With one bad sample, that happened in about one run of five.

**Cause.** The bad samples are [released from the search](search-never-ends-in-zipped-sets.md), and then ride along with every trial of the sound set.

**What failed.** With the fix that was undone there, 13 of 32 runs with two or three bad samples still listed one to four sound ones.

**What no fix can reach.** When a set is down to its last sound sample, and the other has only bad ones, every step holds one of each. No step can tell which is at fault.

**Test.** `test_the_search_ends_and_fails_only_the_bad_one_of_two_zipped_samples` is expected to fail.

**Fixed in 0.5.0, but for streams:** [the waiting set gives a sample that is done](../tickets.md#the-search-for-a-bad-sample-in-zipped-sets). A stream gives none, since that would repeat a whole file for each trial.
The test above asked for what no fix can reach. `test_bad_samples_fail_no_sound_one_of_a_set_that_is_zipped_with_theirs` has its place.
