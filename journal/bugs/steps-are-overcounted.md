# The run counts more steps than its sites made (open)

**Found by** an independent test of training code. Four sites that paused in turn had made 434 steps each at the run's step 600.

**Cause.** While one site pauses, the others' weights rise to fill in, so the model does move by 600 steps. Counting fewer would put a schedule behind the model. No fix was tried. A schedule in tokens is exact.

**Test.** `OpenDeltaTest.KnownBugTheRegionMakesNoMoreStepsThanSitesThatPauseInTurn`.
