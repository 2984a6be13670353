# Restoring a version with a flipped bit ended a healthy run

**Found by** an independent test of agreement and disks.

**How it showed.** With one replica, one bit flipped in an old checkpoint, and `restore` named it before the scrub had come by. The ledger
took the restore, and no version ever followed. It couldn't be undone.

**Cause.** The request and the vote trusted a digest in memory. The file was first read after the manifest was chosen.

**Fix.** The asked hub's stripes read the whole checkpoint back from the disk before the wish goes to the leader. Damage is mended from
another hub first, and with no other hub the restore is refused. The command waits for two more reads of 8 bytes a value, one for the
checksums and one for the weights' digest, and versions don't. [The journal on history](../history.md) has the other options.

The checksums cover the momentum too: with one bit of it flipped on a real hub's disk, the restore was refused.

**Test.** `Wishes.TheOnlyCopyOfAVersionIsNotRestoredIfItHasRotted` and `Wishes.ARottenVersionIsRepairedBeforeItIsRestored`.
