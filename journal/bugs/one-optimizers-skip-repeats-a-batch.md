# A scaler's skip of one optimizer gave back a batch that the other had trained

**Found by** an independent test of the clients' fixes, one of which caused it. No release had it.

**How it showed.** Two optimizers trained each batch, each with its own `GradScaler`, and one overflowed. The export had 24 samples twice, and the ledger had no repeat.

**Cause.** [The site's watch on scalers](scaler-skip-counts-as-trained.md) took one scaler's skip for that of the whole step. The other optimizer's change went out with the next step.

**Fix.** Such a batch stays with its step, or is doubted if the other optimizer has yet to come.

**Test.** `test_a_batch_that_only_one_of_two_scalers_skips_is_not_repeated_unrecorded`.
