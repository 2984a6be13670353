# A run from a backup admits the saved state of any run (open)

**Found by** the project, which had stated it as a limit.

**How it showed.** A site that loads the checkpoint of an unrelated run joins with only a warning. It takes this run's weights, but keeps that checkpoint's optimizer state.

**Cause.** A site's state has only a version's number and digest. A checkpoint of the old run may be from after the backup, so the new run can't know its digest.

**What is left to try.** The hub tells each site a hash of the run's name and [id](../run-ids.md), the site saves it, and `init --from-backup` lists the earlier runs' hashes in the cluster file.
That changes the saved state, and the C++ library's options. It wasn't built.

**What no fix can reach.** A site that saves nothing, or a new reader, looks the same as one that has never seen a version. So a hub that is behind can give it an older version than it had before.

**Test.** `test_a_run_from_a_backup_refuses_the_checkpoint_of_an_unrelated_run` is expected to fail.
