# A Trainer with a plain DataLoader of its own ignored the run's samples

**Found by** an independent test of the clients.

**How it showed.** Two sites overrode `get_train_dataloader`, and both trained the same 320 rows. `headwater data` stayed at 0 done, and nothing warned.

**Cause.** Only a reader inside `get_batch_samples` got the run's samples. Accelerate's loader begins there. A plain one with workers or a stream begins earlier, when the Trainer makes its iterator, and so passed for a callback's reader.

**Fix.** The time from an epoch's start to its first batch counts too. If the Trainer has batches though nothing has read the run's samples, the callback raises. It costs nothing.

**On several ranks,** every rank got the same batch from such a loader, so each row was trained once on each rank. An independent test of the fix saw that.
The callback first left such a loader alone, and warned. But its ranks may be meant to split each batch, or to share it, as tensor-parallel ones do, so it now raises an error that offers both.
A `DistributedSampler` over the site's ranks says how the loader is split, and gets the run's samples. `own_loader.py` tests both.

**Tests.** `test_a_plain_loader_with_workers_gets_the_runs_samples`, the test after it, and the end of `streaming_trainer.py`.
