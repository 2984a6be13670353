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
| A chapter | The newest version | Fails, as it adds up every entry |
| An entry after the snapshot | Version 1,184, from before that entry | The same |

`test_the_last_hub_gives_its_model_despite_a_damaged_old_entry` is expected to fail for the backup. Left to try: take the sites' totals from the hub's snapshot.
