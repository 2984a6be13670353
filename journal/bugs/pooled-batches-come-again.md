# Under Accelerate, a sampler that sorted a pool of batches trained its last pool many times

**Found by** an independent test of [the fix for loaders on two sets](accelerate-holds-one-batch-in-all.md), which had caused it. No release had it.

**How it showed.** A sampler took 16 batches at once, sorted them by length and gave them out. A pass of 64 steps took 184, and the ledger had no repeat. A sampler that split one large batch lost 32 of 256 samples at a stop.

**Cause.** The site held back all that the loader's newest batch had taken from the run. That was the whole pool in the first case, and nothing in the second.

**Fix.** A loader that has drawn on only one set holds back one batch, as before that fix. The same tester then pooled two sets in a row, so no loader's batch now counts for more than `per_step` of a set's.

**Test.** `test_accelerate_trains_a_pool_of_batches_once_in_the_order_that_a_sampler_chose`.

**Cost.** None known. A pool on several sets was tried only with one batch for each step.
