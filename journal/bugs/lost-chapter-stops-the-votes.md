# A chapter that was deleted on every voter stopped their votes (partly open)

**Found by** the project's own list of limits.

**How it showed.** After a restart, every voter waited for a chapter that none had. A chapter that was only cut short stopped nobody.

**Cause.** A disk couldn't tell a chapter that it had lost from one that it had passed over with a peer's snapshot. A vote must wait for the second kind, or an entry could come to be on a minority alone.
`verify` made [the opposite guess](verify-stops-at-a-missing-chapter.md).

**Fix.** `ledger.hw` lists the chapters that its snapshot passed over. Any other missing chapter is damage: the hub reports it and fetches it, and votes meanwhile. If the list may be damaged, all count as passed over.
`spec/chapters.pml` has the deletion, and fails if a voter forgets what it skipped (`FORGET_SKIPS`).

**Test.** `test_voters_that_have_all_lost_a_chapter_vote_on`.

**Cost.** One more record in format 5, only on a disk that has yet to fetch chapters.

**What is left.** A new disk waits for that chapter, and never votes. It can't tell an entry that is gone from one whose holder is down. The end of that test is expected to fail for this.

A test of the operator's tools suspected that one flipped bit on the last hub's disk blocks everything. In a run of 1,304 versions:

| The bit is in | `verify --export` and `export --allow-old` | `backup --allow-old` |
|---|---|---|
| The snapshot | The newest version | The newest version |
| A chapter | The newest version | Failed, as it added up every entry |
| An entry after the snapshot | Version 1,184, from before that entry | The same |

**Fix for the backup.** If it can't read an entry, the command asks for the hub's snapshot, takes the totals, quarantines and voters from that, and reads on. A sound ledger is read as before.
Passing over the entry was turned down: later tallies build on earlier ones, so tokens would go to the wrong sites.
`test_the_last_hub_gives_its_model_and_a_backup_despite_damaged_old_entries` was expected to fail. It now wants the same record, byte for byte, as from the sound disk, also with the whole chapter deleted.
The cost is one more question in the readers' protocol.

A snapshot can't give the totals of a version before it, or those of a run from before tallies. Such a backup still fails, as does `members`.
