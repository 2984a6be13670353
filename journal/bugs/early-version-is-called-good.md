# An early version that a silent site had ruined was called good

**Found by** an independent test with six sites. One of them flipped its gradients and counted 128 times its tokens from its first step, and reported no loss.

**How it showed.** `status` said that the versions were in doubt, and named version 4 as the last good one. Its loss was 6.1, where a sound
version 4 has 5.4 and the untrained model 5.8. That happened in one run of two. When the site reported its loss, no version was named.
When the fault began at step 30, 100 or 200, the named version was sound, with or without that site's loss.

**Cause,** from reading `RunHealth`. The other sites' own steps still lowered their loss, and a young run has no usual loss to compare with.
A region that reports no loss counted against a version, but a silent site in a region that reports didn't.

**Fix.** Each tally says what share of its tokens came from silent sites, and that share counts against the version.

The first idea was the share of tokens that came with no loss in that delta. A job that reports its loss every 50 steps would then never have a good version.
So a site is silent until its first loss, and again once it has gone twice its longest gap without one.

**Tests.** `RunHealthTest.NorIfASiteWithMuchOfTheWorkIsSilentBesideOnesThatReport` and `Health.ASiteIsSilentUntilItsFirstLossAndOnceItsNextIsOverdue`.
