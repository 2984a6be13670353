# An edit after the last step was not sent

**Found by** an independent test. Each site scaled a matrix inside `site.editing()` after its last step. `leave()` succeeded, and the export had the matrix unscaled.

**Cause.** The library's copy of the weights is taken after each step, and `leave` didn't read the model, so that a last load does no harm.

**Fix.** If an edit has had no step after it, `leave` judges the model as a step would, and copies it. If a load or a cast has come since, or the site made no step,
`leave` hands in the steps and raises. Always raising was no option, since a loop with QK-clip ends in such a block. To copy at the end of each block would cost that loop a pass in every step.

**Figures.** Three sites scaled a matrix by 0.9, under the default rule, in one run each. After 150 steps the export had 0.85 of it, and 0.83 for the same edit in mid-run, since edits are amplified like all work.
After 400 steps it had 0.98, since a long run's export is a running mean.

**Cost.** The library sends only work that has a step. If the last step was already sealed, the edit goes as one more step with the same tokens, so that it weighs as much as that step.
Ranks don't agree on this by a collective, since one may leave long before another. So each rank must enter the block.

**Tests.** `test_an_edit_after_the_last_step_is_sent`, `test_the_last_edit_is_sent_whatever_follows_it` and `test_each_rank_hands_in_its_part_of_an_edit_after_the_last_step`.

**Replaced.** Each rank decided alone, which [sent half an edit](busy-rank-sends-half-an-edit.md). Ranks now agree in the block, and copy at its end.

**Still open.** The extra step is counted. An update that has weight but no step needs the hubs' books to tell the two apart, which we haven't tried. `test_an_edit_after_the_last_step_counts_as_no_step` is expected to fail.
