# A Slurm job that was still busy at its time limit never ran again

**Found by** an independent test of deployment.

**How it showed.** A site waited in `join` for a hub that was down. Its job ended as `TIMEOUT`.

**Cause.** After the warning, the script waited for the command without a limit. At the time limit, Slurm ended the script first.

**Fix.** The script queues the job again 20 s before the job's end at the latest. It reads that time from Slurm. A fixed wait of four minutes would be wrong for a limit that was shortened.

**Test.** `test_a_job_that_is_still_busy_at_its_time_limit_is_warned_and_queued_again`.

**Cost.** Slurm's last SIGTERM, and its SIGKILL, come 20 s sooner.
