# Open: a search for the rate, or a small write, can pass as work

**Found by** independent trials of training code.

**How it shows.**

- A search that raises the learning rate linearly goes out as work, and the load that should undo it is itself undone. One that multiplies the rate is stopped.
- A write through `.data` passes as work if it is no larger than a step, or misses the 64 sampled values of each tensor. Hand-written Lookahead takes back a part of each merge in this way.

**Cause.** A linear search is a warm-up until its load comes, and by then its steps are in versions, which nothing takes back. A small write is just what a clamp or a mask looks like.

**What was tried.** Raising on any rising rate would stop every warm-up. Sums over all values now find [a few rows](load-of-few-rows.md) when a hook announces the load. Without a hook they
would cost a pass at every step, and would still not tell a load from an edit, which is work. [Guessing](guessed-loads.md) lost honest work.

**Tests,** expected to fail: `test_a_linear_search_for_the_learning_rate_never_moves_the_run` and `test_a_load_of_a_few_rows_through_data_never_moves_the_run`.
