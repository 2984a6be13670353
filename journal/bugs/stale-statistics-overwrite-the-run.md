# A stale site's BatchNorm statistics overwrote the run's

**Found by** an independent test of [the fix for lost floats](flag-outlives-its-floats.md), which caused it.

**How it showed.** A site trained alone, and lost its hub for 15 s. Another began in another region meanwhile. The first was reset as stale, but kept the statistics of its dropped weights, and sent them. The export's loss rose from 0.85 to 3.15.

**Cause.** The reset kept a value that the loop had written several times, unless merges had shown that others write its buffer. In a buffer that every step writes whole, only merges before the outage could show that.

**Fix.** A site notes one write to each buffer in each update, from the last applied one on. If nobody else has written, the run has one of those. If it has none, the buffer counts as shared in that reset.

**Test.** `Weights.AResetForAgeKeepsARunningValueOnlyIfTheRunsIsOneOfItsOwn`.

**Cost.** 32 bytes for each buffer and open update, up to 1,024 updates. Others' count may equal one that the site itself has passed, as BatchNorm's often does after a cut. The site then keeps its own.
