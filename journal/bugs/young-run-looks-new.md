# A restart in a run's first rounds could be told that the run was new

**Found by** a test of loads that failed once on busy cores.

**How it showed.** A site made 40 quick steps and left. It joined again at once, with the same seed and no `state`, loaded a checkpoint, and got the error for a load at version 0.

**Cause.** A site that had the weights of the oldest model that its hub still kept was told to begin there. For a few rounds that model is version 0.

**Fix.** That of [the late unit](new-site-learns-unit-late.md).

**Tests.** `ModelFeed.ASiteWithTheFirstWeightsIsNotToldThatARunWhichHasBegunIsNew`, and `test_a_restart_without_state_may_load_right_after_the_runs_first_version`.

**A second cause.** The latter test failed once more. By the code, `leave` returns at the verdict on version 1, and a site that joined before its region had adopted that version still saw version 0.
A hub's welcome now says whether it knows of a later version. We first made the test wait, and a second reader turned that down.
