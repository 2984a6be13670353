# After a plain restore, a mixture no longer followed the run's steps

**Found by** an independent test of how the run hands out data.

**How it showed.** A restore went back 200 steps, and the job ended before its last set had begun.

**Cause.** The weights followed the steps that the model holds, while the schedule follows those that the run has made.

**Fix.** Both follow the run's steps. `--rewind` takes both back.

**Test.** `test_a_plain_restore_does_not_set_a_mixture_back`.
