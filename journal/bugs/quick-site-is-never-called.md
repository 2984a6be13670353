# A quick site among slow ones got no work in

**Found by** a trial of the fix for [the ranks' deadlock](ranks-deadlock-after-restart.md), once the simulator required every site to go on.

**How it showed.** A region had steps of 3, 3 and 0.15 s, and other regions 0.05 s. In 30 s and 149 versions the quick site handed in 0 updates, and the slow ones 10 each.

**Cause.** A site is called one of its steps before the round's deadline. Versions cut each round short before that, and the close moved the deadline on.

**Fix.** A round that is cut short calls every idle site. The finder's script then counts 13 updates of the quick site, and 10 of each slow one.

**What failed.** That slows versions, since the leader now waits for a quick round while the region waits for versions to cut its round short. So a first fix also had such a
region tell the leader not to wait. Versions then came so fast that a slow step outlasted the bound on age, and all of the slow sites' work was refused. It was taken out again.
Keeping each site's call time across a close did no better in a trial. Weighting the median step by tokens steadied one case and cost another.

**Test.** `Rounds.ThatVersionsCutShortCallAQuickSiteAmongSlowOnes`, and seed 15 of the simulator's sites.

**Cost.** Such runs make about half as many versions. An MLP under Adam on real hubs for 40 s, one run each, with held-out loss and versions:

| Steps | Before | After | The first fix |
|---|---|---|---|
| Ten sites of 0.1 or 0.15 s | 1.180, 259 | not run | 1.180, 261 |
| 3, 3 and 0.15 s, beside 0.05 s | 1.196, 156 | 1.196, 89 | 1.195, 260 |
| 3, 3 and 0.05 s, the last with most tokens, beside 0.05 s | 1.213, 294 | 1.187, 137 | 1.183, 490 |
