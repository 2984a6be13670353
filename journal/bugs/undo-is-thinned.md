# The version that undoes a restore was deleted

**Found by** two independent tests, of stored data and of the running cluster.

**How it showed.** After two restores with no version between them, the command named the first one's source for the undo. Some 240 versions
later it was gone from every hub.

**Cause.** The command worked out the undo version by itself, and the leader protected only the number before the restore. One that wasn't
stored after 384 versions was dropped too, as was such a pin.

**Fix.** The ledger's tip derives the undo version, and the command, the leader and the stripes all go by that. Thinning never drops it or a
pin, stored or not. Nothing stored changes.

**Test.** `Wishes.TheVersionThatUndoesASecondRestoreStays`.
