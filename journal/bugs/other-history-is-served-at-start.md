# A hub of another history gave a new site its weights before it stopped

**Found by** an independent test of the core, as a lead.

**How it showed.** A hub started on a disk from before the run was started over, with the runtime folder that proved it current. A site that was waiting joined at version 34 of the old history,
and the hub stopped a moment later. It was the same for a replica and for a hub that doesn't vote.

**Cause.** A hub whose disk is proven current served at once, before it had heard anyone.

**Fix.** It first waits for a leader, or for 3 s in which it hears neither one nor a hub of another history.

**Test.** `Restarts.AHubWhoseCurrentDiskIsOfAnotherHistoryShowsNothing`.

**Cost.** After a restart, rounds go on at the next heartbeat, or after the election if this hub led. A hub that is cut off waits 3 s, and its sites train alone meanwhile.

## A hub that is cut off

**Found by** an independent test of earlier leads. The voters were formatted again, and a region without a vote kept its disk. It started during a cut, and gave a new site weights of 7 where the run's were -3.

**Cause.** Only the machines that were formatted knew of the new start.

**Fix.** `headwater init DIR --again` gives the new start [an id](../run-ids.md), and a machine with that file refuses its old disk with no help from others.
Without a new id, the new start waits until that hub has answered with an empty disk, as every first start does.

**Test.** `test_no_disk_is_served_once_the_run_has_been_started_over`.

**A second fix.** Without a new id, a disk that was put back after the new start was still served. But every head has answered that start's roll call, so its machine can know.
Each machine now notes its history in `DIR/formatted` once its hub has had a leader. A disk of another history shows nothing until a leader accepts it. That costs one small file, and does nothing where neither the package nor `format` has made that folder, as in the chart. Hubs first made it themselves, which a test of the chart caught.
We didn't make `format --again` demand a new id. That would break the steps of 0.3.0, and a restored machine has the old file anyway.

**A third fix, for the chart.** A pod has only its volume, so it keeps no note. A machine without a note now gives new sites no version from a disk that may be old,
until it hears a leader, or a site returns whose version is on that disk. Readers were refused already, unless they pass `--allow-old`. The case `volume` of the test below shows it.

| Option | Outcome |
|---|---|
| A second volume for the note | Not built. It ties a pod to two volumes' zones, and a restore of a namespace brings both back |
| The chart draws the run's id | Not built. A reinstall over kept volumes would refuse sound disks |
| The same rule for machines with a note | It would close the last case too. But a region that loses power during a cut would then stand still, which is far more likely than a whole machine from an earlier start |

The cost is that wait, in a pod that is evicted during a cut if none of its sites has lasted. A site that has a checkpoint of the earlier start still passes for a witness.

**What no fix can reach.** Take a cut-off machine whose files are all from the earlier start, as after a snapshot, or a spare that was the head then and has been down since. In one case the run goes on behind the cut, and in the other it was started over. The hub has the same files and hears the same silence in both,
and in the first it must keep its region training.
`test_a_cut_off_hub_refuses_a_disk_of_an_earlier_start_with_the_same_file` passes for a disk, and is expected to fail for a whole machine, and for a volume with a site of the earlier start.

**Since 0.5.0.** The hub still can't tell the two cases apart, but its sites can, with [an id for each start](../starts.md) in their credentials. The test is `test_a_cut_off_machine_whose_files_are_all_of_an_earlier_start_serves_nobody`.
