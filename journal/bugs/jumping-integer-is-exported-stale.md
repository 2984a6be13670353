# An integer buffer that jumped up and down was exported stale

**Found by** the project's own trials of training code.

**How it showed.** A queue's position stayed at its site, with a warning, and the export had the value from before it jumped.

**Cause.** Hubs averaged every buffer, and the mean of two sites' positions may be no valid position. So the wrapper guessed from how an integer moved whether it was safe to send.

**Fix.** No tier averages integers, flags or fp8 any more: each value is its last writer's (`IsDiscrete`). All floats of a value are written together, and count writes in place of changes, so that they
all have the same writer. The guess is taken out. `kInt64`, which is BatchNorm's counter and what `buffers` names, is still averaged.

**Tests.** `test_a_position_that_goes_round_is_exported_as_its_only_site_left_it` and `test_an_integer_is_always_one_that_a_site_gave_it`.

**What failed.** The heaviest writer was the first idea. A site's last update may be lighter than the one before it in the same round, which would leave a lone site's export stale.

**Cost.** The position needn't belong to the queue beside it, which is a mean of all sites'.
