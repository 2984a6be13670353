# A site's own count in a buffer was set back after its hub paused

**Found by** an independent test of the clients, which tried [the fix for buffers](buffers-add-up.md).

**How it showed.** Six sites counted their steps, each in a value of its own. After one hub paused for 3 s, the export had 217 to 245 of 250
for its sites, though every verdict was `applied`. It showed in 6 of 6 runs.

**Cause.** The regional model stopped counting on a delta in flight once that was over `max_staleness` versions old. That dates from when
such deltas were refused, and is still about right for parameters, which are discounted. But writes to buffers are applied whole. Sites were
told the older value, counted on from there, and overwrote the applied one.

**Fix.** A delta's writes to buffers stay in the regional model until it is judged. Parameters are predicted as before.

**Test.** `PredictorTest.AnOldDeltaKeepsItsWritesToBuffersUntilItIsJudged`.

**Cost.** A late hub holds up to three coded deltas for a few versions longer.
