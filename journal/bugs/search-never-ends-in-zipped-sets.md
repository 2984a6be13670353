# The search for a bad sample may never end in a loop over two zipped sets (open for streams)

**Found by** an independent test of [an earlier fix](search-waits-in-another-set.md), before which such loops waited for ever.

**How it shows.** Each step takes a batch of each of two sets, and one sample near their end gives NaN. In one run of three, the site trains that batch and is refused, again and again.

**Cause.** A loop that waits for one set's suspects makes the other set's ordinary samples again. It waits for both by turns, so each set wipes out the other's search.

| Option | Outcome |
|---|---|
| Release the suspects, but accuse nobody afterwards | No sound sample failed, but 8 of 10 runs never ended |
| Hold the other set's suspects back | Not built. The loop makes no step without a batch of each set |
| End the waiting set's iteration | Not built. It would [end a zipped loop before its pass](zipped-loop-ends-before-the-pass.md) |
| Fill the step with a recorded repeat | Not built. That may be the bad sample, and a loop that never reads the trial's set would get repeats for ever |
| Keep the search, and give the waiting loop a batch of that set's suspects as the trial's companions | Built in cfbfd0f1, and undone |

**Why that was undone.** It ended all of 160 drawn loops over two sets of one size, after a first form had left 25 turning. But we had drawn no other shape, and two independent tests broke it within minutes.
If the bad sample is all that one set has left, it rides along with every trial of the other, and its own trial never comes. Beside an endless set, 12 of 12 loops never ended, and failed 7 to 20 sound samples. That loop is far more common than the one that was mended.

**Left to try.** Give the next trial to the set that has the fewest suspects, so that a lone rider is tried first. Draw sets of unequal and endless sizes before trusting it.

**Tests.** `Suspects.KnownBugASearchOutlastsWaitsForTwoSetsInTurn` is expected to fail. It shows the cause, since the endless turning itself depends on timing: two of six drawn loops had it.
`test_a_bad_sample_fails_none_of_an_endless_set_that_is_zipped_with_it` guards against the fix that was undone.

**Fixed in 0.5.0, but for streams,** [in the same way](../tickets.md#the-search-for-a-bad-sample-in-zipped-sets). `Stock.TheSearchInZippedSetsEndsAndFailsOnlyBadSamples` draws whole loops, in place of the test of the cause.
