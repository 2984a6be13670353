# With little noise and long versions, the export is worse than one site's model (open)

**Found by** [the project's own trials](../rule-safety.md). At 200 steps a version, a bowl's sites end at a loss of 0.0018, and its export at 0.80.

**Cause.** Sites converge within a version. The gain and the codec's error then move the model away again, and the export trails the sites.

**Tried,** in virtual time with one seed. Each needs a way back when noise returns, and the second a delta that holds no updates, so neither was kept.

| | A curve fit, from 0.0128 | Cost |
|---|---|---|
| Plain averaging at 8 bits | 0.00004, and 0.002 with either alone | A language model's loss rises by 0.03 |
| Plain averaging once deltas undo the momentum, and closing on the regions' own models | 0.00011, and the bowl 0.0017 | None seen |

**Fixed with 4 bits or more,** as with a long `beat` on idle links. The only fault there was that G, a mean over three versions, still held some of the first in a run of few.
A run of up to 12 versions whose drift is down to 0.15 of its peak now closes on the prediction. In virtual time, at 200 steps a version and 8 bits:

| | One site | Before | Now |
|---|---|---|---|
| `curves`, 1,500 steps | 3.2e-5 | 9.2e-4 | 1.8e-5 |
| `bowl`, 1,500 steps | 0.0017 | 0.0032 | 0.0016 |
| `window`, 1,600 steps, two seeds | | 1.891, 1.891 | 1.893, 1.892 |
| The same in one region | | 1.960 | 1.951 |

A bowl of only three versions already closed that way, and ends at 0.0049.

**What stays with fewer bits.** The codec's error is half of each delta, so a few versions can't carry a model that exactly. After 30 versions the bowl is level with one site, and `curves` 9 times above it.
Plain averaging with no hold, once the alignment is under -0.05, took the bowl from 0.090 to 0.0049 but `curves` from 0.0019 to 0.0026. With an own share of 0.7 it also fired for a language model
at a constant rate, whose loss rose from 1.98 to 2.11.

**Since then,** every run closes on the prediction, and [a carry](constants-revalue-work.md) keeps that still. The bowl got better at 150 and 180 steps a version, and about 3 times worse from 200 on. There the last change of the constants had happened to take back some overshoot.

[Closing short of the prediction](../closing-version.md#closing-short-of-the-prediction) took that back. Closing on the regions' own models was tried there too. They hold the last deltas only in part, so the export would lack confirmed steps again.

[A later trial](../noise-that-grows.md#a-job-with-no-noise-exports-a-worse-model-than-its-sites-have) measured that closing: it is 16 times closer to the bottom, and holds some steps only 0.81 times.

**Tests.** `Limits.AFewLongVersionsOnIdleLinksReachTheBottomOfABowl`. `Limits.KnownBugLongVersionsReachTheBottomOfABowl` is expected to fail.
