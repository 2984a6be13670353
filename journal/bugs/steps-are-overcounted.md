# The run counted more steps than its sites made

**Found by** an independent test of training code. Four sites that paused in turn had made 434 steps each at the run's step 600.

**Cause.** While one site pauses, the others' weights rise to fill in, and the run counted their steps. Nothing took that back when they paused too.

**Fix.** Both tiers remember how many steps were counted while each member paused. While one pauses and all who work are behind, their steps make up for that and aren't counted again.
No weight changes, so the model is the same after the same work. The four sites now make 561 to 582 steps in two regions, and 601 to 605 in four.

A member that leaves owes nothing, or a run whose sites take turns would stand still. For the same reason a pause counts for at most 1,000 steps.

**What failed first.** A member is known to pause only after a few rounds. Leaving those out gave 551 to 560 steps.

**Test.** `OpenDeltaTest.TheRegionCountsNoMoreStepsThanSitesThatPauseInTurn` and `SharesTest.TheRunCountsNoMoreSteps*`.

**Cost.** A schedule in steps stands still while sites make up for a pause. A restarted hub or a new leader forgets what was owed.
