# A batch that a sampler splits counts as trained with its first part

**Found by** an independent test of the clients.

**How it shows.** A sampler takes 64 samples from the run, and gives them out four at a time, with a step for each. The job stops within such a batch and starts again. The pass is done, and 32 of 256 samples were never trained.

**Cause.** The first step holds the whole batch, since the site doesn't see what the sampler yields. Under Accelerate the batch is held back, so its first parts are repeated with no record.

**Why it stays.** A sampler that passes a batch on whole makes the same calls, up to that step. A sampler may also map indices, as those for several sets do, so the loader's indices don't tell either. No fix was built.

**Test.** The splitting case of `test_a_sampler_may_join_or_split_the_batches_of_one_set` is expected to fail.

**Fixed in 0.5.0:** [a step now names its batches](../tickets.md), and each index is its own ticket. That case passes.
