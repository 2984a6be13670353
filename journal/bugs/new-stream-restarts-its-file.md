# A new stream for each short epoch trained the same rows for ever

**Found by** an independent test of how the run hands out data.

**How it showed.** 800 trained rows were 40 different ones.

**Cause.** The new stream ended the old one, and got its open files from their start.

**Fix.** The open files pass to the new stream. They don't if the function has other code, or is remade for another size, since the old readers would give rows of another kind.

**What is left.** An independent test found that `partial(read, length=64)` after `partial(read, length=16)` goes on with the short rows of the open files.
`partial(read, seed=epoch)` looks the same, and would never end a file if it began them again. `test_a_new_stream_has_the_rows_of_its_functions_new_arguments` is expected to fail.

**Test.** `test_a_skip_and_new_batches_for_each_epoch_lose_and_repeat_nothing`.
