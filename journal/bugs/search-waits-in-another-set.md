# The search for a bad sample hung in a loop with two sets

**Found by** an independent test of [the search among files](nan-row-fails-sound-files.md), in 18 of 19 drawn loops. With two sets of rows it hung before that change too.

**How it showed.** A loop made a pass over one set, and drew on a second in each step. After a NaN, it waited for ever at the first set's end.

**Cause.** The spoiled update had samples of both sets. The next trial was of the second set, which the loop didn't read while it waited for the first set's suspects.

**Fix.** A loop that waits for a set's suspects gets a batch of them, as companions of the other set's trial. The first fix made the other set's suspects ordinary samples again, which [could go on for ever](search-never-ends-in-zipped-sets.md).

**Test.** `test_the_search_for_a_bad_sample_ends_in_a_loop_with_a_second_set`.

**Cost.** A bad companion spoils a sound trial, which makes the search longer.
