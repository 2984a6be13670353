# A quick site among slow ones got no work in

**Found by** a trial of the fix for [the ranks' deadlock](ranks-deadlock-after-restart.md), once the simulator required every site to go on.

**How it showed.** A region had steps of 3, 3 and 0.15 s, and other regions 0.05 s. In 30 s and 149 versions the quick site handed in 0 updates, and the slow ones 10 each.

**Cause.** A site is called one of its steps before the round's deadline. Versions cut each round short before that, and the close moved the deadline on.

**Fix.** A round that is cut short calls every idle site. A region whose rounds go by a step over twice its typical token's no longer asks the leader to wait for
its next round.

**What failed.** The first half alone cut versions from 119 to 43 in a trial: the leader waited for a quick round, while the region waited for versions to cut its round short. Keeping each
site's call time across a close did about the same. Weighting the median step by tokens steadied one case and cost another.

**Test.** `Rounds.ThatVersionsCutShortCallAQuickSiteAmongSlowOnes`, and seed 15 of the simulator's sites.

**Cost.** An MLP under Adam on real hubs for 40 s, one run each. The cells are held-out loss and versions.

| Steps | Before | After |
|---|---|---|
| Ten sites of 0.1 or 0.15 s | 1.180, 259 | 1.180, 261 |
| As above: 3, 3 and 0.15 s, beside 0.05 s | 1.196, 156 | 1.195, 260 |
| 3, 3 and 0.05 s, the last with most tokens, beside 0.05 s | 1.213, 294 | 1.183, 490 |

In the last row a slow step now lasts 36 versions, so the slow sites' work is refused as stale. Before, 8 of their 12 updates counted.
