# Partly open: a head that returned during its spare's takeover couldn't vote in a bare majority

**Found by** an independent test of the core.

**How it showed.** A head was killed, and its spare began to fetch. The third replica died, and the head came back on the same boot. No version came until the third returned.

**Cause.** The spare announced its epoch first, and fetched afterwards. That announcement ends the head's vote, though the spare has never voted, and the head must then recover from both others.

**Fix.** A machine announces in another's place only once it holds the ledger and the newest version. That only delays a step, so the rules of safety are as they were.
A head that is vouched for after such an announcement [recovers with a higher epoch](vouched-head-forks-history.md).

**Tests.** `Recovery.AHeadThatReturnsWhileItsSpareStillFetchesVotesAtOnce` and `Recovery.ASpareThatHadOnlyAnnouncedItselfNeverVotesBesideAHeadThatWasVouchedFor`.

**Cost.** A takeover's second round comes after the fetch, and not during it.

**A second fix.** A spare still announced itself on the reply of a replica that had died during its fetch. A reply now counts for 2 s there, so the head keeps its vote.
`Recovery.ASpareDoesNotAnnounceItselfOnTheWordOfAReplicaThatHasSinceDied` shows it.

**What is left.** The same stall if the third replica dies within those 2 s, or the two round trips after them, and the head returns. `status` then offers `vouch` for the head, or asks for the spare.
`Recovery.KnownBugAHeadThatReturnsJustAfterItsSpareHasAnnouncedItselfVotesInABareMajority` is expected to fail.

**What failed.** To let a head whose counter proves its disk outbid the spare with a bare majority. Spin finds no fault in that alone, but loses a chosen manifest once an operator may vouch (`OUTBID` in `spec/takeover.pml`).
The spare's claim reaches one replica, and the other is down. The spare is vouched for, truthfully, and votes with the first. The head then returns beside the second, which knows only of the announcement, as in the test.
The head can't tell the two cases apart. To refuse that word instead would end a run whose third replica is lost for good.
