# With little noise and long versions, the export is worse than one site's model (open)

**Found by** [the project's own trials](../rule-safety.md). At 200 steps a version, a bowl's sites end at a loss of 0.0018, and its export at 0.80.

**Cause.** Sites converge within a version. The gain and the codec's error then move the model away again, and the export trails the sites.

**Tried,** in virtual time with one seed. Each needs a way back when noise returns, and the second a delta that holds no updates, so neither was kept.

| | A curve fit, from 0.0128 | Cost |
|---|---|---|
| Plain averaging at 8 bits | 0.00004, and 0.002 with either alone | A language model's loss rises by 0.03 |
| Plain averaging once deltas undo the momentum, and closing on the regions' own models | 0.00011, and the bowl 0.0017 | None seen |

**Test.** `Limits.KnownBugLongVersionsReachTheBottomOfABowl`.
