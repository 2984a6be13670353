# A cut-off hub that had rebooted admitted no newly started site

**Found by** the project's own list of limits.

**How it showed.** Sites that kept running trained on, but a new one waited until the cut ended. It did the same if the hub had restarted while its spare was down.

**Cause.** A hub gave its region no version before it was sure that it had never shown a later one. Alone, it can't be: its disk may be an old copy, or a spare may have been the head.

**Fix.** Sites don't need that. An old disk holds only chosen versions, and each site refuses to go back by itself. So after 3 s without a leader, the region trains from the last
version on the disk, once its digest is proved. Every site's newest version must be in that ledger, and no later. The hub still neither votes nor answers readers.
Only a later version's digest proves a checkpoint, so such a hub replays from the checkpoint before if the ledger has none.

**Tests.** `test_a_cut_off_hub_that_cannot_prove_its_disk_admits_a_new_site`, `test_a_cut_off_hub_with_an_old_disk_leaves_its_sites_their_newer_model` and
`Restarts.ACutOffRegionTrainsAfterARebootAtEveryDistanceFromItsCheckpoint`.

**Cost.** On a disk that really is old, in a region with no site that knows better, a new site starts from an old version, and its work is discounted or refused.
A site that comes back after those 3 s with a later version then trains alone until the cut ends, where it would have given the region its model.
`test_a_site_that_is_late_to_such_a_hub_trains_with_its_region` shows that, and is expected to fail.
If a site has seen a later version than the disk rebuilds, as one that trained from a sketch, new sites still wait. The hub can't tell that site from one of an earlier start of the run, or of the history
that a backup replaced, so to follow it could give sound sites another run's model. And the work from the old version would be in one delta with the late site's, and could make that too old.
The late site loses nothing by waiting, as it hands in its steps when the cut ends. So this was left, and no fix was built. A reboot just after a checkpoint may replay `checkpoint_every` more steps.
