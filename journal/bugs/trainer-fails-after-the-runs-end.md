# A Trainer that was busy while others finished the run could still fail

**Found by** a rerun of the case of an independent test of the clients, after its first fix had passed.

**How it showed.** One site was in a long evaluation while another made all 200 steps. The first made one more step, and `train()` raised that its last update was stale.

**Cause.** The first fix stopped the job once the run had `max_steps`. But the run's count may end a little short of the last site's. And any steps that were unsent during the evaluation are stale too, with no further step.

**Fix.** If the last update was refused for its age, and the run has made 95% of the job's steps, the callback warns and ends well. That is the share at which a new job already counts the run as finished.
The work is still in no version, and its samples aren't done. Any other refusal still raises.

**Test.** `test_a_stale_last_update_fails_a_job_only_if_the_run_is_unfinished`.

**What is left.** The job ends with 0 though its last steps are lost. They can't be added to a run that is far past them, and an error would only make a scheduler start a finished job again.
`test_a_trainer_that_ends_well_has_its_last_steps_in_a_version` is expected to fail.

**That is [a limit](../tickets.md#what-stays-a-limit),** and [the manual](../../docs/training/huggingface.md) has it. The test now checks that the receipt says so.
