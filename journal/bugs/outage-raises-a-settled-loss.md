# An outage's version raises the loss of a job at its noise floor (open)

**Found by** an independent test of the hubs, on commit f814481d. It was not compared with earlier commits.

**How it showed.** Four sites trained one noisy quadratic, whose loss has no constant part. After all links were cut for 16 s, the versions' loss went from 0.0016 to 0.0048, and was back after three versions. P6 allows 5%.
With unequal data and a hub's crash during the cut, it rose 4 to 7 times.

**Likely cause,** from the ledger. That version is the plain mean of the regions' models, with all their noise. Ordinary versions average the noise over time.
In the second case, the crashed region's short deltas made two versions alone, and the outage's mean then left that region out.

**Left to do.** No fix has been tried, and there is no test. Less weight on the regions' mean would lose confirmed work, so the version would have to pay it out over time.

**Seen again.** `bench/run outages kills` missed the bound of 5% in 4 of 15 cases, by at most 1.44 times. The machine was crowded, and the loss was near its noise floor. That was not repeated on quiet cores.
