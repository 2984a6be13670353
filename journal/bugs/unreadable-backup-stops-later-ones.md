# One bad sector in the newest backup stopped all later backups

**Found by** an independent test.

**How it showed.** Reading the newest record failed with EIO, and each later `backup` exited with 1.

**Cause.** Before it writes, the command reads the newest record to see that the target is this run's. It passed over a record with wrong bytes, but not over an unreadable one.

**Fix.** Both count as damage, and the next older record decides. `init --from-backup` still passes over neither, and names the backup before.

**Test.** `test_an_unreadable_backup_stays_and_stops_no_later_one`.

**Cost.** If no record of a target can be read, nothing says whose the target is, and the command writes there. `--keep` deletes only backups that it has read as its own.
