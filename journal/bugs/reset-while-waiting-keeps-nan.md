# A Megatron site that was reset while it waited for samples stayed NaN

**Found by** an independent test of the stacks.

**How it showed.** After one NaN in a pass's last step, each later step was NaN too.

**Cause.** The reset came outside any step, so no all-gather brought the other ranks' ranges into the model.

**Fix.** Such a reset fills the copies, as joining does.

**Test.** `test_a_site_that_is_reset_while_it_waits_for_samples_has_the_whole_model`.
