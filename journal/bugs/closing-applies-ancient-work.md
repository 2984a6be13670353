# A closing version applied a residual of any age as fresh

The cause is gone, and this page's fix with it: [a codec no longer holds work back](../residuals.md).

**Found by** an independent test of the model in the hubs. A region's sites left at version 8. The closing version, 126 later, applied what that region's codec had held back, with no discount.

**Cause.** An idle region keeps its residual until the run closes, and a delta with no update was labelled with the current version.

**Fix.** Such a delta has the version at which the last one was sealed, so the leader discounts it like any work. Once it is too old for that, the region drops the residual, so it can't join a returning site's work either.

**Test.** `OpenDeltaTest.ADeltaWithNoUpdateIsAsOldAsWhatTheLastOneLeft`, and `test_what_an_idle_region_held_back_arrives_at_once_and_not_at_the_closing`.

**Cost.** A region that ended over 39 versions before the run lost the rounding of its last delta. It now [sends that at once](stop-drops-residuals.md), unless it is left behind.
