# Repeating a `restore` let go of the version that undid it

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** On a run at rest, the same `restore` was given twice, as after a timeout. The second named its own source as the undo, and the weights from before the first were no longer protected.

**Cause.** Every restore made the version that it replaced the undo, also one that changed no weight.

**Fix.** A restore that directly follows one of the same version leaves the undo as it is.

**What failed.** At first any restore that changed no weight did so. An independent try to break it restored the newest version, and was told an old restore's undo.

**Test.** `test_a_restore_that_is_repeated_keeps_its_undo` and `test_a_restore_of_the_newest_version_is_its_own_undo`.
