# A search for the rate, or a write to a few rows, can pass as work (partly a true limit)

**Found by** independent trials of training code.

**How it shows.**

- A search that raises the learning rate linearly goes out as work, and the load that should undo it is itself undone.
- A load through `.data` passes as work if it misses the 64 sampled values of each tensor, as when only a few rows are trained.

**Cause.** A linear search is a warm-up until its load comes, and by then its steps are in versions. A write to a few rows is just what normalizing them looks like.

**Fixed.** Before a restarted site's first step, the [sums of all bits](load-of-few-rows.md) are compared with those of the join, with or without a hook. A step inside `range_test` or `lr_find`, as
torch-lr-finder, fastai and Lightning call their searches, raises before it is made. The test uses such a function's name: those libraries weren't run. A search by hand gets a warning at the load that
returns to where its rate began to rise, with the version of that time.

While the samples miss a model's steps, its bits are also summed after each step. A write that makes every parameter what it was at the join, or at any of the last million steps but the very last, is a load.
A loop on a device that is trusted not to edit isn't covered, since it would have to wait. Nor is a checkpoint from before the join that is loaded after the first step, or [an edit of a few rows](row-edit-overshoots.md).

**What failed.** All were found by independent tests, and taken out.

- Summing only at a `state_dict` missed copies made by hand. And one right after the load [hid it](save-hides-a-load.md).
- Samples that no step had moved went to the places that kept having a gradient. That caught the load. But a loop that normalizes its 19 rows once in 10 steps was ended at step 12, and ranks with
  gradients of their own sampled different places and were refused.
- An error in place of the warning ended a warm-up that was rolled back to its first weights.

**Tests.** `test_a_restart_may_load_a_few_rows_through_data`, `test_a_load_of_a_few_rows_through_data_never_moves_the_run`, `test_a_librarys_search_for_the_learning_rate_is_stopped_at_its_first_step` and `test_a_few_rows_may_be_normalized`.
Expected to fail: `test_a_linear_search_for_the_learning_rate_never_moves_the_run`.

**Cost.** One more pass over the weights at a restart, and for a sparse model at each step, or two if its parameters aren't lent. A restarted site whose first forward pass edits a few rows loses that step.

**Closed in 0.3.0 as [a contract](../contracts.md).** Whatever changes a shared parameter in place is work. The guards against searches and against loads of a few rows are deleted, with their tests. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_a_linear_search_for_the_learning_rate_never_moves_the_run` and `test_a_load_of_a_few_rows_through_data_never_moves_the_run`.

**Ended.** [An exact comparison](../exact-edits.md) finds any write to a few rows. A search for the rate is [a true limit](../exact-edits.md#true-limits), which the manual states.
