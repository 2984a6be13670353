# `members` said that a removed region's hub had restarted

**Found by** an independent test of changing the voters.

**How it showed.** After a clean removal, `members` warned that the region's hub had restarted and lost work.

**Cause.** The entry that closes a region is a grant to no process, and `members` counted every later grant.

**Fix.** It counts only grants to a process.

**Test.** `test_a_removal_is_no_restart`.
