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

**What failed.** To let a head whose counter proves its disk outbid the spare with a bare majority. Spin finds no fault in that alone, but loses a chosen manifest once an operator may vouch (`ANY_WORD` in `spec/takeover.pml`).
The spare's claim reaches one replica, and the other is down. The spare is vouched for, truthfully, and votes with the first. The head then returns beside the second, which knows only of the announcement.

**A third fix.** We had concluded that the head must tell those cases apart, and so needs the spare's word. But the spare can rule its own case out. The head now outbids, and a spare that has claimed and not yet voted
takes an operator's word only while every other machine says that it has given up stripe 0, and with that its counter. Such a spare already had to hear all machines, unless it had a grant.
Spin holds with two starts and two words (260,138 states), and with four voters and one word (9.4 million). A search of three starts and one word didn't finish in 15 minutes.
The test is `Recovery.AHeadThatReturnsJustAfterItsSpareHasAnnouncedItselfVotesInABareMajority`. It costs one stored flag.

**A fourth fix.** The simulator stopped a run during a planned handover. The spare's old disk knew of a dead machine's announcement in another region, whose sound head yielded to it, and then counted as restarted.
A head that yields to a mere announcement now keeps its counter, so its next start outbids. Spin holds with three starts and no word (18.7 million states).
The test is `Recovery.AHeadThatYieldedToADeadSparesAnnouncementVotesAgainInABareMajority`.

**What is left.** The third replica dies after it has answered the announcement, and before it answers the claim. The second replica then knows the spare's tenure, so the head can't tell that the spare never voted.
The spare can't finish, since a claim must outlive any one disk. `Recovery.KnownBugASpareVotesThoughTheThirdVoterDiesDuringItsLastRound` is expected to fail.
