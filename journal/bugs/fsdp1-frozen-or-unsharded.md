# FSDP1 could not train with frozen weights, or without sharding

**Found by** an independent test of the training stacks, before any release had FSDP1.

**How it showed.** With a frozen layer, every rank but the first was told at its first step that the layer "differs from the run's". The first rank then waited for them.
With `NO_SHARD`, which FSDP1 also picks for one rank, `join` ended with torch's "Expects sharded strategy".

**Cause.** Each rank took the fingerprint of its flat shard for that of the whole tensor. And `join` asked FSDP1 to free a gathered copy that `NO_SHARD` doesn't have.

**Fix.** A shard is fingerprinted among zeros, and the ranks add their fingerprints up, as they do for declared places. `join` frees a copy only if the strategy shards.

**Test.** `test_fsdp1_trains_as_it_does_alone_and_follows_others`. It also checks that one changed value in the last rank's shard is refused.
