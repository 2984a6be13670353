# Limits that outlast pauses and restarts

**The problem.** [The size limit](one-bad-site.md) judged by whoever was working, from one process's memory. An independent test freed a site with 100 times the rate by [a pause of 3 s](bugs/pause-ends-the-limit.md),
and by [one restart](bugs/restart-forgets-the-limit.md). A new leader [limited a sound region](bugs/new-leader-limits-sound-region.md).

## Memory

| Option | Verdict |
|---|---|
| Guess each past from the sizes in the ledger, as the leader did | In a trial, 2 of 396 wrong updates passed, and one is enough. It can't know that a past was proven |
| Sites keep their own record, and show it when they dial | Not built. It is lost when a site and its hub restart together |
| Every site's record in every tally | 30 bytes a site, where a row has 4 (calculated) |
| **The limit's whole state is one message. A judgement has its region's, and a tally those of its sites that have changed by half** | Chosen. The thresholds are factors of 5 and 10, so half is close enough |

The books keep the newest records, so an absence of any length loses none.

## Witnesses

| Option | Verdict |
|---|---|
| Peers that pause keep their last size in the median | Not built. Three sites that pause early in a warm-up would limit the two that go on |
| Freeze a verdict while the member has no peer | Two wrong sites of five would acquit each other |
| **Only work that counts in full can acquit** | Chosen. A limited member's usual size is at most that of the largest such peer. With none at work, its verdict and its past stand |

A frozen verdict needs ways out:

- If no member counts in full, all are judged as usual. Otherwise two sites that change in each other's pause would hold each other for ever.
- Peers that left are forgotten after 1,000 rounds.
- Once all have left, a member may have any size that was once usual. At first only one that started again could, which [cut sound work](bugs/limit-outlasts-its-peers.md). Its frozen past may be from the end of a decay, and a mended site would stay limited through a new phase.

## A rate that goes wrong while the peers are away

That looks like the first site of a new phase. So while peers only pause, work is limited if it is over 5 times the largest size that was ever usual, which a warm restart isn't.
Once they have left, it passes, as a run's only site must. But its past is then unproven, and in `SizeLimit.ARateThatGoesWrongIsLimitedWhilePeersPauseButNotOnceTheyHaveLeft` it is limited within 20 rounds of their return.
