# A short outage counts as ordinary late work (open)

**Found by** the measurements of [the fix for long outages](spike-after-outage.md).

**How it showed.** In a network whose loss fell fourfold in 100 steps of 15 ms, a site's loss rose up to 2.4 times after such an outage.

**Cause.** Work ends an outage only if it has over 45 steps and took over 2 s. Anything less gets the usual gain, and sites that return one by one each add the same progress again.

**Fix.** None. With no limit in seconds, a region with fast steps passed for an outage, and so would a busy machine's stall.

**Tests.** In `Outage.KnownBugOneOfUnder45StepsEndsWithNoGain`, the version after a cut of 30 steps has a gain of 3.0. In `Rejoining.KnownBugAnOutageOfUnder2SecondsCountsOnce`,
three sites' progress of 1.5 s counts 1.8 times. Both give 1 for a longer outage. Neither measures a loss.
