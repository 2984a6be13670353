# With sparse updates, a sketch kept a hub on an equal link from catching up

**Found by** an independent test of the core.

**How it showed.** After a cut of 15 s, a replica was still 67 versions behind after 125 s, and had begun 9 checkpoints. With dense updates
it was level after 26 s.

**Cause.** The leader picks a frame's bits by the size of deltas. A frame is dense where those are sparse, so frames took most of the link,
and each refining pass paused the fetch.

**Fix.** Unless its hub is left behind, a sketch paces its passes by their real bytes, to a quarter of the link. Only its first 8 refining
passes take all of it.

**Test.** `SketchTest.LeavesMostOfTheLinkToAHubThatCanCatchUp` and `OneThatNeverComesCloseTakesTheLinkOnlyAtFirst`.

**Cost.** With sparse updates the sketch is older, so work counts for less until the hub has caught up.
