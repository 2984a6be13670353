# `verify --export` gave an old version if the disk lacked a chapter

**Found by** an independent test of the operator's commands on a run of 3,000 versions.

**How it showed.** A region came back with empty disks. The run was then drained and stopped, before that head had fetched all of its chapters.
Its disks held version 2,974, but `verify --export` wrote the pinned version 198, and said that the disk was damaged.
The manual names this command as the last resort when the other disks are lost, so the run's newest weights would have been out of reach.

**Cause.** A hub starts from its ledger's snapshot, and needs no older entry to serve. `verify` always replayed the ledger from its first entry, and stopped at the first gap.

**Fix.** `verify` still replays the whole ledger when it can. If the snapshot goes further, it starts there, as the hub does.

A spare that had been the head for a moment showed the same cause. Its half-fetched ledger stayed on its disk, so `verify` called that hub damaged for good.
A chapter that a disk lacks is now no damage if that disk has never recovered. `restripe` refuses a head that lacks one, and says to serve it first.

A disk that is two chapters behind can also take a snapshot, and `verify` then called the chapters in between damage. The disk now [lists those](lost-chapter-stops-the-votes.md), as `RebuildTest.ChaptersThatASnapshotPassedOverAreNoDamage` shows.

**Test.** `RebuildTest.ADiskThatLacksAChapterStillGivesItsNewestVersion`.
