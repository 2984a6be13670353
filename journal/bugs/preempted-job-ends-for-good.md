# A preempted Slurm job ended for good, as completed

**Found by** an independent test of deployment, on a real Slurm of one node.

**How it showed.** In a partition with a grace time, a site or a hub that stopped cleanly on SIGTERM was `COMPLETED`, and never ran again.

**Cause.** The grace time begins with a SIGTERM to the step, and not to the batch script. The script saw a command that had succeeded, and ended before Slurm could preempt it.

**Fix.** Before it ends, the script asks whether the job has a time of preemption, and then queues it again. It asks again until the controller answers.

**A worry that was wrong.** If that time outlasted the new start, a finished job would run for ever. Slurm 22.05 clears it, and the test shows that.

**What a test of the fix found.** The number of an array's last task names the whole array, so its preemption queued all tasks again. The script now names the task.

**Tests.** `test_a_preempted_hub_stops_cleanly_and_is_queued_again` and `test_a_preempted_job_runs_again_and_ends_once_it_has_finished`, on a real Slurm.

**Cost.** A job that really finishes during its grace time starts once more.
