# A batch whose read failed counted as trained

**Found by** an independent test of how the run hands out data.

**How it showed.** A worker raised `OSError` once, and the loop went on. The done pass lacked 8 of 400 samples.

**Cause.** The site asked whether the task had left the loader's table. The loader takes it out before it raises.

**Fix.** The site stands around the loader's method that returns each batch. If that raises, the batch comes again. On several ranks only one may have seen the error, so the next step raises unless the loop has called `give_back`.

**Test.** `test_a_batch_whose_read_fails_comes_again` and `test_a_file_that_reads_as_empty_once_or_breaks_off_is_trained_whole`.
