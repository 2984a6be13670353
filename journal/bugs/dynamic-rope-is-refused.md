# A model with dynamic RoPE was refused as another model after a long pass

**Found by** an independent test of [the check of RoPE's tables](other-rope-joins.md), which caused it.

**How it showed.** A second phase of Phi-3 in the same process was refused, with the very model that had begun the run.

**Cause.** transformers rewrites `inv_freq` in each pass that is longer than the original context.

**Fix.** Such a module keeps the table that it was built with in `original_inv_freq`. For the dynamic kinds of RoPE, only that buffer is compared.
Doing so for all kinds would miss a job that scales `inv_freq` by hand.

**Test.** `test_a_rope_that_follows_each_passs_length_is_compared_as_it_was_built`.

**Cost.** None.
