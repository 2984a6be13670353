# An old backup that couldn't be deleted made `--every 1h` write a backup every 30 s

**Found by** an independent test of backups.

**How it showed.** With `--keep`, and one folder that wasn't writable, each sound backup was reported as failed and made again. Backups older than that folder were never deleted.

**Cause.** The error of the deletion was returned as the backup's, and ended the deletions.

**Fix.** `Series` only names the folders that may go. The command removes each in one way, and warns if it can't. Since any failed try may have sent a whole backup, the pause after
a failure now doubles, up to the period.

**Test.** `test_a_backup_that_cannot_be_deleted_fails_no_new_one_and_keeps_no_other`. The doubling has no test, since its first pause is 30 s.

**Cost.** After a long outage, the next backup may come up to one period later.
