# After a restore and a later restripe, a hub with an empty disk aborted at each start

**Found by** an independent test of the operator's tools. Release 0.3.0 has it too.

**How it showed.** The restored version had left the history. A voter with a new disk logged `map::at` and died within a second, so no disk could be replaced and no region added.

**Cause.** Such a restore is [fetched by name](restripe-after-restore.md). The stripe took the name from its record of the restored version, which it has only for recent and kept versions.

**Fix.** The restore's own entry has that name too. Asking the head for the old version was turned down, since that entry may be in a chapter that the hub has yet to fetch.

**Test.** `StepFeedTest.ARestoreFromBeforeARestripeIsFetchedByNameThoughItsSourceIsForgotten`. The finder's script passes. A first test with real hubs passed without the fix, probably since the version was still kept, and was dropped.

**Cost.** None.
