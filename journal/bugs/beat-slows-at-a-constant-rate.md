# The adaptive beat slowed at a constant learning rate (open)

**Found by** [a run of 960 sites](../separate-machines.md). In virtual time, with 100,000 values, it didn't repeat.

**Cause,** as far as is known. Drift is a delta's size over the root of its steps, but steps that agree add up with their number. So a time of longer versions raises the peak, and later ones seem to
have decayed. Doubling the period for 300 steps left 96 sites at 0.89 of the peak. An outage no longer counts toward it.

**Tried.** Following the size of the sites' own steps stayed at 1.0 there, and cost 0.004 of loss in a real decay, so it wasn't kept.

**Test.** `Beat.KnownBugDoesNotStretchAtAConstantRateAfterLongerVersions`.
