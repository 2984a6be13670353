# Ranks hung if only one of them kept a left loader's iterator

**Found by** an independent test of [the fix for a `break` before another set](break-before-another-set.md), which had caused it. No release had it.

**How it showed.** Rank 0 alone wrapped its loader in a progress bar. In the second epoch, rank 0 hung in DDP's backward pass, and rank 1 in a broadcast.

**Cause.** Each rank judged by a weak reference of its own whether the loop had left the loader. They then made different broadcasts.

**Fix.** The first rank decides for all. That costs one small broadcast for each batch, while the site has batches of another set.

**Test.** `test_ranks_stay_together_though_only_one_keeps_a_loaders_iterator`.
