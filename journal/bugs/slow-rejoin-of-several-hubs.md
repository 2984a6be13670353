# Three hubs that caught up at once took over 30 s to rejoin

**Found by** [the audit](../outside-checks.md), with seed 32.

**How it showed.** Two regions waited 32 and 43 s for their work to be applied, and one hub began three checkpoints in turn.

**Cause.** A region's work counted only once its hub had fetched all that it missed, and [a checkpoint could vanish from the
offer](hub-chases-checkpoints.md) meanwhile.

**Fix.** The checkpoint stays on offer, and a region now trains from a sketch while its hub catches up, [also after a
restart](thin-hub-restart-ends-its-work.md). A hub's own return still takes what its link needs, and no time is promised.

**Test.** `Pace.ThreeRegionsThatRejoinAtOnceHaveWorkAppliedWithinHalfAMinute`. The audit's run of 900 s was not repeated.
