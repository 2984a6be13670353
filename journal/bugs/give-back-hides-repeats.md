# `give_back` in a loop that accumulates made repeats with no record

**Found by** an independent test of the clients.

**How it showed.** A loop with four batches in a step skipped the fourth, and called `give_back`. The first three were trained twice, and the ledger listed no repeat.

**Cause.** The call gives back every batch since the last step, and took it as sure that no step would hold them.

**Fix.** The earlier batches count as begun, as after a `break`, so the ledger lists them when they come again. Giving back only the last batch would lose the others in a loop that clears its gradients after a NaN. Both loops make the same calls.

**Test.** `test_gradients_that_are_kept_across_a_give_back_make_recorded_repeats`.

**Cost.** A loop that does clear its gradients gets repeats listed that it never trained.
