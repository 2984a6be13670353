# One of two DeepSpeed engines skipped a step, and the repeat had no record

**Found by** an independent test of the clients.

**How it showed.** The first engine overflowed, and the second trained the batch. The batch came again, and the ledger listed no repeat.

**Cause.** An engine's skip counted as sure. The same mistake had been mended only for `GradScaler`.

**Fix.** A skip is sure only if its scaler has all of the optimizers. If all engines skip, the ledger now lists a repeat that wasn't one.

**Test.** `test_one_of_two_engines_that_skips_leaves_its_batch_in_doubt`, with stand-ins for the engines.
