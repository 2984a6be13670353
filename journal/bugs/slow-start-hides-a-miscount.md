# Slow first steps hid a miscount

**Found by** an independent test with six sites on real hubs.

**How it showed.** A site restarted with a launcher that counted 128 times its tokens. Its first two steps took 100 times as long as the rest,
as steps that compile do. The hub booked 13.0M tokens for that site, and 154,000 for each peer. With only one slow step, the site was held back.

**Cause.** A far larger batch counts if it takes its time. Two such updates then set the site's earlier figure, which is the second highest of 16.
When the steps became quick, there was no jump left to see.

**Fix.** Such updates still count, but they set the earlier figure only after 64 in a row. A site's step time is a mean of 32 steps, so one
very slow step can excuse some dozens of updates. Never to adopt the figure would hold back a ramp that goes on from the larger batch.

**What is left.** The slow updates themselves count in full, so that site now gets 283,000 tokens. If the hub restarts during them, it takes their figures from the ledger.

A count that grows by a little at each step, as a running total does, is a ramp to the hub. `status` names that site, and a cap mends it.

**Tests.** `MeterTest.NorDoSlowStepsAfterARestart` and `MeterTest.SoDoesARampThatGoesOnFromSuchABatch`.
