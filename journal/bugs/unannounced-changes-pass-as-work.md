# A search for the rate, or a write to a few rows, passed as work (partly open)

**Found by** independent trials of training code.

**How it showed.**

- A search that raised the learning rate linearly went out as work, and the load that should have undone it was itself undone, with no error.
- A load through `.data` passed as work if it missed the 64 sampled values of each tensor, as when only a few rows are trained.

**Cause.** A linear search is a warm-up until its load comes, and by then its steps are in versions. And the samples lay where nothing was trained.

**Fix.** A sample that no step has moved goes to the places that had a gradient at two checks in a row, so the usual rules see those rows. Before a restarted site's first step, the
[sums of all bits](load-of-few-rows.md) are compared with those of the join, with or without a hook. A step inside `range_test` or `lr_find`, as torch-lr-finder, fastai and Lightning call their searches, raises before
it is made. The test uses such a function's name: those libraries weren't run. A search by hand raises at the load that returns to where its rate began to rise, and names the version to restore.

**Tests.** `test_a_load_of_a_few_rows_through_data_never_moves_the_run`, `test_a_restart_may_load_a_few_rows_through_data`, `test_a_librarys_search_for_the_learning_rate_is_stopped_at_its_first_step`
and `test_a_linear_search_by_hand_is_named_at_its_load_with_the_version_before_it`.

**Cost.** One more pass over the weights at a restart. A restarted site whose first forward pass edits a few rows loses that step.

**What remains.** The steps of a search by hand are in the run until an operator restores it. Up to its load it makes the very calls of a warm-up, so whatever stops one stops the other.
`test_a_linear_search_for_the_learning_rate_never_moves_the_run` is expected to fail.
