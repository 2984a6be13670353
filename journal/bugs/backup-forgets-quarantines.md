# A run from a backup had no quarantines, and couldn't be given them

**Found by** a reading of the manual, and an independent test of weighing. `quarantine` refused a name that `members` listed, until the site's work was in a version.

**Cause.** Backups had no quarantines, and the command knew only the names in the new ledger's tallies.

**Fix.** A backup lists the quarantines by their regions' names, and version 0 of the new run takes them over. They are those of the backup's day, since an operator shuts a site out after the last good version.
The command takes the names of the backup's accounts.

**What failed.** The old manual says to order the quarantines again, which then failed as a repeat. Repeating an inherited one now succeeds, until the first change.

**Test.** `test_a_backup_has_the_quarantines_of_its_day_and_its_sites_can_get_one`.

**Cost.** None. A backup has no size records, so its sites count as new.
