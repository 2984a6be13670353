# One quick step gave a site half of the say

**Found by** an independent test of the model in the hubs. One of four equal sites skipped a batch after every tenth step, and had 0.40 to 0.50 of
the export. The others were capped as far slower. A loader that works in bursts did the same.

**Cause.** A site's pace fell at once to four times its quickest step, and took a dozen steps to recover.

**Fix.** The pace is the mean of the last 32 steps that had tokens, less the longest. A median would fail the bursty loader. The say is now 0.25.

**Test.** `EmptySteps.TheyAreNeitherTimedNorCounted`, and the tests of `Pace`.

**Cost.** A lasting change of pace takes up to 32 steps to show in full.
