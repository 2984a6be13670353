# A change that all regions made was taken for a bad region

**Found by** the project's own benchmark of warm restarts. Regions are often a version apart, and the first to jump was cut to 0.08 to 0.18.
0.2.0 had mended this [inside a region](../one-bad-site.md).

**Fix.** The leader leaves such a delta out of two cuts at most, unless no other is there, and judges it again beside its peers' next ones.

**Test.** `Weighing.AChangeThatOneRegionMakesTwoVersionsEarlyLimitsNobody`.

**Cost.** A real burst is limited two versions later. A region that is further ahead is still limited until the others follow.
