# A batch sampler that drew on two sets recorded only the last one's samples

**Found by** an independent test of [the fix for failed reads](failed-read-counts-as-trained.md), which had caused it.

**How it showed.** 40 samples of one set were trained four times, and the ledger had none of them.

**Cause.** Each set put its own wrapper around the loader's iterator, and removed the one that it found.

**Fix.** One wrapper serves all sets for one iteration of the loader. If the sampler begins a set's batches again within that, they go on, since the workers still have the earlier ones.

**Test.** `test_a_loaders_sampler_may_draw_on_several_sets`.
