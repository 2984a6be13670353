# A Trainer that had begun alone died at its first checkpoint

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** Resumed with the callback added, it made 20 of 80 steps, and raised `KeyError('HeadwaterCallback')`.

**Cause.** The Trainer looks each `ExportableState` up in the state that came from the old checkpoint.

**Fix.** The callback [is one no more](trainer-forgets-options.md).

**Test.** `test_a_job_that_began_alone_may_join_and_save`.

**Cost.** None.
