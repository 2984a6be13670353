# One site's miscount took the run, and ended it

**Found by** a trial of a cooperative's run, with six sites whose schedule followed the run's tokens.

**How it showed.** From step 100 of 1,000, one site counted 128 times its tokens. Its region got 87% of each version, and every site
exited with 0 after about 150 steps.

**Cause.** Hubs believed any count under 2^32 tokens a step.

**Fix.** Each head [meters its sites](../miscounts.md), before anything else sees their counts.

**Tests.** `MeterTest`, and `tests/python/test_miscounts.py`.
