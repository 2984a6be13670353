# The run counts more steps than its sites made (open)

**Found by** an independent test of training code. Four sites that paused in turn had made 434 steps each at the run's step 600.

**Cause.** While one site pauses, the others' weights rise to fill in, so the model does move by 600 steps. Counting fewer would put a schedule behind the model. No fix was tried. A schedule in tokens is exact.

A step that `GradScaler` skips is counted too, but only with a fused optimizer, which is called and skips inside. Reading that flag would make every step wait for the GPU, so it wasn't done.

**Test.** `OpenDeltaTest.KnownBugTheRegionMakesNoMoreStepsThanSitesThatPauseInTurn` and `test_a_step_that_the_scaler_skips_is_not_counted[True]`.
