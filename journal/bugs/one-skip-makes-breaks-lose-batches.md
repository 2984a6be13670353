# After one skipped batch, every `break` lost a batch

**Found by** an independent test of how the run hands out data.

**How it showed.** A loop skipped 4 samples with `continue`, and its done pass lacked 40 of 400.

**Cause.** One step of two batches set the guess that the loop accumulates, for good.

**Fix.** The guess is gone. A new iteration takes back all that no step holds. See [the design](../trained-samples.md).

**Test.** `test_a_step_of_two_batches_makes_no_later_break_lose_one`, and the random loops.

**Cost.** A loop that keeps gradients across a `break` trains those batches twice. The ledger counts them as repeats, also for a loop that dropped them.
