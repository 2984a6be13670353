# One failed `stat` made `backup` delete an earlier backup

**Found by** an independent test of backups.

**How it showed.** One `stat` of an earlier backup's record failed with EIO, as on a network file system that is away for a moment. The command deleted that backup's parts,
with no `--keep` and no warning, and exited with 0. With the same error, `init --from-backup` silently took the backup before the newest.

**Cause.** A listing was a map of names to sizes, and left out each file whose size it couldn't get. A folder without a record counts as cut off, and is swept away.

**Fix.** A listing keeps every name, with its size or its error. A folder that can't be listed is kept in the same way. So a backup is unfinished only if a whole listing of its
folder lacks the record. `ReadCompanionFiles` made the same mistake with a tokenizer's files, and now reads what it can't examine.

**Options turned down.**

- Failing the whole listing is simpler, but then one bad inode stops all later backups.
- Trusting ENOENT would still be wrong: NFS can give it for a name that it has just listed.
- Sweeping only after the new backup is written would let a killed backup's parts fill the target, and then no backup succeeds.

**What the test found in the fix.** An ENOENT from the target's own listing still had the code that means "the hub lacks the version". The command then made a second backup, and the
unreported first one counted for `--keep`. Errors of a listing now have another code.

**Tests.** `test_confirmed_backups_outlast_the_failure_of_any_file_call` and `test_no_failed_file_call_makes_a_new_run_take_an_older_backup` fail each file call of the real command in turn.

**Cost.** None.
