# `headwater history` ended a hub that had one rotten bit

**Found by** an independent test of agreement and disks.

**How it showed.** With over 1,024 entries and a flipped bit in an old one, `history` ended all three hubs in turn, and `restore` ended the
leader.

**Cause.** `Ledger::ProgressAt` read old entries with the call that exits on damage.

**Fix.** It returns a `Result`. The commands answer that the entry is being repaired, and the leader and a hub that is far behind try again.
The newest version's manifest stays in memory however old it is, so nothing that makes versions reads the disk.

**Test.** `LongLedgerTest.DamageFailsTheProgressOfAnOldVersionButNeverThatOfTheNewest`.
