# Under `torchrun`, a site had 30 s to save and leave, where the manual said five minutes

**Found by** an independent test of deployment.

**How it showed.** A checkpoint that took 40 s was cut off, and `leave` was never called.

**Cause.** `torchrun` kills its ranks 30 s after it gets SIGTERM.

**Fix.** `requeue.sbatch` sets `TORCH_ELASTIC_SHUTDOWN_TIMEOUT` to a day, unless the user has set it. Slurm's own limits then decide. Torch 2.13 reads that variable.

**Test.** `test_a_command_that_fails_at_once_ends_its_job_and_torchrun_is_told_to_wait` sees the variable in the step. The finder's case has the real `torchrun`.

**Cost.** None.
