# A run that stopped left a hub's closing delta unjudged

The cause is gone, and this page's fix with it: [a codec no longer holds work back](../residuals.md).

**Found by** a sweep of the simulator, in 1 of 12,001 seeds: `headwater-sim --kind hubs --seeds 29204`.

**How it showed.** All hubs were stopped while one was three versions behind. It sealed its closing delta, with what its codec had held back, after the others had gone.

**Cause.** A closing version doesn't wait for a hub that is behind, so the leader released everybody. The hub then caught up, and the leader's call for its delta came too late to hold the others.

**Fix.** When all hubs stop, the closing version waits for one that owes a delta and lacks at most 8 versions.

**What failed.** Holding back only the release gave each such hub a closing version of its own, and `--uneven --seeds 26` then took over a minute to stop.

**Test.** `ClosingStage.OnlyARunThatStopsWaitsForAHubThatIsALittleBehind`. The seed passes too.

**Cost.** Such a stop waits for up to 8 steps to be fetched. A hub that is further behind is still not waited for.
