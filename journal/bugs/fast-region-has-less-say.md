# In long versions a faster region has less say than its tokens (open)

**Found by** [the project's own measurement](../say.md): 0.72 where 0.75 is right. With 48 steps a version that settle much of the gap, a model of it gives 0.68.

**Cause.** A region's sites drift toward their own data during a version, and each further step pulls less. A fast region drifts further. Following the prediction at each region's own pace
mends that only until the pull is at its largest, at about 8 steps a version.

No further fix was tried. The loss of say differs for each direction of the model, so no share can make up for it.

**Test.** `Limits.KnownBugAFasterRegionHasItsSayInLongVersions`.
