# A new stream for each short epoch trained the same rows for ever

**Found by** an independent test of how the run hands out data.

**How it showed.** 800 trained rows were 40 different ones.

**Cause.** The new stream ended the old one, and got its open files from their start.

**Fix.** The open files pass to the new stream. They don't if both the function and the size differ, as in a curriculum of lengths, since the old readers would give rows of another kind.

**Test.** `test_a_skip_and_new_batches_for_each_epoch_lose_and_repeat_nothing`.
