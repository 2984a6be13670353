# `restore` waited for a bare majority's follower that was behind in applying

**Found by** an independent test of the core.

**How it showed.** One of three replicas was down, and each read of the follower's disk took 20 ms, so it was 66 versions behind. After `restore`, no version came for the 45 s that were watched.

**Cause.** A restore ends all cuts, and waited until a majority had the digest of the version that it replaces. The follower must first apply it.

**Fix.** After 5 s, if no majority is within two versions of it, the ledger records the digest under which the hubs that have that version serve it. They must all have the same.

**Not taken.** To let versions go on until the follower has caught up, which it may never do. To record no digest, which brings back [an earlier bug](undo-version-has-no-digest.md).

**Test.** `Wishes.NorDoesItInABareMajority`, which also undoes the restore.

**Cost.** Such an undo is still checked against damage, but a fault in the arithmetic of the only hub that computed it would go unseen. That hub had served it so already.
