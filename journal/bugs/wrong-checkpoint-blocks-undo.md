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

**What is left.** The ledger attests weights, and not momentum. If two copies differ only in momentum, nothing says which is right, and the version stays unrestorable. That has no test.

**Test.** `Wishes.ARestoreIsUndoneThoughOneOfTwoReplicasWroteAWrongCheckpoint`.
