# An export deleted another program's shards

**Found by** an independent test of the operator's commands.

**How it showed.** An export into a folder removed `model-vision-00001-of-00002.safetensors`, and exited with 0.

**Cause.** It took every name with `model-v`, `-of-` and the usual ending for a shard of an earlier export.

**Fix.** A shard is an export's if its name has the version and the random tag. The last release wrote no tag, and `model-v2-00001-of-00002` could be anybody's, so such a file must also name a version in its header.

**Test.** `test_an_export_removes_no_shard_that_another_program_wrote`. Another test had stood in for an old shard with an empty file, and now copies a real one.

**Cost.** A damaged shard of the last release stays in the folder.
