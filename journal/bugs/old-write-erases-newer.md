# A site that once changed an integer buffer erased the others' later writes

**Found by** an independent test of [the fix for integers](jumping-integer-is-exported-stale.md). The last release has it too.

**How it showed.** One PyTorch site set a flag in a table. Versions later another set a second flag, and left. The export had only the first.

**Cause.** No merge writes to a buffer that the loop has changed, so the library's copy and the loop's tensor differ. Each step copied the whole tensor over
that copy, and the library took every value that differed from the run's for a new write.

**Fix.** The wrapper remembers what the loop's tensor held, and copies only the values that have changed since.

**Test.** `test_a_site_that_once_wrote_a_table_does_not_erase_later_writes_of_others`.

**Cost.** One more copy of such buffers, which are under 1 MiB each.

**Since then.** That fix [had faults](integers-part-from-the-run.md), and merges now write to such buffers. The test stays.
