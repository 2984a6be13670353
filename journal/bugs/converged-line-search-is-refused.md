# A NumPy line search in fp16 was stopped near convergence

**Found by** an independent test of [the first fix for line searches](line-search-is-refused.md). Backtracking on fp16 arrays raised at step 713 of 3,000. In fp32 it ran to the end.

**Cause.** The last, halved try rounds to no change in a small array that the try before it did change. Four such steps in a row were taken for a loop that calls `before_update` for each of two optimizers.

**Fix.** A line search [calls `begin_again`](line-search-is-refused.md) for each try, and the library no longer judges what the tries wrote. A search that keeps calling `before_update` is told so at its first retry.

**Test.** `test_the_last_try_of_a_line_search_may_round_to_no_change_in_an_array`, which now makes that call.
