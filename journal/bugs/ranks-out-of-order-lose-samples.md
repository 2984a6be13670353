# With several ranks and `in_order=False`, a stop lost samples

**Found by** an independent test of how the run hands out data.

**How it showed.** A done pass lacked 8 of 400 samples, and had 8 others twice.

**Cause.** The first rank names each batch for all ranks, but each rank's loader had an order of its own.

**Fix.** On several ranks the site makes the loader's iterator keep its order. A refusal would have stopped a job that works so.

**Test.** `random_ranks.py`.

**Cost.** Such a loader waits for its slowest worker.
