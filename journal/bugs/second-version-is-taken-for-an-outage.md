# On thin links, the second version took many times as long as any other

**Found by** the main job's form `thin`, whose slowest version took over 200 s in every run, against 40 s. We then logged each version's bits in virtual time.

**How it showed.** With no fault, the second version took 425 s where others took 40. In the lab, with three regions on 0.2 Mbit/s and the language model at 1M values, it took 92 s against 12.

**Cause.** The first delta has a single round, and so sets the usual length. The second has all the steps of one version's time. If those are over 45, it counts as the work of an outage, which gets 8 bits.

**Fix.** A delta for the second version keeps the usual bits unless it is also long beside the period that the leader expects. That version's step follows its deltas.
The version is still weighed as the end of an outage. Changing that would change the rule.

| 240 s in the lab, one run each | Versions | Longest period | Validation loss |
|---|---|---|---|
| Before | 12 | 92 s | 2.322 |
| After | 19 | 13 s | 2.261 |

The main job itself was not run again.

**Test.** `Pace.OnThinLinksTheSecondVersionTakesNoLongerThanTheFirst`.
