# A run that was started over began drained

**Found by** an independent test of the operator's tools.

**How it showed.** After `drain`, SIGKILL and `format --again`, the new run took no work.

**Cause.** The drain's mark lies in the runtime folder, which `format` doesn't touch.

**Fix.** A machine that opens a newly formatted disk removes the mark.

**Test.** `test_a_drain_does_not_outlast_starting_over`.

**Cost.** None.
