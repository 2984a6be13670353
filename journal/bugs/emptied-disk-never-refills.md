# A data folder that was emptied under a running hub was never refilled

**Found by** an independent test of disk faults.

**How it showed.** The hub stored no step again. After 40 s it was 210 versions behind, and still counted as a vote.

**Cause.** `payloads` was made only at a start.

**Fix.** The store makes it again, but never its parents, which would be missing because a disk was unmounted. The archive then checks all of its payloads at
once, so that the hub doesn't vote on the strength of files that are gone.

**Test.** `DiskTroubleTest.ADeletedFolderIsMadeAgainAndItsPayloadsCountAsLost`.

**Cost.** None.
