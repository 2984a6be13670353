# An outage's version raises the loss of a job at its noise floor (open)

**Found by** an independent test of the hubs, on commit f814481d. Release 0.3.0 has it too: the same script rose 3.2 times there, and 3.0 times here.

**How it showed.** Four sites trained one noisy quadratic, whose loss has no constant part. After all links were cut for 16 s, the versions' loss went from 0.0016 to 0.0048, and was back after three versions. P6 allows 5%.
With unequal data and a hub's crash during the cut, it rose 4 to 7 times.

**Cause.** Ordinary versions are a running mean, which has less noise than any model that sites train from. The version that ends an outage is the plain mean of the regions' models, with all their noise.
Nothing else is needed: the product's rule alone, with no hubs or codecs, gives 2.9 times. So the run has lost no progress, and a closing version is as noisy.
Only the noise's part of a loss rises. In small language models at a constant rate, a closing version has [2% to 4% more loss](../closing-version.md) than the running mean.

In the second case, the ledger shows that the crashed region's short deltas made two versions alone, and the outage's mean then left that region out. That was not traced further.

**Tried.** In both attempts the outage's version took half of the work, and left the rest in the momentum. The figures are the largest loss of the next 60 versions, in three regions and with the rule alone.

| The rest is | At the noise floor, over the loss before | While the loss falls, over the least so far |
|---|---|---|
| None, as today | 2.9 | 1.0 |
| Paid out with a gain of 1, as a user's momentum is | 3.0, three versions later | 1.0 |
| Left to the default rule | 1.1 | 6.1 |

A pay-out ends with no momentum, and so with the same noisy model. The default rule gives its gain to all that the momentum holds, and overshoots, which is the spike that the rule for outages is there to prevent.
A fix needs a second momentum with a gain of 1. That is one more vector of the model's size, in every hub and checkpoint.

**Test.** `OutageLoss.KnownBugNorAtItsNoiseFloor` is expected to fail. The case with a crash has no test.

**Seen again.** `bench/run outages kills` missed the bound of 5% in 4 of 15 cases, by at most 1.44 times. The machine was crowded, and the loss was near its noise floor. That was not repeated on quiet cores.
