# An upgraded run paid out the old release's closing version again

**Found by** an independent test of the upgrade.

**How it showed.** The last release trained 40 steps on links of 1 Mbit/s, and was drained. On this one, steps that changed nothing then moved
the model by 0.24 to 0.33 of all that the job had done.

**Cause.** [The earlier fix](closing-delta-counts-twice.md) clears M after a step with no momentum, but a stored step must leave M as it
did, to replay. The upgrade begins with a drain, so such a step is the newest one of every short run.

**Fix.** The leader sees that the parent is such a step, and gives the next version an arithmetic that clears M first. A restore carries the
restored version's rule, so it is covered too. A negative `carry` would have needed no new name, but it moves G at once by what M pays out
only slowly.

**Test.** `OuterStep.NorIsAClosingStepOfFormat2AfterAnUpgrade`.
