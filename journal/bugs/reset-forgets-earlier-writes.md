# A reset forgets the unconfirmed writes of earlier updates

**Found by** an independent test of the core, in its record of sites' requests.

**How it showed.** A site was reset for a NaN or for another rank's restart, and its hub crashed before a version had its earlier, sound updates. Their writes to buffers were never sent again.
A float that the site wrote in between was then rebased as a change of a lost value, and so became one that nobody wrote. A site that is newly started from a restarted hub's model may meet the same, since that model can hold lost writes.

**Cause.** Such a reset clears all that `BufferChanges` knows, and a new site never knew it. Only [a reset for age](flag-outlives-its-floats.md) keeps it.

**Not built,** for lack of time. The reset could keep the values whose last write is in an update with a receipt, unless it is for a restore. A value that the refused steps wrote again would need its earlier update too.
For a new site, the hub would have to say that its model is a resumed one.

**Test.** `Weights.KnownBugAWriteThatIsLostAfterALaterUpdateWasRefusedIsSentAgain` is expected to fail. The new site has none.

**Closed** when [buffers became snapshots](../buffers-are-snapshots.md). No write is sent again, and no wide value is averaged, so the code and the tests above are gone.
