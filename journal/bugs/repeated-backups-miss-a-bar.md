# `backup --every` didn't save a bar that came after the newest version

**Found by** an independent test.

**How it showed.** The operator barred 500 samples while the sites were stopped. Ten periods later the hub was lost, and the run from the backup trained 444 of them.

**Cause.** The command skipped a period if the version was that of its last backup. A bar is an entry of the ledger that makes no version.

**Fix.** The command drafts the whole record before it reads any value, and skips the period only if the draft equals the last one. Comparing only the bars would have missed a changed
cluster file, and whatever a record gains later.

**Test.** `test_repeated_backups_save_a_bar_and_a_setting_that_came_with_no_version`.

**Cost.** Such a change costs a whole backup, since no backup is ever changed.
