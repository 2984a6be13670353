# A residual that was dropped on its way was never sent again

The cause is gone, and this page's fix with it: [a codec no longer holds work back](../residuals.md).

**Found by** an independent test of the core, as a lead.

**How it showed.** A hub stopped cleanly, and its only relay was killed 0.9 s later. In about half of the model's parts, the export was then off by 0.5 to 0.7 of a delta, where 0.1 to 0.25 is usual.

**Cause.** Pieces and slices are asked for again by the hub that lacks them. An heir doesn't know that a residual is coming.

**Fix.** The heir answers each residual. The sender keeps it until then, asks after it every 1.5 s, and sends it again if a process that has run since the first try says that it is missing.
So none counts twice. In three runs, two parts of 45 were still off by about 0.4, and none by more.

**Tests.** `HandoverTest.AResidualThatIsDroppedOnTheWayIsSentAgain` and `AResidualWhoseAnswerIsLostCountsOnce...`.

**Cost.** A stopping hub waits up to 9 s for answers, which a dead heir or one of an earlier release never gives.

A residual was then still lost if [its sender or its heir crashed](crash-drops-residuals.md#a-crash-while-a-shard-changes-its-owner) while it was on its way. That may be what is left above, since the relay owned shards too.
