# Open: `restore` waits for a bare majority's follower that is behind in applying

**Found by** an independent test of the core.

**How it shows.** One of three replicas was down, and each read of the follower's disk took 20 ms, so it was 66 versions behind. After `restore`, no version came for the 45 s that were watched.

**Cause.** A restore ends all cuts, and waits until a majority has the digest of the version that it replaces, since the undo is checked against that. The follower must first apply it.

**Why it stays.** No fix was tried. Versions that went on meanwhile would be undone by the restore, and to skip the digest would leave the undo unchecked. The wait ends when the follower
has caught up, or the third replica is back.

**Test.** `Wishes.KnownBugNorDoesItInABareMajority`, which is expected to fail. `Wishes.ARestoreDoesNotStopVersionsForASlowFollower` is the same with all replicas up.
