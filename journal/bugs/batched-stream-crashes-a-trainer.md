# A Trainer whose stream made its own batches died with a TypeError

**Found by** an independent test of the clients.

**How it showed.** `DataLoader(stream.batch(8), batch_size=None)` failed before the first step.

**Cause.** The callback multiplied by the loader's `batch_size`.

**Fix.** Each of such a stream's items is a batch. On several ranks the callback leaves the stream to the Trainer, and warns, since Accelerate can't join a file's last, short batch to a full one.

**Test.** The end of `streaming_trainer.py`. The fix costs nothing.
