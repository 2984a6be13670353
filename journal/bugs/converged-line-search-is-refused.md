# A NumPy line search in fp16 is stopped near convergence (open)

**Found by** an independent test of [the fix for line searches](line-search-is-refused.md). Backtracking on fp16 arrays raised at step 713 of 3,000. In fp32 it ran to the end.

**Cause.** The last, halved try rounds to no change in a small array that the try before it did change. Four such steps in a row are taken for a loop that calls `before_update` for each of two optimizers.

**Why it stays.** The library sees the same calls and writes from such a loop, which would lose one optimizer's work. Nothing was built.

**How to avoid it.** Call `before_update` once a step, and undo the tries by hand.

**Test,** expected to fail: `test_the_last_try_of_a_line_search_may_round_to_no_change_in_an_array`.
