# The version before a restore sometimes never got a digest

**Found by** an independent test of sites with several ranks.

**How it showed.** After one restore in 10 to 40, `history` had no digest for the undo version, for good. A site with another run's state of
that number was then admitted.

**Cause.** Hubs go straight to a restore's checkpoint, so a leader that hadn't yet applied the version before it never did.

**Fix.** The leader stops cutting, and has the newest version attested, before it proposes the restore. That is one more ledger entry, and a
restore of a training run takes that much longer.

At first the leader waited to compute that digest itself, and one on a thin link then never restored. It now takes the majority's.

**Test.** `Wishes.TheVersionBeforeEachRestoreHasItsDigest` and `Wishes.ALeaderThatIsFarBehindStillRestores`.
