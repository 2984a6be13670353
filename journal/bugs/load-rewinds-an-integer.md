# A load rewound an integer buffer that the loop kept

**Found by** an independent test of [the fix for integers](jumping-integer-is-exported-stale.md), which caused it. It was never released.

**How it showed.** A site counted 120 steps in a buffer, and loaded step 10's checkpoint at step 100. The load was undone, but the export counted 30.

**Cause.** Undoing a load was the same call as taking a merge, which leaves such a buffer alone. The guess that the fix took out had hidden that.

**Fix.** Undoing a load puts back what the loop's tensor held at the last step.

**Test.** `test_a_load_never_rewinds_a_count_that_the_loop_keeps`.

**Since then.** That fix [had faults](integers-part-from-the-run.md), and merges now write to such buffers. The test stays.
