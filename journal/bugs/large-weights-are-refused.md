# A sound model with large weights had every delta refused

**Found by** reading [the rule](../finite-versions.md), and then tried: with weights of 600,000 that move by 1 a step, all 78 deltas were `refused_diverged`.

**Cause.** A weight past 500,000 could grow by only 1, over the S + 2 versions that a delta is assumed to be followed.

**Fix.** It may grow by 1,000. That is still linear, so no run lasts long enough to overflow.

**Test.** `Soundness.ASoundModelWithLargeWeightsTrainsOn`.
