# `backup` and `export` never ended at a hub that was left out for its old cluster file

**Found by** an independent test of [the fix for old cluster files](old-file-shuts-a-voter-out.md), which had caused it. No release had it.

**How it showed.** They waited for the closing version, though sites trained. With `--every`, no more backups were made, and nothing warned.

**Cause.** Such a hub has no agenda from the leader, and so took a closing for due. Each new version renewed the command's time limit.

**Fix.** The commands fail, and name the file.

**Test.** `test_a_backup_at_a_hub_that_lacks_a_region_fails_and_says_why`.
