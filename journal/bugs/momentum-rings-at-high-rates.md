# SGD with momentum diverges at rates that one site bears (open)

**Found by** [the project's own analysis](../ringing.md). In rounds of two steps the limit is a quarter of one site's rate. A momentum of 0.99 isn't covered.

**Cause.** A correction that comes a step late feeds the optimizer's own oscillation.

**Tried,** in virtual time. Merging a tenth of each correction a step raised a bowl's stable rate from 3 to 8 times its default. A momentum of 0.99 converged with a tenth of the pull.
They cost SGD on text 0.024 and 0.05 of loss, so they suit only the sites that need them. Those would have to report their momentum, and keep another vector.

Rounds and versions of 24 steps need neither, and converge at 8 times the bowl's rate. They cost a language model 0.08, and `round_steps = 24` gives them. An alarm that switches to such rounds,
once successive updates oppose each other, fired for none of four sound jobs. It cured 5 times the rate. At 8 times it came at step 70 and the run still diverged, so it wasn't kept.

**A second attempt,** also in virtual time, let each site choose. It merged a tenth a step from the moment that one of its updates opposed the one before, which a momentum of 0.9 allows only in a swing.
These are final losses on one seed, with 4 regions of 2 sites unless a row says otherwise.

| Job, at a multiple of its rate | Today | Always a tenth | A tenth once updates oppose |
|---|---|---|---|
| `bowl`, 5; 8; 11 | 0.78; diverges; diverges | 0.0016 in all | 0.0016 in all |
| `bowl` at a constant rate, 4; 8 | Both diverge | 0.0018; 0.013 | 0.0018; 0.018 |
| The same on 2 regions of one site, 6 | 0.00174 | 0.00188 | **0.00186** |
| `bowl` with a momentum of 0.99, 1, where synchronous training has 0.004 | 0.027 | 0.036 | 0.027 |
| `window-sgd` for 400 steps, 1 | 2.069 | 2.100 | 2.069 |
| The same, 30; 60 | 2.250; 2.590 | 2.393; 2.825 | **2.258; 2.604** |
| `window-sgd` with no momentum, 30 | 2.005 | | **2.020** |
| `window` under Adam with no momentum, 1 | 1.973 | | **1.994** |

So it cures the bowl at nearly every rate that one site bears. But sound jobs swing too, and for them slow merges cost loss. Asking also that the update has doubled spared the two jobs with no momentum,
but came too late for the bowl at 11 times its rate, and at 8 times in a single region. A share of 0.3 diverged at 8. Reporting the momentum would spare only the last two rows.
It wasn't kept, since it made five sound runs worse, and helped none of the networks. A fix may still exist: a site could go back to whole merges once its swing has faded.

**Test.** `UpdateRuleTest.KnownBugSitesWithMomentumSettleAtTheRateThatOneBears` is expected to fail.
