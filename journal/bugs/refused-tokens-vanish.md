# The books lost refused tokens in a hub's crash

**Found by** two independent tests, one from outside and one of the values.

**How it showed.** Updates were refused, and the hub was killed before its next delta was judged. `members` gave 544 refused tokens, where the site's fates had 640.

**Cause.** The hub booked them only in its open delta, and the site forgot them at the receipt.

**Fix.** A refusal names the delta that books it. The site awaits that delta's verdict, and reports the tokens again if it was lost. It cost nothing.

**Tests.** `SessionTest.ReportsRefusedTokensAgain...`.

**What failed.** A head without an incarnation names the one that it expects. If it died and its successor got that number, the first fix still lost those tokens. The site now
reports them again if it never saw that incarnation granted.

**Several ranks.** An independent test found 9 refused steps booked where the ranks were told of 11. The hub took all counts from rank 0, which knows nothing of the time before its restart. It now takes lost tokens from the rank
with the most updates, and an update's from the one with the most steps. The largest count of any rank would book a loss twice if they learn of it an update apart. The tests are `Exchange.Books...`.

**What is left.** A site reports lost tokens with its next update. If all its ranks end first, they are in no account. Applied tokens are exact, and no model is affected. When a hub's machine and the site are both gone,
nothing that knew the count remains, unless each receipt waits for a disk. `test_the_books_have_the_lost_tokens_of_a_site_that_ended_with_its_hub` is expected to fail.

**An attempt for a crash of the process alone.** The head kept each launch's unjudged tokens in its runtime folder. Its successor booked those of closed deltas in a new field of the tally.
A hub can't tell a dead site from a frozen one, so the books then took as many off that launch's later reports. That test passed, but on real hubs two cases counted tokens twice:

| Case | Refused tokens booked | Really lost |
|---|---|---|
| The site ends with its hub | 6,848 | 6,848 |
| It is frozen, and reports after the hub has booked them | 8,352 | 8,352 |
| It ends, and the hub's machine reboots | 0 | 8,256 |
| Rank 0 of two restarts with the hub, so the other reports them under a new launch | 27,552 | 13,792 |
| A spare takes over and gets the report, and later the first machine is the head again | 2,560 | 1,280 |

Without the change, the last two are exact, so it was not kept. Counts that only grow, in place of reports, should mend the spare's case. For the ranks, a site needs an identity in the ledger that
outlasts rank 0. Neither was built: they change what is stored and sent, and a reboot would still lose the count.

**Closed** by [counting only what the ledger judged](../only-a-verdict-confirms.md). Sites report nothing, and `members` says how often each hub restarted.

**What is left is [a true limit](../statements.md#true-limits),** which the reference states.
