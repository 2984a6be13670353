# The search for a bad sample hung in a loop with two sets

**Found by** an independent test of [the search among files](nan-row-fails-sound-files.md), in 18 of 19 drawn loops. With two sets of rows it hung before that change too.

**How it showed.** A loop made a pass over one set, and drew on a second in each step. After a NaN, it waited for ever at the first set's end.

**Cause.** The spoiled update had samples of both sets. The next trial was of the second set, which the loop didn't read while it waited for the first set's suspects.

**Fix.** A loop that waits for a set's suspects makes the other sets' suspects ordinary samples again. If one of those is the bad one, it spoils another update, and its search begins then.

**Test.** `test_the_search_for_a_bad_sample_ends_in_a_loop_with_a_second_set`.

**Cost.** A search in the other set may begin again.
