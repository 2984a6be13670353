# A site's ranks deadlocked after a restart

**Found by** an independent test of the clients, in C++ and with plain DDP.

**How it showed.** A hub or one rank restarted after one rank had called `Plan` and before another had. The site then made 0 updates in
200 steps, where about 100 is right. Every `Step` succeeded.

**Cause.** Each rank decided by itself whether a sealed update lived, by an epoch that wasn't in the plan. The early rank dropped its part and
left the Call open. The late one offered its part, and voted "no seal" from then on. The hub waited for the missing part without limit.

**Fix.** The epoch is gone: a part is dropped only if its codes are useless or the crew has changed. When the first rank offers, the hub tells
the others. One that reaches its next `Plan` without a part sends an empty Offer, so the hub refuses the update and all ranks reset. That one rule ends
every disagreement, so the special case for a rank that doubts a load went too. It can't be done in `Step`, since PyTorch makes counting
steps between the vote and the seal.

**Tests.** `Ranks.GoOnIfTheHubRestartsBetweenTheirPlans`, `...TheirSeals` and `Ranks.StartAgainIfOnlyOneOfThemSeals`. The simulator had missed it:
its ranks planned at one instant, and no site had to go on. With both changed, 10 of the first 136 seeds failed before the fix.

**What failed.** The finder's idea, an empty Offer whenever a rank drops an update, still failed 12 of 136 seeds in a trial. The epoch in `StepPlan` would have
broken users' all-reduces.

**Cost.** One small frame for each further rank and round.
