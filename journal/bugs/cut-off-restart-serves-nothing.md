# A cut-off hub that restarted could serve nothing until the cut ended

**Found by** an independent test of partitions, with two triggers.

**How it showed.** After the hub's process restarted, a new site made 0 rounds in 30 s, against 37, and `export --allow-old` failed.

**Causes.** A hub that loads a checkpoint waits for a majority's digest of a later version, which a cut-off hub never gets. And a new process
waited for the newest version in its ledger, even if it had never held that step.

**Fix.** Before it shows a version, a hub writes the number and digest to its runtime folder. On a current disk, the next process must reach that
version and no later one, and reproducing that digest proves its checkpoint. That proof is never attested to others.

**With spares,** a disk can't know what another machine has shown in its place, but that machine does. Each tells the others how far it has been in the ledger and in versions, once it has heard
a head serve. A head that finds no leader for 3 s serves from its own disk if every other machine is heard, and none has been further. The simulator gives its heads that word, under all faults.

**Not taken.** Serving whatever the disk rebuilds would go back after damage.

**Tests.** `Restarts.ACutOffHub...`, `test_a_cut_off_hub_with_a_spare_admits_a_new_site_after_a_restart`, `Placement.AHeadLearnsWhatWasShown...` and `StoreTest.TheShownVersionLastsOnlyWhileTheDiskIsProvenCurrent`. The simulator checks that no region goes back.

**Cost.** One small file in memory for each version. It doesn't help a hub whose sites were on a sketch. One with a spare that is down or has itself restarted since a head last served answers no readers, since that
spare may have shown more, but [admits sites](cut-off-reboot-admits-no-site.md).
