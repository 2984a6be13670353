# Very thin budgets were overspent

**Found by** an independent test of the values and budgets.

**How it showed.** Eight regions with 0.077 Mbit/s each used up to 114% of it in 5 s, and made almost no version. It showed up to about 21
kbit/s for each peer, and not from 28 on.

**Cause.** Heartbeats, reports and replies have fixed rates, and small messages may run ahead of their credit. We first blamed that
overdraft alone, but the excess was also outbound. Holding those messages to such a budget would end the leader's lease, so no rule keeps
both the budget and progress there.

**Fix.** The cluster file refuses a budget under 30 kbit/s for each stripe and each other region, and names the least that it takes.

**Test.** `Config.RefusesABudgetThatHubsOwnMessagesWouldOverspend`. The finder's script sets a budget that is now refused, and no longer runs. Two copies with the least
that is taken, 0.21 Mbit/s, and the same limit, were run once each: the busiest 5 s used 94.1% and 99.2% of it.
98bbdac kept that budget too, so the refusal is all that changed. A second reader's copy first tries the finder's budget: it uses 104% on 98bbdac, and 95% now.

**Cost.** A file with a thinner budget must be edited, even if one such region among wide ones kept to it before. The lab's uneven scenarios
raise their thinnest budgets to this floor, which changes only those with many regions and stripes.
