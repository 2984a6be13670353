# Partly open: a head that returned during its spare's takeover couldn't vote in a bare majority

**Found by** an independent test of the core.

**How it showed.** A head was killed, and its spare began to fetch. The third replica died, and the head came back on the same boot. No version came until the third returned.

**Cause.** The spare announced its epoch first, and fetched afterwards. That announcement ends the head's vote, though the spare has never voted, and the head must then recover from both others.

**Fix.** A machine announces in another's place only once it holds the ledger and the newest version. That only delays a step, so the rules of safety are as they were.
A head that is vouched for after such an announcement also takes a higher epoch. Before, it took the spare's, and both could come to vote.

**Tests.** `Recovery.AHeadThatReturnsWhileItsSpareStillFetchesVotesAtOnce` and `Recovery.ASpareThatHadOnlyAnnouncedItselfNeverVotesBesideAHeadThatWasVouchedFor`.

**Cost.** A takeover's second round comes after the fetch, and not during it.

**What is left.** The same stall if the head returns, and the third replica dies, between the spare's announcement and its grant. If the spare has recorded its tenure, stop the old head.
Otherwise restart that head and vouch for it. To let it outbid the spare with fewer replies would change the quorums, and was not tried.
`Recovery.KnownBugAHeadThatReturnsJustAfterItsSpareHasAnnouncedItselfVotesInABareMajority` is expected to fail.
