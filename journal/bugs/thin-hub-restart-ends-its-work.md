# After a thin hub's restart, none of its region's work counted

**Found by** an independent test of the core.

**How it showed.** With budgets of 4, 4 and 0.5 Mbit/s, no update was applied in the 500 versions after one restart of the thin hub.

**Cause.** There were two. The hub [gave up one checkpoint after another](hub-chases-checkpoints.md). And a sketch began only after the hub
had served a whole version again, which took over 400 versions even so.

**Fix.** A recovered hub that holds any version starts from a sketch, once that is as new as any version that the hub has shown.

**Test.** `Pace.AHubThatRestartsOnAFifthOfALinkStartsFromASketch`.

**Cost.** Such a hub serves no readers until its link is widened. One with an empty disk still fetches one checkpoint first. So does
one with spares, whose work [counts only once it serves](returning-worker-drops-receipts.md).
