# A rebooted survivor gave no backup (partly open)

**Found by** independent tests of backups and of changing the voters.

**How it showed.** Two of three voters were gone. The last hub had a spare, or no vote, and had rebooted. `backup --allow-old` failed even after `vouch`, though the disk was whole.

**Cause.** The hub wasn't told of `--allow-old`, and answers readers only once it has recovered. With a spare or without a vote, that needs a majority.

**Fix.** A question can allow an old answer. A hub with no leader then gives the last version that its disks rebuild and its ledger proves, as it does to its sites. Nothing is marked as recovered, and other readers still wait.

**Tests.** `tests/cli/test_survivors.py`.

**Cost.** None.

**What is left.** A spare that has restarted doesn't start from its copy, which may be from before the run was started over. `test_a_rebooted_spare_gives_a_backup_of_its_copy` is expected to fail.
By the code, a copy also can't prove a checkpoint whose digest its ledger doesn't have yet. 

The operator can get the first one's backup by renaming the copy to a store, as the runbook says and `test_a_rebooted_spare_gives_a_backup_once_the_operator_has_made_its_copy_a_store` shows.
The spare doesn't do that itself. If it was down while the run was started over, its disk and what it hears are the same as here, and it would take over with the old run's ledger.
