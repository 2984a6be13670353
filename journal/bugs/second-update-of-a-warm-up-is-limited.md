# The second update of a warm-up was now and then limited

**Found by** an independent test of [the fix for wrong rates in an outage](wrong-rate-hides-in-an-outage.md), which had caused it. No release had it.

**How it showed.** In 5 of 29 starts, one site's second update was cut to 0.09, and the log said to check its learning rate.

**Cause.** By reading: the first update had one step and the second 16, whose steps were ten times as large. The peers were still known by their first.

**Fix.** The size of single steps counts only in work of over 45 steps.

**Test.** `SizeLimit.TheSecondPieceOfAWarmUpIsNotLimited*`.
