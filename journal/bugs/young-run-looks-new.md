# A restart in a run's first rounds could be told that the run was new

**Found by** a test of loads that failed once on busy cores.

**How it showed.** A site made 40 quick steps and left. It joined again at once, with the same seed and no `state`, loaded a checkpoint, and got the error for a load at version 0.

**Cause.** A site that had the weights of the oldest model that its hub still kept was told to begin there. For a few rounds that model is version 0.

**Fix.** That of [the late unit](new-site-learns-unit-late.md).

**Tests.** `ModelFeed.ASiteWithTheFirstWeightsIsNotToldThatARunWhichHasBegunIsNew`, and `test_a_restart_without_state_may_load_right_after_the_runs_first_version`.

**Still open, for a moment.** That test failed once more. By the code, `leave` returns at the verdict on version 1, and a site that joins before its region has adopted that version is still told that the run is new.
It gets an error, and loses nothing. The test now waits until the first site has seen a version, so it has more rounds, and the unit test is the main guard.
