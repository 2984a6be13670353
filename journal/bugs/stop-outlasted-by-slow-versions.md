# A clean stop lost receipted work when versions were slow

**Found by** an independent test of suspected losses.

**How it showed.** With versions of 40 s, a hub gave up after 60 s and exited with 0, so a rolling restart went on. Five receipted updates became
`refused_closed`.

**Cause.** The limit was fixed, and reaching it changed nothing in the exit code.

**Fix.** Without `--stop-s`, a stop may take 60 s and four times the gap between versions, which each stripe measures for itself. One that runs out of
time exits with 1. The package no longer sets a limit of its own. A hub without a leader still ends after 4 s with 0: that is how the last hubs of a
run stop, and `/readyz` already holds up a rolling restart then.

**Test.** `StopLimit.WithNothingMovingItIsAMinuteAndFourVersions`, and `test_a_stop_that_runs_out_of_time_fails` in `tests/cli/test_drains.py`.

**The finder's script** waits 120 s for the stop, which now took 137 s, for three versions. A copy that waits 400 s, and is otherwise the same, found none of 171 receipted
updates lost.
