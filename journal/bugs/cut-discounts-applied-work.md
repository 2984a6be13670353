# A cut took back part of the other regions' applied work

The cause is gone, and this page's fix with it: [a codec no longer holds work back](../residuals.md).

**Found by** an independent test of the core, which cut one of three regions off for 20 s and later stopped the run cleanly.

**How it showed.** The export was off from the sum of the applied deltas by one typical delta. All of the error was in the shards that the cut-off hub had owned.

**Cause.** That hub's E holds parts of every region's last deltas, which the ledger has applied in full. When it reached the shards' new owners, 20 versions later, they
discounted it like late work, to a quarter. No receipt or ledger entry said so. A region's own [arrears](rest-takes-the-next-share.md) were never discounted.

**Fix.** A residual is handed in whole. It is still dropped once it is too old for any version, since the steps may have shrunk far below it by then.

**Result.** The export is off by 0.19 typical deltas, as after a restart without a cut.

**Losses.** In virtual time, with three regions, a third of E was held back for the length of a cut. These are final losses, as means of three seeds.

| Job | The cut, in steps | Discounted | Whole |
|---|---|---|---|
| `window` | 300 to 460 of 800 | 1.954 | 1.954 |
| `window` | 480 to 760 | 1.962 | 1.963 |
| `transformer` | 480 to 760 | 1.843 | 1.844 |
| `curves` | 400 to 560 of 1,500 | 2.60e-5 | 2.59e-5 |
| `curves` | 1,100 to 1,400 | 2.56e-5 | 2.60e-5 |

A site's loss after the heal rose by at most a third in `curves`, where it had risen by up to a sixth, and not at all in the others.

**Tests.** `HandoverTest.WhatACutOffOwnerHandsOverLateArrivesWhole` and `WhatComesLateAfterACrashArrivesWhole`. Both used to require the discount.
