# A restart in a run's first rounds may be told that the run is new (open)

**Found by** a test of loads that failed once on busy cores.

**How it shows.** A site made 40 quick steps and left. It joined again at once, with the same seed and no `state`, loaded a checkpoint, and got the error for a load at version 0. The run didn't move.

**Cause** (read, not proved). A site that has the weights of the oldest model that its hub still keeps is told to begin there, and gets the differences afterwards. For a few rounds that model is version 0.

**What was tried.** Nothing was built. A restart with `state` takes no older version, so the test that showed it now passes one.

**Test,** which fails now and then: `test_a_restart_without_state_may_load_right_after_the_runs_first_version`.
