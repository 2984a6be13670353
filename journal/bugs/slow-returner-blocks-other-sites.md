# One slow site that returned late kept all others from fetching a model

**Found by** an independent test of [kept rounds](../kept-rounds.md), which caused it.

**How it showed.** A site returned ten rounds after a shift, over 1 Mbit/s. A quick new site then needed 62 s to join.

**Cause.** Sites with the donor's model went before all others. We had assumed that they need only digests, but a late one needs the whole model.

**Fix.** Nobody goes first. Those sites and the others each have their own two copies of a portion, so neither kind waits for the other. The new site then joined in 1.2 s.

**Cost.** While both kinds fetch, a stripe can hold more copies than two. Each is a quarter of a byte a value.

**Test.** `ModelFeed.AfterAShiftSitesLikeTheDonorAndTheOthersNeverWaitForEachOther`. It replaced a test that required the faulty order.
