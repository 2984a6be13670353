# One wrong checkpoint on two replicas kept a restore from being undone

**Found by** the simulator, with `--kind hubs --rot --seeds 700059`.

**How it showed.** One of two replicas had a checkpoint with wrong weights and fitting checksums, as bad memory can write. It was of the version that undoes
a restore. No hub ever mended it or reported it, and `restore` of that version answered "still being stored" for ever. No wrong weights were served.

**Cause.** Two things expose such a checkpoint. A hub that starts from it checks the weights against the ledger, but nobody starts from a version before a restore.
And the ledger records a kept checkpoint's digest once a majority's copies are alike, but one wrong copy of two leaves no such majority. The same holds for a pin, and for any
run that is down to a bare majority.

**Fix.** If a hub has held a kept checkpoint for 30 s and the ledger still has no digest for it, the hub reads it back, as it does before a restore. If the weights are not the attested ones,
every stripe sets its part aside. The hub then rebuilds or fetches the version as it would a lost one.

Reading back every kept checkpoint would have needed no timer, but it reads 104 GB twice at 13B values, and a majority nearly always settles the matter first.

**The momentum.** At first the ledger attested only weights. If two copies differed only in momentum, nothing said which was right, and the version stayed unrestorable.
Hubs now report the momentum's digest too, and the ledger attests it once a majority agrees. The read-back, a restore and a start from a checkpoint all check it. Hubs also [no longer write such a copy](memory-error-is-served.md#a-flip-during-the-step).
The read-back stays, since it also covers a fetched copy.

A step can erase an error in the momentum, so a later match doesn't prove an earlier version's. A leader that loaded a checkpoint attests momentum only from its first match on.
Versions from before format 5 have no such digest, and are judged by their weights. The digest adds about 20 bytes to each report, agenda and attested version.

**Tests.** `Wishes.ARestoreIsUndoneThoughOneOfTwoReplicasWroteAWrongCheckpoint` and `Wishes.ARestoreIsUndoneThoughTwoCheckpointsDifferOnlyInMomentum`.
