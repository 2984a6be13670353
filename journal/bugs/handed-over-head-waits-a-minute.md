# A head that had handed over waited a minute and exited with 1

**Found by** an independent test of [the turns of stopping heads](handovers-at-a-planned-stop.md), which had missed this case.

**How it showed.** The voters stopped just after the spare had its grant. The old head said that work might be lost, though all of it was judged.

**Cause.** The head waited for its spare to be stocked, which needs a leader. It no longer heard the other regions, and so didn't know that none was left.

**Fix.** The spare tells it when it lacks a majority. The head then ends as if no spare had come.

**Test.** `test_a_head_that_has_handed_over_ends_well_if_the_majority_then_goes`.
