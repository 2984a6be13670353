# Repeating a `restore` let go of the version that undid it

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** On a run at rest, the same `restore` was given twice, as after a timeout. The second named its own source as the undo, and the weights from before the first were no longer protected.

**Cause.** Every restore made the version that it replaced the undo, also one that changed no weight.

**Fix.** A restore of the version whose weights the run has already leaves the undo as it is.

**Test.** `test_a_restore_that_is_repeated_keeps_its_undo`.
