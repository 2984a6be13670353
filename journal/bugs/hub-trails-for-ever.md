# A hub with a good link stayed a few versions behind for good

**Found by** an independent test of the core.

**How it showed.** At three versions a second, a hub that had been down or cut off for 10 s came within 3 or 4 versions, and stayed there with half of its link idle. A rebooted one had no vote, and its region's work kept 0.7.

**Cause.** A hub that is over S + 1 versions behind gets no slices, and fetches each step once it is chosen. That takes a few round trips, which at this pace were S + 1 versions by themselves.

**Fix.** A hub also gets slices while it is 3 s of versions further behind, up to 8 of them, unless its link is too thin to follow.

**Test.** `Pace.AHubCatchesUpWithVersionsThatComeFasterThanAFetchTakes`.
