# One large edit of a row went out as work

**Found by** an independent test of the clients.

**How it showed.** Two sites set an unused row of an embedding from 0 to 1, as for a new token. Nothing raised, and the export had 1.4 to 1.6 there.

**Cause.** The 64 sampled values of a tensor missed the row, and the update rule scaled the edit like a gradient.

**What was tried.** On a CPU, each matrix was compared whole with the library's copy. If fewer than half of its rows or columns had changed, and one was turned by over half a typical one's length,
the edit was undone, and an error unless it came again after the next step. That caught this case.

**How it failed.** An independent test of that fix found honest loops that it spoiled. A clamp after every step bites only now and then: one such job was ended at step 77, and another had 28 of 600 steps undone with no word.
A VQ-VAE that revives dead codes was ended at step 52, and rescaling two rows in a stack of matrices at step 50. Those loops make the same writes as the harmful edit. The fix was undone, and the bug is open again.

**How to avoid it.** Make such an edit before `join`.

**Tests.** Expected to fail: `test_new_values_for_one_row_are_named_and_not_sent`, and its like on two ranks. For the honest use: `test_a_clamp_after_every_step_may_bite_only_now_and_then` and `test_rows_may_get_new_values_in_a_table_that_is_edited_after_every_step`.

**Closed in 0.3.0 as [a contract](../contracts.md).** Whatever changes a shared parameter in place is work. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_new_values_for_one_row_are_named_and_not_sent`.

**Fixed** by [an exact comparison](../exact-edits.md). The honest loops now declare their edits. The test is `test_an_undeclared_write_is_named_and_undone_before_any_damage`.
