# A failed export left a folder that loaded as a mix of two models

**Found by** an independent test of stored data. A later test of the operator's tools found the case with `--parts`.

**How it showed.** Version 32 of one run was exported over version 32 of another, and the disk filled up. The index then named one new shard and two
old ones. `from_pretrained` and `init --from` took that folder.

**Cause.** Shards were named by the version's number alone, so they replaced live ones one by one. Another `--dtype` did the same.

**Fix.** Each export's shards have a random tag, so nothing that the index names is ever overwritten. A failed export deletes the shards that it wrote.
`init --from` refuses shards whose run, digest or list of tensors differ.

**Not taken.** A digest of the version and the options would give repeatable names, but it must then cover all that decides a shard's bytes, for good.

**Test.** `test_an_export_that_fails_half_way_leaves_the_earlier_one_of_that_number`.

**Cost.** Exporting the same version again needs room for both copies, as any other version does.
