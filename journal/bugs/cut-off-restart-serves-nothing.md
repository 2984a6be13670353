# A cut-off hub that restarted could serve nothing until the cut ended

**Found by** an independent test of partitions, with two triggers.

**How it showed.** After the hub's process restarted, a new site made 0 rounds in 30 s, against 37, and `export --allow-old` failed.

**Causes.** A hub that loads a checkpoint waits for a majority's digest of a later version, which a cut-off hub never gets. And a new process
waited for the newest version in its ledger, even if it had never held that step.

**Fix.** Before it shows a version, a hub writes the number and digest to its runtime folder. On a current disk, the next process must reach that
version and no later one, and reproducing that digest proves its checkpoint. That proof is never attested to others.

**Not taken.** Serving whatever the disk rebuilds would go back after damage.

**Tests.** `Restarts.ACutOffHub...` and `StoreTest.TheShownVersionLastsOnlyWhileTheDiskIsProvenCurrent`. The simulator checks that no region goes back.

**Cost.** One small file in memory for each version. It doesn't help a hub with spares, whose disk can't know what a spare has shown, or one whose sites were on a sketch.
