# A cut-off hub that had rebooted admitted no newly started site (partly open)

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
The late site loses nothing by waiting, as it hands in its steps when the cut ends. A reboot just after a checkpoint may replay `checkpoint_every` more steps.

**An attempt to follow the site.** After 3 s without a leader, a hub with an unproven disk admitted new sites to the model that it had from a site. If a site came late with a later version, the head
started again, and so took that one's model. On real hubs with one old disk, both kinds of site then trained with their region. The test above passed, and a new site's work was applied after the cut.

It failed when all disks were put back from a backup, one site still ran, and one hub started before the others. A new site was given version 13 of the replaced history, which the run doesn't have.
When the other hubs came, it was refused for good as "from another run". With the old site late, a sound site that trained at version 5 was moved to that one's version 14, and ended likewise.
Without the change, the sound site never sees such a version, and its work is applied. So the change was not kept.

**Why no check can mend that.** In both cases the hub has the same disk, and hears the same from the same site. They differ only in the other hubs' disks, which it can't reach.
To follow the site breaks the [order of versions](../../docs/guarantees.md#p4-sites-see-versions-in-one-order-and-never-go-back) in one case, and to take the site back to the disk's version breaks it in the other.
What remains is a region with two models at once, one for each kind of site. That was not built.
