# A replaced head's disk hid a spare's newer copy from `verify --export`

**Found by** an independent test of [the fix for exports from a spare's copy](copy-gives-no-export.md), which had missed this case.

**How it showed.** The command passed every check and wrote version 10, where the run was at 61. The spare's folder alone gave the newest version.

**Cause.** A spare's copy stood only for a stripe that no named disk had, however old that disk was.

**Fix.** A spare's folder stands for all of its copies.

**Test.** `test_a_spares_copies_give_the_model_that_the_lost_disks_had`, with the old head's disk.
