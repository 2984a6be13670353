# In a run from a backup, `members --until` left out the old run's tokens

**Found by** an independent test of the operator's tools.

**How it showed.** With a time after the old run's work and before the new run's version 0, the old run said 3,000 tokens, and the new one 0.

**Cause.** The old books come with version 0, and so had its time.

**Fix.** A backup records its version's time. A later `--until` includes the old books. An earlier one is refused, since they are only totals. A backup of 0.3.0 has no time, so version 0's stands in.

**Tests.** `test_a_run_from_a_backup_knows_the_old_runs_sites` and `test_a_backup_without_a_time_is_not_left_out_of_a_period`.
