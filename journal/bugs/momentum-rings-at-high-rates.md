# SGD with momentum diverges at rates that one site bears (the rule's nature)

**Found by** [the project's own analysis](../ringing.md). In rounds of two steps the limit is a quarter of one site's rate. A momentum of 0.99 isn't covered.

**Cause.** A correction that comes a step late feeds the optimizer's own oscillation.

**Tried,** in virtual time. Merging a tenth of each correction a step raised a bowl's stable rate from 3 to 8 times its default. A momentum of 0.99 converged with a tenth of the pull.
They cost SGD on text 0.024 and 0.05 of loss, so they suit only the sites that need them. Those would have to report their momentum, and keep another vector.

Rounds and versions of 24 steps need neither, and converge at 8 times the bowl's rate. They cost a language model 0.08, and `round_steps = 24` gives them. An alarm that switches to such rounds,
once successive updates oppose each other, fired for none of four sound jobs. It cured 5 times the rate. At 8 times it came at step 70 and the run still diverged, so it wasn't kept.

**Test.** `UpdateRuleTest.SitesWithMomentumBearAQuarterOfTheRateThatOneBearsButNotAllOfIt`. [The manual](../../docs/concepts.md#what-to-expect-of-the-rule) states this as a property of the rule.
