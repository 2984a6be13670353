# Changes of under 50 fp32 units reached no version

**Found by** an independent test of the model in the hubs. After 1,200 steps, 128 values of 1.25 each got 3e-6, which is 25 units in their last place.
All deltas were applied, and the export held 0.01 of that work.

**Cause.** `eta` is about 0.01 in an old run with short versions. So a change was paid out in over 100 parts, each under half a unit of G, and each was rounded away.

**Fix.** G is rounded by a threshold that the leader puts into each version's rule: the fraction of the version times the golden ratio. Those
thresholds are spread evenly over any span of versions, so the parts add up. It stays deterministic, and a value that nothing moves keeps its bits.

| Other option | Why not |
|---|---|
| A residual for G | 4 more bytes a value, in memory and in every checkpoint |
| Put the loss back into M | It would only stay there |

**Test.** `OuterStep.ChangesOfAFewFloatsArriveThoughMomentumPaysThemOutInHundredths`. One value may be a few floats off, and the mean of 2,048 is within 3%.

**Cost.** Ten more vector operations in a pass that waits for memory, and 8 more bytes a version in each stripe's memory.
