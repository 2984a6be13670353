# A mixture of many sets made sites wait, and train repeats

**Found by** `bench-leases` with 30 sets, before the release. One calm pass over 25 million samples had 713,040 recorded repeats, and a site waited 510 s in all. Ten sets gave 19,103 repeats.

**Cause.** A trace showed that waiting sites had run out of a few sets, and held plenty of the others. A hub leaves a site's share alone while the site has yet to read an allotment.
That doubt was kept for the site, and not for each set. So one allotment blocked all later sets in that review, and a site was refilled with one set for each heartbeat.

**Fix.** The doubt is for each set. Both runs now have no repeats and no waits.

**Test.** `Leases.AMixtureOfManySetsHasNoWaitsAndNoRepeats`.
