# A thread that took batches before the first step wasn't noticed

**Found by** an independent test of how the run hands out data.

**How it showed.** The ledger called 132 samples done, and the model held 4.

**Cause.** The check compared the taking thread with that of the last step, and there was none yet.

**Fix.** The step compares its own thread with those that received its batches, and takes the batches back before it raises. A loop that only moves to another thread now works.

**Test.** `test_no_step_names_what_a_thread_has_read_ahead_but_a_loop_may_move`.
