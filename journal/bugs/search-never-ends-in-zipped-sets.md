# The search for a bad sample never ended in a loop over two zipped sets

**Found by** an independent test of [an earlier fix](search-waits-in-another-set.md), which had caused it. No release had it.

**How it showed.** Each step took a batch of each of two sets, and one sample near their end gave NaN. In one run of three, the site trained that batch and was refused, again and again.

**Cause.** A loop that waited for one set's suspects made the other set's ordinary samples again. It waited for both by turns, so each set wiped out the other's search.

**Fix.** The search stays. A loop that waits gets one batch of that set's suspects, which count as the trial's companions. Each spoiled trial is then halved as usual.
A sample's first companions may never pass in such a loop, so it is given up once it has failed twice as the last of its group, whatever came between.

| Option | Outcome |
|---|---|
| Release the suspects, but accuse nobody afterwards | No sound sample failed, but 8 of 10 runs never ended |
| Hold the other set's suspects back | Not built. The loop makes no step without a batch of each set |
| End the waiting set's iteration | Not built. It would [end a zipped loop before its pass](zipped-loop-ends-before-the-pass.md) |
| Fill the step with a recorded repeat | Not built. That may be the bad sample, and a loop that never reads the trial's set would get repeats for ever |
| **Give a batch of suspects as companions** | Chosen |

**What went wrong.** The loop may never read the trial's set again, so a trial must be given up at some time. The first form did so as soon as an update was spoiled without it.
But a trial often begins just after the loop has taken that set's batch, and 25 of 160 drawn loops never ended. It now takes two such updates, and all 160 ended.

**Test.** `test_the_search_ends_though_no_step_lacks_either_of_two_sets`. Two of its six seeds failed before the fix.

**Cost.** None in a loop with one set or a mixture.
