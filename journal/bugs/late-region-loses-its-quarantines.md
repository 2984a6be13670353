# A region that joined a run from a backup late had lost its quarantines

**Found by** an independent test of the operator's tools.

**How it showed.** A run from a backup began without one region, which was added later under its old name. A site that the operator had shut out there trained the model again.

**Cause.** Only version 0 took the backup's quarantines over, for the regions of that moment. The next backup dropped the rest.

**Fix.** A region that version 0 gave none gets them in the entry with its first grant, before any of its work can count. Until then, backups pass them on.

**Test.** `test_a_quarantine_waits_through_runs_from_backups_until_its_region_joins`.

**Cost.** None.
