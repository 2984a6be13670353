# `catch_up` can take back the loop's own cut of the rate

**Found by** two independent tests of the clients. A loop gave its warm-up to `catch_up`, and also had a `ReduceLROnPlateau`. At 2.7 times the others' speed, 5 to 11 of 24 cuts were gone at the next step.
Past `end=`, every step is a repeat, so a lone site lost its cuts too.

**Cause.** To repeat a step, `catch_up` put back the rates and the momentum of the call before, whoever had changed them since.

**Fix.** It first makes that step once more from the earlier state. What comes out otherwise than the loop left it is the loop's change, and stays while the scheduler goes back.
If the scheduler builds on the last rate, which a second trial shows, its step is divided out of the loop's rate. The result is never above both the earlier rate and the loop's, since a cosine ends near zero.
An attribute of the scheduler that the trial leaves alone, such as `base_lrs`, stays as the loop left it. A third test had lost 4 of 12 such cuts.
A scheduler whose class isn't torch's gets the trials only if the rate differs from its `get_last_lr()`.

**What failed.** The first fix kept a cut by leaving the schedule one step ahead until the run was there. Past `end=` the run never gets there, so of four cuts only the first stayed.
It also held a schedule that was ahead, which until then had run on. So a job that resumed past `end=` lost all four cuts, where it had lost none.

**Tests.** `test_every_cut_after_the_end_of_a_warm_up_stays`, `test_a_repeated_step_keeps_the_loops_own_cut_of_the_rate`, `test_a_repeated_step_keeps_the_loops_own_momentum`,
`test_a_repeated_step_keeps_a_cut_of_the_base_rate`, `test_an_edit_of_every_rate_does_not_add_up_in_repeated_steps` and `test_a_loop_that_changes_the_rate_at_every_step_still_follows_the_run`.

**Cost.** Two more steps of the scheduler for each repeated one.

**What is left.** Beside a scheduler whose class isn't torch's, a cut that comes before `scheduler.step()` shows only in a trial, which its state may not bear. It is still taken back.
That case of `test_a_repeated_step_keeps_a_second_cut_and_one_beside_any_scheduler` is expected to fail. A cut is also taken back if the scheduler has made several steps since the last call.

**Closed in 0.3.0 as [a contract](../contracts.md).** With `catch_up`, the rate depends only on the run's step. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. Giving every scheduler the trial would mend it, but would step a scheduler whose state may not be put back. Expected to fail: `test_a_repeated_step_keeps_a_cut_that_comes_before_any_schedulers_step`.

**Ended in 0.5.0.** [Every scheduler gets the trial](../statements.md#pytorch), and one whose state can't be put back is refused.
