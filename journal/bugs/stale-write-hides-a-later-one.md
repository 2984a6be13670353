# After a cut, stale writes of integers erased another site's later ones

**Found by** an independent test of [the fix for lost floats](flag-outlives-its-floats.md), which caused it.

**How it showed.** A cut-off site wrote cells of a table, and another site overwrote them. After the heal, up to 43 of 70 cells were back at the first site's value, in about one run of four.

**Cause.** The reset compared each write with the regional model, which still showed the region's own deltas that had no verdict yet. So the write looked untouched, and was sent again with a fresh base.

**Fix.** A write that the model shows at such a reset is checked again at each merge. It isn't sent again until all earlier updates are closed, and a stale update closes only once the loop has merged a version that judged it.

**What failed.** The later check alone left 6 of 24 runs wrong. The first stale verdict had already made the site repeat the write, into a second stale delta, and the next repeat came while that one still showed.

**Tests.** `Weights.NorOneThatTheRegionsOwnStaleWorkHidAtTheReset` and `SessionTest.AStaleUpdateStaysOpenUntilTheLoopHasAVersionWithoutIt`.

**Cost.** Such writes reach the run a version or two later. A site that leaves meanwhile sends them unchecked.
