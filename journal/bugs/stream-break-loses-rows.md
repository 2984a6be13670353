# Short epochs over a stream lost rows

**Found by** an independent test of how the run hands out data.

**How it showed.** With a `break` before the step, and one `give_back` or a new stream for each epoch, a done pass lacked 38 or 20 of 434 rows.

**Cause.** The stream guessed that the loop accumulates once two lists had come with no step between them. It then counted the list that the loop had at each `break`.

**Fix.** `Files` follows each row. A new iteration begins with the rows that no step holds, and a file is used only with the step that holds its last row. See [the design](../trained-samples.md).

**Test.** `test_a_skip_and_new_batches_for_each_epoch_lose_and_repeat_nothing`, and the random loops.

**Gain.** The rows of a skipped step come again by themselves. Before, one skip made the site train all of its open files again.
