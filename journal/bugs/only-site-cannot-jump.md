# An honest jump of a run's only site is held back (open)

**Found by** an independent test. A run's only site made its batch 16 times as large, and its steps took twice as long.

**How it showed.** The hub booked 154,000 of the site's 1,690,000 tokens, and `status` named the site. A schedule by tokens would run long.
With three or six sites that all jumped, 99% or more was booked. So was all of a batch of 20 times that took 20 times as long.

**Cause.** [The `Meter`](../miscounts.md) tells such a jump from a miscount only by the site's peers. To believe a site with no peer would let its miscount end the run.

**What to do.** Give the site a generous cap before the jump. `MeterTest.NorDoesARestartOfTheHubEvenWithNoOtherSite` pins the rule.
