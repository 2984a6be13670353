# On a fast site, `catch_up` can take back some of the loop's own cuts of the rate (open)

**Found by** an independent test of the clients. A loop gave its warm-up to `catch_up`, and also had a `ReduceLROnPlateau`. At 2.7 times the others' speed, 5 to 11 of 24 cuts were gone at the next step.

**Cause.** To repeat a step, `catch_up` put back the rates of the call before, whoever had changed them since.

**Fix.** It first makes that step once more from the earlier state. If the rates come out otherwise than the loop left them, nothing is put back, and the schedule stays one step ahead until the run is there.
A schedule that is ahead is now held where it is. Before, one that was ahead at a call ran on at its site's pace.

**Considered.** Scaling the earlier rate by the loop's change divides by nearly zero at the end of a cosine.

**Tests.** `test_a_repeated_step_keeps_the_loops_own_cut_of_the_rate` and `test_a_loop_that_changes_the_rate_at_every_step_still_follows_the_run`.

**Cost.** One more step of the scheduler for each repeated one.

**What is left.** A second change within one step of the schedule is still taken back, or a loop that makes one at every step would leave the run's pace.
So is one beside a scheduler of a class that isn't torch's, whose state may not bear the trial. `test_a_repeated_step_keeps_a_second_cut_and_one_beside_any_scheduler` is expected to fail.
