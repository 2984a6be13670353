# A limited site's last steps counted in full

**Found by** the last checks of the release. [The fix for next phases](limit-outlasts-its-peers.md) had made it far more likely.

**How it showed.** A region with 30 times the rate was limited for 350 deltas. Its peers ended and left, and its next deltas had a share of 1.
In 5 of 14 runs the export's loss was 0.07 to 0.17, against 0.039. With 40 steps more than its peers it was 0.476, and 0.134 under 0.3.0.

**Cause.** Once the peers have left, a limit stood only on work of over 5 times the run's peak. Adam's first steps make that peak 4 times the usual size, and a decay lowers the wrong site too. Nothing remembered that the site had been far over the bar.

**Fix.** A member's record remembers it, until the member passes or one of its sites starts again. The limit then stands at any size, until the work is back near that of the peers' end.
One piece over the bar is enough within the peers' first 16. Later it takes 16 such pieces, since a next phase's optimizer has large first steps too.
With the 40 more steps, four runs now end at 0.041 to 0.043.

**The fix's own bug,** which an independent test found. At first one piece was enough whenever the peers had a fifth of their peak. A sound next phase at 3 times the peak, after a decay to a quarter, then stayed limited to its end.

| Not built | Why |
|---|---|
| A peak that leaves out the first steps | Steps agree for long in a young model, and a decay would still free the site |
| Keeping each limit for a while after the peers have left | A sound next phase would lose as much again |

**Cost.** A next phase that has over 5 times the run's peak for 16 pieces, beside the last one's sites, stays limited after its own decay has brought it under that, until its site restarts or the peers are forgotten.

**What stays.** A rate that goes wrong late in a decay may never be 5 times the peak. It passes once its peers have left, since a next phase at that rate sends the same.

An independent test found two more cases, both older than the fix. No fix was tried for either.

| Case | Loss, against 0.034 | Why |
|---|---|---|
| A site with 30 times the rate outlasts its only peer | 0.277 | That peer [may have been the wrong one](limit-outlasts-its-peers.md), so its limit leaves with it |
| One of three has 15 or 20 times the rate | 0.13 to 0.21 | Likely, Adam swings at that rate, and its work is only 5 to 10 times the peers'. A member may have 10 times for good |

**Tests.** `SizeLimit.AWrongRateStaysLimitedIfItsMemberEndsLast` and the four after it, of which three are expected to fail.

**Ended** in 0.5.0. [The recipe](../recipe.md) replaced the size limit, and the tests above went with it.
