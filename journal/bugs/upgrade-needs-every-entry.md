# The upgrade made a run with one damaged old entry unreadable

**Found by** an independent test of the operator's tools.

**How it showed.** A 0.3.0 run with one hub had a flipped bit in an old chapter, and trained on from its snapshot. After the upgrade the hub stood at version 164 of 1,420, and 0.3.0 refused the disk too.

**Cause.** A build can't read another release's snapshot, so it replays all entries, and stops at the gap. The start had converted the disk all the same.

**Fix.** If only such a snapshot gets past a gap, and the run has no other region, the hub refuses to start and changes nothing. It says to export with the old release, which then gave the newest version.
Reading the old snapshot was turned down: it lacks what this release takes from the entries, such as the run's lineage.

**Test.** `test_an_upgrade_leaves_a_disk_alone_if_no_hub_can_mend_its_old_entry`.

**Cost.** None.

**What is left.** With other regions a hub must start, since a peer usually has the entry. If none has, the run is lost, and that case of the test is expected to fail.
A hub's workers have no ledger, so they can't tell, and convert their disks. The upgrade's steps now say to check with the old release first.

**Since 0.5.0.** Every head refuses such a disk, whatever its peers may have, and workers convert nothing. The cost is a step by hand where a peer would have mended it. The test is `test_an_upgrade_leaves_a_disk_alone_that_it_cannot_replay`.
