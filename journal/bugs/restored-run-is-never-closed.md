# After a restore or a start from a backup, a drained run's export lacked applied steps

**Found by** an independent test of the operator's tools.

**How it showed.** A run went on from a version of mid-training, and was drained with no further step. `headwater data` called 300 samples done, and the export held about 280 steps.

**Cause.** `AwaitsClosing` passed over version 0 and restores, so that they export the bytes that were asked for. But both carry momentum.

**Fix.** They still stay as they are, until a hub is told to drain afterwards. That hub then asks the leader for a closing version.
That version would have made a repeated restore [lose its undo](repeated-restore-loses-undo.md) again. So such a restore's manifest lists the old undo, which then stays.

**What failed.** Closing whenever the run is drained. A restore between a drain and a resume then lost its momentum at once, and exported other bytes.

**Cost.** A drained hub that restarts, or its spare, counts as told again. `export --version` gives the restored bytes.

**Test.** `test_a_drain_closes_a_restored_version_and_a_repeated_restore_keeps_its_undo`.
