# A run from a backup admitted a site with any run's checkpoint

**Found by** the developers, who had recorded it as a limit.

**How it showed.** A site loaded the checkpoint of an unrelated run with the same model, and joined a run from a backup. It took the run's weights, kept the other run's optimizer state, and logged a warning.

**Cause.** A site's state named only a version. The new run knows none of the old run's versions after the backup, so it had to take any.

**Fix.** A run's progress has a lineage, which its first entries draw and its backups pass on. A site's state has it too, and the site refuses a first model of another lineage.

**Turned down.** A list of the run's ancestors. If a run from a backup is lost before its own first backup, the next run is its sibling, and must take its sites' checkpoints.

**Test.** `test_a_run_from_a_backup_refuses_the_checkpoint_of_an_unrelated_run`.

**Cost.** Eight bytes with each model's label. The site is in its region for a moment before it refuses.

**What is left.** A checkpoint or a backup of 0.3.0 has no lineage, and neither has a run from such a backup. A site that saves no state, or a new `Reader`, remembers nothing, and so can't tell an older version from a first one.

**Since 0.5.0.** A checkpoint without a lineage is refused, and the error says to join without the saved state. A run from a backup of 0.3.0 draws its own lineage, so that its descendants take its checkpoints.
