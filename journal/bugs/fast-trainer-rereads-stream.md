# A fast Trainer read its stream again while rows were unread

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** Of 592 rows that a fast member read, 188 were repeats, with thousands unread.

**Cause.** For a stream with no length, the Trainer makes an epoch `max_steps` steps long. A resumed job also skipped only the batches past a multiple of that.

**Fix.** Such an epoch lasts until the stream ends, and a resumed job skips all that it has read. An endless epoch alone would spin once the stream is empty, so the first empty batch ends it.

**Tests.** `test_a_fast_trainer_reads_on_in_its_stream_also_after_resuming` and `test_a_stream_that_ends_begins_again`.

**Cost.** None.
