# After a restart, `vouch` took a disk that it had refused as old

**Found by** an independent test of the core.

**How it showed.** A replica started on a backup, beside an empty disk. `vouch` was refused, and after a restart of that hub it was taken. The run fell from version 36 to 16.

**Cause.** A recovering replica takes the newest epoch that the others know for it, and saves that. Only its process remembered that the disk had had an older one.

**Fix.** The acceptor's record keeps that finding until the replica has recovered. Another machine's announcement alone doesn't count, since it shows nothing about this disk.

**Test.** `Recovery.NoWordIsTakenForADiskThatIsKnownToBeEmptyOrOld`.

**Cost.** One more field in that record, which earlier releases ignore.
